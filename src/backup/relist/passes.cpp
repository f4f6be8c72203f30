#include <algorithm>

#include "backup/keep/kept.h"
#include "backup/night/closing.h"
#include "backup/relist/proof.h"
#include "backup/relist/tasks.h"
#include "backup/walk/paths.h"

namespace sheaf {
namespace {

constexpr uint32_t kPasses = 3;
constexpr uint32_t kMostPasses = 6;

void plan(Planner& run, RelistTask kind, TableId table) { run.partition(table, partitioningOf(kind, run.width)); }

bool opensById(const Planner& run) { return run.context.source.info().trust.opensById(); }

// It says something only of a pass that has listed nothing, since a listing meets directories that were not sought.
uint64_t unmetOf(const Counters& counters) {
  return counter(counters, kSoughtCounter) - counter(counters, kFoundStillCounter);
}

Partitioning overChangedObjects(AnyKind kind, size_t width) { return {kind, 8192, kIdBytes, shareOf(width, 8)}; }

}  // namespace

void planOwedFiles(Planner& run) { plan(run, RelistTask::kOwedFiles, kLossesTable); }

void endOwedFiles(Planner& run) {
  RelistState& state = run.state.relist;
  state.quiet = state.pass > 1 && counter(run.stage.counters, kChangesCounter) == state.changes_before &&
                unmetOf(run.stage.counters) == state.unmet_before;
  state.proved = state.quiet && !leftTreeUnproved(run);
}

bool mayRaiseAlarm(Planner& run) {
  return run.state.relist.pass >= kPasses && !run.state.relist.proved && run.has(kLossesTable);
}

void planJudging(Planner& run) { plan(run, RelistTask::kJudge, kLossesTable); }

void endJudging(Planner& run) { run.state.relist.alarm = run.added(kAlarmsCounter) > 0; }

bool passesAreOver(Planner& run) {
  const RelistState& state = run.state.relist;
  if (state.proved || (state.pass > 1 && leftTreeUnproved(run))) return true;
  // Through a cache, one pass goes to listing everything again.
  const uint32_t usual = kPasses + (counter(run.stage.counters, kCachedCounter) > 0 ? 1 : 0);
  return state.pass >= (state.alarm || state.hopeful ? kMostPasses : usual);
}

void planPass(Planner& run) {
  ++run.state.relist.pass;
  run.state.relist.changes_before = counter(run.stage.counters, kChangesCounter);
  run.state.relist.unmet_before = unmetOf(run.stage.counters);
  if (std::exchange(run.state.relist.crowded, false)) run.stage.tables.erase(kRestlessTable);
  if (opensById(run)) return plan(run, RelistTask::kById, kVisitsTable);
  run.stage.tasks.push_back(makeTask(RelistTask::kRoot, RootTask{kPass}));
}

bool mayHaveStrays(Planner& run) { return opensById(run) && run.state.base && !run.state.relist.proved; }

void planFindingStrays(Planner& run) { planOverChangedObjects(run, RelistTask::kFindStrays); }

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
  addProofTasks(kinds, walk);
  addKeepingTasks(kinds, walk);
}

Partitioning partitioningOf(AnyKind kind, size_t width) { return {kind, 512, kIdBytes, shareOf(width, 8)}; }

void forEachId(Walk& walk, TableReader& table, AnyKind kind, const KeyRange& range, Step& step,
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

void takeSomeNames(Walk& walk, TableReader& table, const KeyRange& range, AnyKind kind,
                   const std::function<Bytes(const KeyRange&)>& state, Step& step,
                   const std::function<bool(const Row&)>& take) {
  constexpr uint64_t kNamesPerTask = 32768;
  uint64_t read = 0;
  size_t taken = 0;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    if (++read <= kNamesPerTask && taken < kBatchEntries) {
      taken += take(*rows.row());
      continue;
    }
    const KeyRange rest{Bytes(rows.row()->key), range.to};
    const Partitioning how{
        .kind = kind, .rows = kNamesPerTask, .weight = walk.weighRequests(kBatchConcurrency), .state = state};
    if (!spawnPartitions(table, rest, how, step))
      step.spawn({.kind = kind.value, .weight = how.weight, .state = state(rest)});
    return;
  }
}

