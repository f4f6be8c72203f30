#include "backup/relist/passes.h"

namespace sheaf {
namespace {

constexpr uint32_t kMostPasses = 12;
constexpr uint32_t kCleanPasses = 2;

}  // namespace

void planPass(Planner& run) {
  ++run.state.relist.passes;
  run.state.relist.pass_stamp = run.stage.stamp - 1;
  run.stage.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{Way::kRelist}));
  if (run.context.source.info().trust.opensById()) planRecheck(run.cache, run.stage, run.width);
}

void endPass(Planner& run) {
  RelistState& state = run.state.relist;
  if (run.added(kMissedCounter) > 0) state.last_miss = state.passes;
  if (run.added(kSurelyMissedCounter) > 0) state.last_sure_miss = state.passes;
  // If no directory has changed since it was listed, all listings were true at the walk's end.
  state.proved = run.added(kRelistedCounter) == 0 || state.passes >= state.last_miss + kCleanPasses;
}

bool needsAnotherPass(Planner& run) { return !run.state.relist.proved && run.state.relist.passes < kMostPasses; }

bool passesRanOut(Planner& run) {
  const RelistState& state = run.state.relist;
  return !state.proved && state.passes < state.last_sure_miss + kCleanPasses;
}

void planGivingUp(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{.give_up = true})); }

void addRelistTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kDescend, walk, runDescend);
  kinds.add(BackupTask::kRecheck, walk, runRecheck);
}

}  // namespace sheaf
