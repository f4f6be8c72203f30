#include "backup/night/wind_down.h"
#include "backup/relist/proof_tasks.h"

namespace sheaf {
namespace {

constexpr std::string_view kListedStillChangingCounter = "relist_restless";

void plan(Planner& run, BackupTask kind, TableId table) { run.partition(table, partitioningOf(kind, run.width)); }

bool readsThroughCache(const Planner& run) { return counter(run.stage.counters, kCachedCounter) > 0; }

void runListStillChanging(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kStillChangingTable), BackupTask::kListStillChanging, range, step,
            [&](ObjectId id, auto rows) {
              if (static_cast<Unrest>(rows.back().key[kIdBytes]) == Unrest::kYoung || !walk.catalog.record(id)) return;
              putNote(step, {.reason = Note::kUnproved, .id = id});
              step.erase(kNotesTable, noteKey({.reason = Note::kStillChanging, .id = id}));
              step.count(kListedStillChangingCounter);
            });
}

void runListRoot(Walk& walk, const RootTask& /*task*/, Step& step) {
  putNote(step, {.reason = Note::kUnproved, .id = walk.catalog.root});
}

}  // namespace

bool hasSurveyLeft(Planner& run) {
  if (run.state.list.in_rescan || run.state.relist.surveyed) return false;
  return !run.context.source.info().trust.frozen() || counter(run.stage.counters, kNamelessDirectoriesCounter) > 0;
}

void planSurvey(Planner& run) {
  run.state.relist.surveyed = true;
  run.stage.tasks.push_back(makeTask(BackupTask::kSurveyRoot, RootTask{}));
}

bool seeksInstant(Planner& run) {
  return run.state.relist.pass > 1 && !run.state.relist.proved && !leftTreeUnproved(run) && !readsThroughCache(run);
}

void planPinning(Planner& run) {
  run.stage.tables.erase(kInstantTable);
  run.stage.tables.erase(kSweptTable);
  run.stage.tasks.push_back(makeTask(BackupTask::kPin, KeyRange{}, run.width));
}

void endPinning(Planner& run) {
  RelistState& state = run.state.relist;
  state.has_instant = run.added(kPinnedCounter) > 0;
  state.crowded = run.added(kCrowdedCounter) > 0;
  state.hopeful = !state.crowded && run.added(kNoPauseCounter) == 0;
}

bool hasInstant(Planner& run) { return run.state.relist.has_instant; }

void planSweep(Planner& run) {
  run.stage.tasks.push_back(makeTask(BackupTask::kSweepRoot, RootTask{}));
  // What is new may be gone soon, so this comes last and runs first.
  plan(run, BackupTask::kTakeIn, kInstantTable);
}

void endSweep(Planner& run) { run.state.relist.has_instant &= run.added(kSpoiledCounter) == 0; }

void planCheck(Planner& run) {
  plan(run, BackupTask::kCheckPinned, kInstantTable);
  plan(run, BackupTask::kCheckLosses, kLossesTable);
}

void endCheck(Planner& run) {
  RelistState& state = run.state.relist;
  if (std::exchange(state.has_instant, false)) state.proved = run.added(kSpoiledCounter) == 0 && !leftTreeUnproved(run);
}

bool needsRest(Planner& run) { return run.has(kStillChangingTable) || readsThroughCache(run); }

void planRest(Planner& run) {
  plan(run, BackupTask::kRest, kStillChangingTable);
  if (readsThroughCache(run)) run.stage.tasks.push_back(makeTask(BackupTask::kOutlastCache, RootTask{}));
}

bool endsUnproved(Planner& run) { return !run.state.relist.proved && !leftTreeUnproved(run); }

void planListingStillChanging(Planner& run) { plan(run, BackupTask::kListStillChanging, kStillChangingTable); }

void endListingStillChanging(Planner& run) {
  run.state.relist.named_still_changing = run.added(kListedStillChangingCounter) > 0;
}

bool namedNoStillChanging(Planner& run) { return endsUnproved(run) && !run.state.relist.named_still_changing; }

void planListingRoot(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kListRoot, RootTask{})); }

void addProofTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kRest, walk, runRest);
  kinds.add(BackupTask::kOutlastCache, walk, runOutlastCache);
  kinds.add(BackupTask::kPin, walk, runPin);
  kinds.add(BackupTask::kSweepRoot, walk, runSweepRoot);
  kinds.add(BackupTask::kSweep, walk, runSweep);
  kinds.add(BackupTask::kTakeIn, walk, runTakeIn);
  kinds.add(BackupTask::kCheckPinned, walk, runCheckPinned);
  kinds.add(BackupTask::kCheckLosses, walk, runCheckLosses);
  kinds.add(BackupTask::kSurveyRoot, walk, runSurveyRoot);
  kinds.add(BackupTask::kSurvey, walk, runSurvey);
  kinds.add(BackupTask::kFindWays, walk, runFindWays);
  kinds.add(BackupTask::kCheckLevel, walk, runCheckLevel);
  kinds.add(BackupTask::kCheckWays, walk, runCheckWays);
  kinds.add(BackupTask::kListStillChanging, walk, runListStillChanging);
  kinds.add(BackupTask::kListRoot, walk, runListRoot);
}

}  // namespace sheaf
