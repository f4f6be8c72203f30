#include <algorithm>

#include "backup/relist/tasks.h"

namespace sheaf {
namespace {

constexpr uint32_t kPasses = 3;
constexpr uint32_t kMostPasses = 6;

void plan(Planner& run, RelistTask kind, TableId table) { run.partition(table, partitioningOf(kind, run.width)); }

bool opensById(const Planner& run) { return run.context.source.info().trust.opensById(); }

}  // namespace

void planOwedFiles(Planner& run) { plan(run, RelistTask::kOwedFiles, kLossesTable); }

void endOwedFiles(Planner& run) {
  RelistState& state = run.state.relist;
  state.quiet = state.pass > 1 && counter(run.stage.counters, kChangesCounter) == state.changes_before;
}

bool mayRaiseAlarm(Planner& run) {
  return run.state.relist.pass >= kPasses && !run.state.relist.quiet && run.has(kLossesTable);
}

void planJudging(Planner& run) { plan(run, RelistTask::kJudge, kLossesTable); }

void endJudging(Planner& run) { run.state.relist.alarm = run.added(kAlarmsCounter) > 0; }

bool passesAreOver(Planner& run) {
  const RelistState& state = run.state.relist;
  return state.quiet || state.pass >= (state.alarm ? kMostPasses : kPasses);
}

void planPass(Planner& run) {
  ++run.state.relist.pass;
  run.state.relist.changes_before = counter(run.stage.counters, kChangesCounter);
  if (opensById(run)) return plan(run, RelistTask::kById, kVisitsTable);
  run.stage.tasks.push_back(makeTask(RelistTask::kRoot, RootTask{kPass}));
}

bool mayHaveStrays(Planner& run) { return opensById(run) && run.state.base && !run.state.relist.quiet; }

void planFindingStrays(Planner& run) {
  planPartitions(run.cache, newerThan(run.stage.tables[kObjectsTable], run.state.base_stamp),
                 partitioningOf(RelistTask::kFindStrays, run.width), run.stage.tasks);
}

void planTakingStrays(Planner& run) { plan(run, RelistTask::kTakeStrays, inputOf(kStraysTable)); }

bool tookStrays(Planner& run) { return run.added(kStraysCounter) > 0; }

void planReport(Planner& run) { plan(run, RelistTask::kReport, kLossesTable); }

void planSettling(Planner& run) { plan(run, RelistTask::kSettle, inputOf(kUnsettledTable)); }

void planClaims(Planner& run) { plan(run, RelistTask::kClaims, inputOf(kNameClaimsTable)); }

void addRelistTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(WalkTask::kRevisit, walk, runRevisit);
  kinds.add(RelistTask::kRoot, walk, runPassRoot);
  kinds.add(RelistTask::kById, walk, runPassById);
  kinds.add(RelistTask::kDescend, walk, runDescend);
  kinds.add(RelistTask::kOldNames, walk, runOldNames);
  kinds.add(RelistTask::kOwedFiles, walk, runOwedFiles);
  kinds.add(RelistTask::kJudge, walk, runJudge);
  kinds.add(RelistTask::kReport, walk, runReport);
  kinds.add(RelistTask::kFindStrays, walk, runFindStrays);
  kinds.add(RelistTask::kTakeStrays, walk, runTakeStrays);
  kinds.add(RelistTask::kSettle, walk, runSettle);
  kinds.add(RelistTask::kClaims, walk, runClaims);
}

Partitioning partitioningOf(RelistTask kind, size_t width) {
  return {kind, kind == RelistTask::kFindStrays ? 8192U : 512U, kIdBytes, shareOf(width, 8)};
}

void forEachId(Walk& walk, TableReader& table, RelistTask kind, const KeyRange& range, Step& step,
               const std::function<void(ObjectId, std::span<const OwnedRow>)>& body) {
  const Partitioning how = partitioningOf(kind, walk.source.info().width);
  if (spawnPartitions(table, range, how, step)) return;
  std::vector<std::vector<OwnedRow>> groups;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    if (groups.empty() || keyId(groups.back()[0].key) != keyId(rows.row()->key)) groups.emplace_back();
    groups.back().push_back({Bytes(rows.row()->key), Bytes(rows.row()->value)});
  }
  parallelFor(groups.size(), std::max<size_t>(how.weight, kRelistConcurrency),
              [&](size_t i) { body(keyId(groups[i][0].key), groups[i]); });
}

std::vector<DirectoryVisit> visitsOf(Walk& walk, ObjectId directory) {
  std::multimap<uint64_t, DirectoryVisit> by_stamp;
  for (Cursor rows = walk.table(kVisitsTable).scan(prefixRange(idKey(directory))); rows.row(); rows.next()) {
    by_stamp.emplace(rows.row()->stamp, decode<DirectoryVisit>(rows.row()->value));
  }
  std::vector<DirectoryVisit> visits;
  for (auto& [stamp, visit] : by_stamp) visits.push_back(std::move(visit));
  return visits;
}

Found findAt(Walk& walk, ObjectId id, const Place& place) {
  const std::vector<DirectoryVisit> visits = visitsOf(walk, place.parent);
  bool lost = !visits.empty();
  for (const DirectoryVisit& visit : visits) {
    std::unique_ptr<Directory> directory;
    const Outcome opened = walk.source.openDirectory(visit.node.handle, directory);
    lost &= opened.code == Outcome::kAbsent;
    Handle handle;
    FileType type = FileType::kUnknown;
    if (opened.ok() && directory->lookUp(place.name, handle, type).ok() && handle.id == id) return {std::move(handle)};
  }
  return {.directory_lost = lost};
}

}  // namespace sheaf
