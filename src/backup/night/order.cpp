#include "backup/night/order.h"

#include <numeric>

#include "backup/night/long_rescan.h"
#include "backup/walk/scans.h"
#include "backup/walk/waiting.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr uint64_t kRowsPerTask = 256;
constexpr size_t kOutstandingAtOnce = 32;

Partitioning partitioning(BackupTask kind, TableId table, size_t width) {
  return {.kind = kind,
          .rows = kRowsPerTask,
          .group_bytes = kIdBytes,
          .weight = shareOf(width, 8),
          .state = [table](const KeyRange& range) { return encode(PostponedRange{table, range}); }};
}

void plan(Planner& run, BackupTask kind, TableId table) { run.partition(table, partitioning(kind, table, run.width)); }

Urgency urgencyAt(Walk& walk, const Place& place) {
  const std::optional<Bytes> above =
      walk.state.wind_down.first.empty() ? std::nullopt : walk.catalog.path(place.parent);
  return above ? urgencyOf(walk.state.wind_down.first, *above + (above->empty() ? "" : "/") + place.name) : Urgency{};
}

// The log has covered whatever the catalog has, so an outstanding directory only gets what it lacks.
void takeOutstanding(Walk& walk, ObjectId id, const Urgency& urgency, Step& step) {
  const std::optional<Previous> previous = walk.previous(id);
  if (!previous) return;
  const Attributes& last = previous->record.attributes;
  if (walk.state.wind_down.goes_on && last.type == FileType::kDirectory)
    return spawnDirectory(walk, {id, Node::kOutstanding, urgency}, step);
  // Tonight's rescan has read it.
  const bool saved = !previous->record.old && previous->record.data != ObjectRecord::kMissing;
  if (walk.state.wind_down.goes_on && saved && !previous->damaged) return;
  // The rescan comes to it, maybe in this stage, and would read it again. Only what is urgent cannot wait for that.
  if (walk.state.wind_down.rescan_progress.marked && (urgency.any() ? walk.isUncovered(id) : walk.isUnseen(id))) return;
  // Its note still stands.
  if (!walk.source.allows(WindDownSource::Calls::kAll)) {
    if (last.type == FileType::kDirectory) step.count(kPendingNamesCounter);
    return;
  }
  FileTask file{.node = {{id}, kAddUnknown}, .type = last.type, .size = last.size, .alone = true, .counts = true};
  file.node.urgency = urgency;
  file.unlocated = walk.state.wind_down.goes_on;
  if (last.type == FileType::kDirectory || last.type == FileType::kUnknown) {
    // Without a path, only the rules for all depths apply. All are applied again below whatever gets a new name.
    const std::optional<Bytes> path = walk.filter.rules().dependsOnPath() ? walk.catalog.path(id) : std::nullopt;
    if (path) file.node.rules = walk.filter.stateAt(*path);
    file.node.policy = kFillIn;
  }
  // A linked file can be pending anew each night, until the directories have been listed (backup/keep/names.h).
  const bool large = waitsForTurn(previous->record) || file.unlocated;
  // If it has changed today, it waits already.
  if (large && !urgency.first && walk.table(kLargeFilesTable).get(idKey(id))) return;
  if (!large || !postponeLargeFile(walk, file, last, false, step)) spawnFile(walk, file, step);
}

void take(Walk& walk, TableId table, ObjectId id, ByteView row, const Urgency& urgency, Step& step) {
  if (table == kLargeFilesTable) {
    FileTask file = postponedFile(row);
    file.node.urgency = urgency;
    return spawnFile(walk, file, step);
  }
  std::optional<ListTask> listing = decode<Outstanding>(row).listing;
  if (!listing && waitBehindTurn(walk, id, step)) return;
  if (!listing) return takeOutstanding(walk, id, urgency, step);
  listing->directory.urgency = urgency;
  spawnListing(walk, *listing, step);
}

