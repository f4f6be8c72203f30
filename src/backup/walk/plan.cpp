#include "backup/walk/plan.h"

namespace sheaf {
namespace {

// Few directories move during so short a walk, while each level would leave most walkers idle.
bool isSmall(const SourceInfo& source) {
  constexpr uint64_t kFewInodes = 1'000'000;
  return source.inodes && *source.inodes < kFewInodes;
}

}  // namespace

bool rescansById(const Planner& run) {
  return run.state.base && !keepsPlace(run.state) && canRescanById(run.context.source.info(), run.context.filter);
}

void mergeReusable(Planner& run) { planMerges(run.stage, {kReusableTable}, kCatalogDepth); }

void planWalk(Planner& run) {
  if (run.state.logged && !run.state.base && !isSmall(run.context.source.info()))
    run.state.rounds.pace = RoundsState::kLevelByLevel;
  if (rescansById(run)) return planRescanById(run);
  run.stage.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{run.state.firstWalk() ? kFirstWalk : kRescan}));
}

}  // namespace sheaf
