#include "backup/walk/postpone.h"

#include "backup/walk/rescan_entries.h"
#include "backup/walk/waiting.h"

namespace sheaf {

bool postponeListing(Walk& walk, const ListTask& listing, bool known, Step& step) {
  const ObjectId id = listing.directory.handle.id;
  if (walk.state.wind_down.postponing != WindDownState::kListingsToo || listing.directory.urgency.any()) return false;
  if (known && walk.hasUnseenEntries(id) && !walk.hasUncoveredEntries(id)) {
    leaveOutstandingListing(id, listing, step);
    return true;
  }
  if (id == walk.catalog.root) return false;
  // A walk before a gap may have set it aside already.
  if (!known || (walk.state.restarts > 0 && walk.table(kNewDirectoriesTable).get(idKey(id)))) {
    step.put(kNewDirectoriesTable, idKey(id), encode(Outstanding{.listing = listing}));
    return true;
  }
  if (!hasRows(walk.tables, kLastPendingTable) || !walk.table(kLastPendingTable).get(idKey(id)))
    return waitForTurn(walk, listing, step);
  const bool from_log = walk.state.mode == BackupMode::kLog;
  if (from_log && !walk.hasUnseenEntries(id)) return true;  // kOwedTable has it
  // A rescan first looks at what the catalog holds.
  if (!from_log && isPartOfRescan(walk, id)) return waitForTurn(walk, listing, step);
  leaveOutstandingListing(id, listing, step);
  return true;
}

bool postponeLargeFile(Walk& walk, const FileTask& file, const Attributes& attributes, bool outdated, Step& step) {
  if (walk.state.wind_down.postponing == WindDownState::kNothing || file.node.urgency.first) return false;
  LargeFile large{file, attributes, outdated};
  large.file.alone = true;
  step.put(kLargeFilesTable, idKey(file.node.handle.id), encode(large));
  return true;
}

bool waitsForTurn(const ObjectRecord& record) {
  return record.attributes.type == FileType::kRegular && (record.attributes.size > kChunkBytes || record.unfinished);
}

void leaveOutstandingListing(ObjectId id, const std::optional<ListTask>& listing, Step& step) {
  step.put(kOutstandingTable, idKey(id), encode(Outstanding{.listing = listing}));
}

Urgency urgencyBelow(const Walk& walk, const Node& parent, ByteView name) {
  const std::vector<Bytes>& first = walk.state.wind_down.first;
  if (first.empty() || parent.urgency.first) return {.first = parent.urgency.first};
  if (parent.handle.id == walk.catalog.root) return urgencyOf(first, name);
  return parent.urgency.way.empty() ? Urgency{} : urgencyOf(first, parent.urgency.way + '/' + Bytes(name));
}

bool hasNoTimeToReread(const Walk& walk) {
  const std::optional<Time>& ends = walk.state.reread.ends;
  return !walk.source.allows(WindDownSource::Calls::kAll) || (ends && wallClock() > *ends);
}

}  // namespace sheaf