void takeSomeNames(Walk& walk, TableReader& table, const NamesTask& task, AnyKind kind, Step& step,
                   const std::function<bool(const Row&)>& take) {
  const auto state = [&](const KeyRange& part) { return encode(NamesTask{task.directory, part}); };
  takeSomeNames(walk, table, task.range, kind, state, step, take);
}

void dropSuperseded(std::vector<DirectoryVisit>& visits) {
  if (visits.size() > 1) std::erase_if(visits, [](const DirectoryVisit& visit) { return visit.inherited; });
}

std::vector<DirectoryVisit> visitsOf(Walk& walk, ObjectId directory) {
  std::multimap<uint64_t, DirectoryVisit> by_stamp;
  for (Cursor rows = walk.table(kVisitsTable).scan(prefixRange(idKey(directory))); rows.row(); rows.next()) {
    by_stamp.emplace(rows.row()->stamp, decode<DirectoryVisit>(rows.row()->value));
  }
  std::vector<DirectoryVisit> visits;
  for (auto& [stamp, visit] : by_stamp) visits.push_back(std::move(visit));
  dropSuperseded(visits);
  return visits;
}

Outcome meet(Walk& walk, const Node& directory, DirectoryVisit& met) {
  Capture capture;
  const Outcome outcome = walk.source.capture(directory.handle, FileType::kDirectory, {.status_only = true}, capture);
  met = visitOf(directory, capture);
  return outcome;
}

bool provesListing(std::span<const DirectoryVisit> visits, const DirectoryVisit& met) {
  const auto proves = [&](const DirectoryVisit& visit) { return visit.settled && visit.stamp == met.stamp; };
  return !visits.empty() && std::ranges::all_of(visits, proves);
}

bool goesByPath(const Walk& walk, const DirectoryVisit& visit) {
  return visit.by_path || walk.source.info().trust.ids == Trust::Ids::kByPath;
}

void planOverChangedObjects(Planner& run, AnyKind kind) {
  planPartitions(run.cache, newerThan(run.stage.tables[kObjectsTable], run.state.base_stamp),
                 overChangedObjects(kind, run.width), run.stage.tasks);
}

std::vector<ObjectId> droppedObjects(Walk& walk, const KeyRange& range, AnyKind kind, bool files_too, Step& step) {
  TableReader changed(walk.cache, newerThan(tableOf(walk.tables, kObjectsTable), walk.state.base_stamp));
  if (spawnPartitions(changed, range, overChangedObjects(kind, walk.source.info().width), step)) return {};
  std::vector<ObjectId> dropped;
  Cursor before = walk.base().objects.scan(range);
  for (Cursor rows = changed.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if (!row.deleted || parseObjectKey(row.key).part != ObjectPart::kRecord) continue;
    before.seek(row.key);
    if (!before.row() || before.row()->key != row.key) continue;
    if (files_too || decodeRecord(before.row()->value).attributes.type == FileType::kDirectory)
      dropped.push_back(keyId(row.key));
  }
  return dropped;
}

Found findAt(Walk& walk, ObjectId id, const Place& place) {
  if (walk.state.closing.goes_on) return {PathFinder(walk, PathFinder::kRemembering).find(id, place)};
  const std::vector<DirectoryVisit> visits = visitsOf(walk, place.parent);
  Found found{.directory_lost = !visits.empty()};
  for (const DirectoryVisit& visit : visits) {
    std::unique_ptr<Directory> directory;
    Outcome outcome = walk.source.openDirectory(visit.node.handle, directory);
    const bool lost = outcome.code == Outcome::kAbsent;
    found.directory_lost &= lost;
    Handle handle;
    FileType type = FileType::kUnknown;
    if (outcome.ok()) outcome = directory->lookUp(place.name, handle, type);
    if (outcome.ok() && handle.id == id) return {std::move(handle)};
    found.failed |= outcome.code == Outcome::kFailed;
    found.gone |= !lost && (outcome.ok() || outcome.gone());
  }
  return found;
}

}  // namespace sheaf