void forEachRow(Walk& walk, BackupTask kind, const PostponedRange& task, Step& step,
                const std::function<void(ObjectId, ByteView)>& body) {
  TableReader& table = walk.table(task.table);
  if (spawnPartitions(table, task.range, partitioning(kind, task.table, walk.source.info().width), step)) return;
  std::vector<std::pair<ObjectId, Bytes>> found;
  const auto spawn = [&](const KeyRange& rest) {
    step.spawn(makeTask(kind, PostponedRange{task.table, rest}, shareOf(walk.source.info().width, 8)));
  };
  for (Cursor rows = table.scan(takeSomeBytes(table, task.range, kIdBytes, spawn)); rows.row(); rows.next()) {
    found.emplace_back(keyId(rows.row()->key), rows.row()->value);
  }
  parallelFor(found.size(), kOutstandingAtOnce, [&](size_t i) { body(found[i].first, found[i].second); });
}

}  // namespace

void beginOrder(Planner& run) {
  const Table pending = run.handover().tables.pending;
  run.stage.tables[kLastPendingTable] = pending;
  if (run.state.mode == BackupMode::kLog) run.stage.tables[kOutstandingTable] = pending;
  WindDownState& wind_down = run.state.wind_down;
  run.stage.tables[kLastUnscannedTable] = wind_down.goes_on ? run.handover().tables.unscanned : Table{};
  if (wind_down.goes_on) run.stage.tables[kFailedListingsTable] = run.handover().tables.failed;
  run.stage.tables[kUnconfirmedTable] = wind_down.goes_on ? run.handover().tables.unconfirmed : Table{};
  run.stage.tables[kKeptPagesTable] = run.context.parameters.has_deadline ? run.handover().tables.pages : Table{};
  wind_down.first = run.context.parameters.first;
  wind_down.first_taken = wind_down.first.empty();
  wind_down.turns = 0;
  wind_down.had_batch = false;
  if (const std::optional<Time>& end = run.context.parameters.stops_at)
    wind_down.backlog_starts_at = Time{std::midpoint(end->seconds + 1, wallClock().seconds)};
  if (!run.context.parameters.has_deadline && pending.empty() && wind_down.first.empty()) return;
  // In a first walk all directories are new.
  wind_down.postponing =
      run.state.base || !wind_down.first.empty() ? WindDownState::kListingsToo : WindDownState::kLargeFiles;
}

Urgency urgencyOf(Walk& walk, ObjectId id) {
  const std::optional<Place> place = walk.state.wind_down.first.empty() ? std::nullopt : walk.catalog.placeOf(id);
  return place ? urgencyAt(walk, *place) : Urgency{};
}

bool isUrgent(Walk& walk, const Place& place) { return urgencyAt(walk, place).any(); }

bool takesPostponedWork(const BackupState& state) { return state.during(kPostponedWork); }

void stopPostponingListings(Planner& run) {
  run.state.wind_down.postponing = std::min(run.state.wind_down.postponing, WindDownState::kLargeFiles);
}

bool needsFirst(Planner& run) { return !run.state.wind_down.first_taken; }

void planFirst(Planner& run) {
  run.state.wind_down.first_taken = true;
  for (const TableId table : {kNewDirectoriesTable, kOutstandingTable, kLargeFilesTable})
    plan(run, BackupTask::kFirst, table);
}

void runFirst(Walk& walk, const PostponedRange& task, Step& step) {
  forEachRow(walk, BackupTask::kFirst, task, step, [&](ObjectId id, ByteView row) {
    const Urgency urgency = urgencyOf(walk, id);
    if (!urgency.any()) return;
    step.erase(task.table, idKey(id));
    take(walk, task.table, id, row, urgency, step);
  });
}

void planNewDirectories(Planner& run) { plan(run, BackupTask::kPostponed, inputOf(kNewDirectoriesTable)); }

void planOutstanding(Planner& run) { plan(run, BackupTask::kPostponed, inputOf(kOutstandingTable)); }

void runPostponed(Walk& walk, const PostponedRange& task, Step& step) {
  forEachRow(walk, BackupTask::kPostponed, task, step,
             [&](ObjectId id, ByteView row) { take(walk, task.table, id, row, {}, step); });
}

}  // namespace sheaf
