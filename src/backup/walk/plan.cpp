#include "backup/walk/plan.h"

namespace sheaf {
namespace {

bool sweeps(const Planner& run) {
  return run.state.base && canSweep(run.context.source.info(), run.context.parameters);
}

}  // namespace

void planWalk(Planner& run) {
  if (run.state.logged && !run.state.base) run.state.rounds.pace = RoundsState::kLevelByLevel;
  if (sweeps(run)) return planSweep(run.cache, run.stage, run.width);
  run.stage.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{run.state.firstWalk() ? Way::kFresh : Way::kCompare}));
}

bool leftSubtreesUnseen(Planner& run) {
  return run.state.mode == BackupMode::kRescan && run.state.logged && !sweeps(run) && run.has(kUnlistedTable);
}

void planSweepBelowUnlisted(Planner& run) { planSweepBelowUnlisted(run.cache, run.stage, run.width); }

}  // namespace sheaf
