// Closes to others what has no witness for its rights (witnesses.h), and what stays at a name that it has left.

#include <algorithm>
#include <ranges>

#include "backup/catchup/witnesses.h"
#include "backup/run/closed.h"
#include "backup/run/orphans.h"
#include "backup/seal/old_copies.h"
#include "backup/walk/predecessors.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 1024;

// The xattrs that it had in the base, but with the rights that it has now.
std::vector<Xattr> lastXattrs(CatchUpTools& tools, ObjectId id, const ObjectRecord& record) {
  std::vector<Xattr> xattrs = tools.walk.base().record(id).value_or(ObjectRecord{}).attributes.xattrs;
  std::erase_if(xattrs, isAccessAcl);
  std::ranges::copy(aclsOf(record.attributes), std::back_inserter(xattrs));
  std::ranges::sort(xattrs, {}, &Xattr::name);
  return xattrs;
}

// The names of xattrs show whatever the mode.
bool holdsLateXattrs(CatchUpTools& tools, const LateEntry& entry) {
  const auto& [id, record, history] = entry;
  if (record.attributes.xattrs.empty()) return false;
  const bool is_new = history.has(LateMark::kSuccessor) || history.has(LateMark::kNewborn);
  // A local filesystem's log gives a close as a change, for which no file may be held back.
  const bool is_sure = record.data == ObjectRecord::kNone || (tools.state.persistent && tools.walk.base().record(id));
  const uint64_t stamp = tools.catalog.objects.scan(partRange(id, ObjectPart::kRecord)).row()->stamp;
  const bool is_late = history.has(LateMark::kChanged) && is_sure && stamp > tools.walk.state.closing.walk_stamp;
  return (is_new || is_late) && record.attributes.xattrs != lastXattrs(tools, id, record);
}

// For what has no contents, such as a directory. The caller stores the record.
void keepLastXattrs(CatchUpTools& tools, ObjectId id, ObjectRecord& record, Step& step) {
  record.attributes.xattrs = lastXattrs(tools, id, record);
  record.settled = false;
  putNote(step, {.reason = Note::kLacksAttributes, .id = id, .error = EBUSY});
  oweVisit(step, id, record.attributes.type);
}

void keepLastVersion(CatchUpTools& tools, ObjectId id, const ObjectRecord& record, Step& step) {
  Predecessors predecessors(tools.walk);
  const std::optional<ObjectRecord> copy = tools.walk.state.base ? predecessors.copyOf(id) : std::nullopt;
  ObjectRecord kept = copy.value_or(ObjectRecord{record.attributes, ObjectRecord::kMissing});
  if (!copy) kept.attributes.xattrs.clear();
  kept.old = copy.has_value();
  kept.attributes.links = record.attributes.links;
  step.put(kObjectsTable, recordKey(id), encodeRecord(kept));
  predecessors.putChunks(id, id, kept, step);
  if (record.data == ObjectRecord::kChunked || record.unfinished) dropUnusedChunks(step, id);
  step.erase(kNotesTable, noteKey({.reason = Note::kPrefix, .id = id}));
  putNote(step, {.reason = Note::kBusy, .id = id});
  oweVisit(step, id, FileType::kRegular);
}

// A run that opens ids reads it, and what lies in it, wherever it is now.
bool mayHoldNews(Walk& walk, ObjectId id, const ObjectRecord& record) {
  if (record.attributes.type == FileType::kDirectory) return true;
  if (record.attributes.type != FileType::kRegular || record.data == ObjectRecord::kMissing) return false;
  const ObjectRecord last = walk.base().record(id).value_or(ObjectRecord{});
  // The mode differs if the night before has closed it.
  return last.version != record.version || last.attributes.mode != record.attributes.mode;
}

// Whether it came there after the second cut, and was not in the tree before, so that the snapshot may as well lack
// that name.
bool cameFromNowhere(CatchUpTools& tools, const LateHistory& history, const Place& place) {
  const auto in_tree = [&](const Place& left) { return tools.catalog.record(left.parent).has_value(); };
  return !history.moved_between_cuts && history.at(LateMark::kArrived).contains(place) &&
         std::ranges::none_of(history.at(LateMark::kDeparted), in_tree);
}

void guard(CatchUpTools& tools, Witnesses& witnesses, ObjectId id, Step& step) {
  std::optional<ObjectRecord> record = tools.catalog.record(id);
  if (!record) return;
  const LateHistory history(tools, id);
  const LateEntry entry{id, *record, history};
  const BackupState& state = tools.walk.state;
  Testimony all;
  bool has_left = false;
  size_t names_seen = 0;
  for (const Place& place : tools.catalog.places(id, kMostLinks)) {
    if (cameFromNowhere(tools, history, place) && witnesses.mayBeHidden(place.parent)) {
      // A directory must stay, since a file of the tree may have been given a place in it.
      has_left |= record->attributes.type == FileType::kDirectory;
      if (record->attributes.type == FileType::kDirectory) continue;
      eraseName(step, place, {id});
      markUnnamed(step, id);
      continue;
    }
    witnesses.hear(entry, place, all);
    has_left |= history.at(LateMark::kLeft).contains(place);
    names_seen += !history.at(LateMark::kDoubted).contains(place) && witnesses.isReached(place.parent);
  }
  const bool shows_xattrs =
      !all.lacking.empty() && record->data != ObjectRecord::kMissing && holdsLateXattrs(tools, entry);
  const bool keeps_xattrs = shows_xattrs && record->data == ObjectRecord::kNone;
  if (keeps_xattrs) keepLastXattrs(tools, id, *record, step);
  if (shows_xattrs && !keeps_xattrs && !all.has_witness) return keepLastVersion(tools, id, *record, step);
  // The seal takes the old name from a file whose links have all been seen.
  const bool has_all = record->data != ObjectRecord::kNone && !record->old && names_seen == record->attributes.links;
  // Without the late records it may have gone anywhere. The run may have acknowledged it, so it stays.
  const bool may_have_left = state.missesRecords() && history.has(LateMark::kDatedLate);
  const bool is_astray = ((has_left && !has_all) || may_have_left) && mayHoldNews(tools.walk, id, *record);
  // What the missing records have taken out of a directory, its owner may have done in order to open it up.
  if (state.missesRecords() && record->attributes.type == FileType::kDirectory) {
    const ClosedWay lost = OldCopies(tools.walk).guardsLostBy(id);
    if (!lost.empty()) all = {false, all.has_witness ? lost : joined(all.lacking, lost)};
  }
  if (all.has_witness) all.lacking.clear();
  const bool is_closed = (is_astray || !all.has_witness) && record->attributes.type != FileType::kSymlink &&
                         closeAndList(step, id, *record, closingFor(record->attributes, all.lacking));
  if (keeps_xattrs && !is_closed) step.put(kObjectsTable, recordKey(id), encodeRecord(*record));
}

}  // namespace

void guardLateBytes(CatchUpTools& tools, Rows rows, Step& step) {
  const std::vector<Rows> objects = groupById(rows);
  Witnesses witnesses(tools);
  tools.fanOut(objects.size(), [&](size_t i) { guard(tools, witnesses, keyId(objects[i][0].key), step); });
}

}  // namespace sheaf
