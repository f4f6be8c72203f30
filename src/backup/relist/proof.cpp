#include "backup/night/closing.h"
#include "backup/relist/proof_tasks.h"

namespace sheaf {
namespace {

constexpr std::string_view kListedRestlessCounter = "relist_restless";

void plan(Planner& run, ProofTask kind, TableId table) { run.partition(table, partitioningOf(kind, run.width)); }

bool readsThroughCache(const Planner& run) { return counter(run.stage.counters, kCachedCounter) > 0; }

void runListRestless(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kRestlessTable), ProofTask::kListRestless, range, step, [&](ObjectId id, auto rows) {
    if (static_cast<Unrest>(rows.back().key[kIdBytes]) == Unrest::kYoung || !walk.catalog.record(id)) return;
    if (walk.table(kKeptTable).get(idKey(id))) return;  // its note says more
    putNote(step, {.reason = Note::kUnproved, .id = id});
    step.erase(kNotesTable, noteKey({.reason = Note::kStillChanging, .id = id}));
    step.count(kListedRestlessCounter);
  });
}

void runListRoot(Walk& walk, const RootTask& /*task*/, Step& step) {
  putNote(step, {.reason = Note::kUnproved, .id = walk.catalog.root});
}

}  // namespace

bool owesSurvey(Planner& run) {
  return !run.state.list.in_look && !run.state.relist.surveyed && !run.context.source.info().trust.frozen();
}

void planSurvey(Planner& run) {
  run.state.relist.surveyed = true;
  run.stage.tasks.push_back(makeTask(ProofTask::kSurveyRoot, RootTask{}));
}

bool seeksInstant(Planner& run) {
  return run.state.relist.pass > 1 && !run.state.relist.proved && !leftTreeUnproved(run) && !readsThroughCache(run);
}

void planPinning(Planner& run) {
  run.stage.tables.erase(kInstantTable);
  run.stage.tables.erase(kSweptTable);
  run.stage.tasks.push_back(makeTask(ProofTask::kPin, KeyRange{}, run.width));
}

void endPinning(Planner& run) {
  RelistState& state = run.state.relist;
  state.has_instant = run.added(kPinnedCounter) > 0;
  state.crowded = run.added(kCrowdedCounter) > 0;
  state.hopeful = !state.crowded && run.added(kNoPauseCounter) == 0;
}

bool hasInstant(Planner& run) { return run.state.relist.has_instant; }

void planSweep(Planner& run) {
  run.stage.tasks.push_back(makeTask(ProofTask::kSweepRoot, RootTask{}));
  // What is new may be gone soon, so this comes last and runs first.
  plan(run, ProofTask::kTakeIn, kInstantTable);
}

void endSweep(Planner& run) { run.state.relist.has_instant &= run.added(kSpoiledCounter) == 0; }

void planCheck(Planner& run) {
  plan(run, ProofTask::kCheckPinned, kInstantTable);
  plan(run, ProofTask::kCheckLosses, kLossesTable);
}

void endCheck(Planner& run) {
  RelistState& state = run.state.relist;
  if (std::exchange(state.has_instant, false)) state.proved = run.added(kSpoiledCounter) == 0 && !leftTreeUnproved(run);
}

bool owesRest(Planner& run) { return run.has(kRestlessTable) || readsThroughCache(run); }

void planRest(Planner& run) {
  plan(run, ProofTask::kRest, kRestlessTable);
  if (readsThroughCache(run)) run.stage.tasks.push_back(makeTask(ProofTask::kOutlastCache, RootTask{}));
}

bool endsUnproved(Planner& run) { return !run.state.relist.proved && !leftTreeUnproved(run); }

void planListingRestless(Planner& run) { plan(run, ProofTask::kListRestless, kRestlessTable); }

void endListingRestless(Planner& run) { run.state.relist.named_restless = run.added(kListedRestlessCounter) > 0; }

bool namedNoRestless(Planner& run) { return endsUnproved(run) && !run.state.relist.named_restless; }

void planListingRoot(Planner& run) { run.stage.tasks.push_back(makeTask(ProofTask::kListRoot, RootTask{})); }

void addProofTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(ProofTask::kRest, walk, runRest);
  kinds.add(ProofTask::kOutlastCache, walk, runOutlastCache);
  kinds.add(ProofTask::kPin, walk, runPin);
  kinds.add(ProofTask::kSweepRoot, walk, runSweepRoot);
  kinds.add(ProofTask::kSweep, walk, runSweep);
  kinds.add(ProofTask::kTakeIn, walk, runTakeIn);
  kinds.add(ProofTask::kCheckPinned, walk, runCheckPinned);
  kinds.add(ProofTask::kCheckLosses, walk, runCheckLosses);
  kinds.add(ProofTask::kSurveyRoot, walk, runSurveyRoot);
  kinds.add(ProofTask::kSurvey, walk, runSurvey);
  kinds.add(ProofTask::kFindWays, walk, runFindWays);
  kinds.add(ProofTask::kCheckLevel, walk, runCheckLevel);
  kinds.add(ProofTask::kCheckWays, walk, runCheckWays);
  kinds.add(ProofTask::kListRestless, walk, runListRestless);
  kinds.add(ProofTask::kListRoot, walk, runListRoot);
}

// What writes the verdict down asks the source nothing, and must not be left out.
bool isPartOfProof(const Task& task) {
  return task.kind >= AnyKind(ProofTask::kRest).value && task.kind < AnyKind(ProofTask::kListRestless).value;
}

}  // namespace sheaf
