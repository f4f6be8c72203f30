#include "backup/relist/project_proofs.h"

#include <ranges>
#include <set>

#include "backup/night/wind_down.h"
#include "backup/relist/proof.h"
#include "backup/relist/proof_tasks.h"
#include "backup/run/project_patterns.h"

namespace sheaf {
namespace {

constexpr uint32_t kTries = 3;

struct GroupingTask {
  KeyRange range;
  std::vector<Bytes> patterns;
};

Partitioning grouping(const std::vector<Bytes>& patterns, size_t width) {
  Partitioning how = partitioningOf(BackupTask::kGroupStillChanging, width);
  how.state = [patterns](const KeyRange& range) { return encode(GroupingTask{range, patterns}); };
  return how;
}

// Zero if the directory lies in none.
ObjectId projectOf(Walk& walk, const ExcludeRules& rules, ObjectId directory) {
  std::vector<std::pair<ObjectId, Bytes>> way;
  for (std::set<ObjectId> passed; directory != walk.catalog.root;) {
    std::optional<Place> place = walk.catalog.placeOf(directory);
    if (!place || !passed.insert(directory).second) return {};
    way.emplace_back(std::exchange(directory, place->parent), std::move(place->name));
  }
  Bytes state = rules.rootState();
  for (const auto& [id, name] : way | std::views::reverse) {
    if (rules.match(state, name, /*is_directory=*/true)) return id;
    state = rules.descend(state, name);
    if (state.empty()) break;
  }
  return {};
}

// A row's value tells whether the last pass, or a pin or sweep since, has found the directory still changing.
void groupStillChanging(Walk& walk, const GroupingTask& task, Step& step) {
  TableReader& table = walk.table(kStillChangingTable);
  if (spawnPartitions(table, task.range, grouping(task.patterns, walk.source.info().width), step)) return;
  const ExcludeRules rules = projectRules(task.patterns);
  std::vector<std::pair<ObjectId, bool>> still_changing;
  for (Cursor rows = table.scan(task.range); rows.row(); rows.next())
    still_changing.emplace_back(keyId(rows.row()->key), rows.row()->stamp >= walk.state.relist.pass_stamp);
  parallelFor(still_changing.size(), kRelistConcurrency, [&](size_t i) {
    const auto [id, lately] = still_changing[i];
    const ObjectId project = projectOf(walk, rules, id);
    if (!project) return;
    const std::optional<Bytes> tried = walk.table(kPinnedProjectsTable).get(idKey(project));
    if (!tried || decode<Pinning>(*tried) == Pinning::kSpoiled)
      step.put(kStillChangingProjectsTable, idKey(project) + idKey(id), encode(lately));
  });
}

void pinProjects(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(inputOf(kStillChangingProjectsTable));
  forEachId(walk, table, BackupTask::kPinProjects, range, step, [&](ObjectId project, auto rows) {
    if (std::ranges::none_of(rows, [](const OwnedRow& row) { return decode<bool>(row.value); })) return;
    std::vector<ObjectId> still_changing;
    for (const OwnedRow& row : rows) still_changing.push_back(keyId(ByteView(row.key).substr(kIdBytes)));
    notePinning(project, pinProject(walk, project, still_changing, step) ? Pinning::kPinned : Pinning::kNoPause, step);
  });
}

void sweepProjects(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kPinnedProjectsTable), BackupTask::kSweepProjects, range, step,
            [&](ObjectId project, auto /*rows*/) { sweepIfPinned(walk, project, step); });
}

void plan(Planner& run, BackupTask kind, TableId table) { run.partition(table, partitioningOf(kind, run.width)); }

// Through a cache it would take too long.
bool seeksProofs(Planner& run) {
  const RelistState& state = run.state.relist;
  return state.pass > 1 && !state.proved && !isWindingDown(run) && counter(run.stage.counters, kCachedCounter) == 0;
}

}  // namespace

bool needsLastWays(Planner& run) { return seeksProofs(run) && goesByPath(run); }

void planFindingLastWays(Planner& run) {
  run.state.relist.checked_ways = true;
  planFindingWays(run);
}

bool checksLastWays(Planner& run) { return run.state.relist.checked_ways; }

bool mayPinProjects(Planner& run) {
  const RelistState& state = run.state.relist;
  const bool has_try = state.project_tries == 0 || (state.hopeful && state.project_tries < kTries);
  return has_try && seeksProofs(run) && !goesByPath(run);
}

void planGroupingStillChanging(Planner& run) {
  ++run.state.relist.project_tries;
  run.partition(kStillChangingTable, grouping(run.context.parameters.projects, run.width));
}

void planPinningProjects(Planner& run) {
  run.stage.tables.erase(kInstantTable);
  run.stage.tables.erase(kSweptTable);
  plan(run, BackupTask::kPinProjects, inputOf(kStillChangingProjectsTable));
}

void endPinningProjects(Planner& run) { run.state.relist.has_instant = run.added(kPinnedCounter) > 0; }

void planSweepingProjects(Planner& run) {
  plan(run, BackupTask::kSweepProjects, kPinnedProjectsTable);
  plan(run, BackupTask::kTakeIn, kInstantTable);
}

void endSweepingProjects(Planner& run) { run.state.relist.hopeful = run.added(kSpoiledCounter) > 0; }

void endCheckingProjects(Planner& run) {
  run.state.relist.hopeful |= run.added(kSpoiledCounter) > 0;
  run.state.relist.has_instant = false;
  run.stage.tables.erase(kStillChangingProjectsTable);
}

void addProjectProofTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kGroupStillChanging, walk, groupStillChanging);
  kinds.add(BackupTask::kPinProjects, walk, pinProjects);
  kinds.add(BackupTask::kSweepProjects, walk, sweepProjects);
}

}  // namespace sheaf
