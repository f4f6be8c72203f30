#include "backup/catchup/log_watch.h"

#include "backup/run/tables.h"
#include "backup/run/tasks.h"

namespace sheaf {
namespace {

constexpr Duration kLookInterval = 10s;

bool findsEntries(const Task& task) {
  const auto kind = static_cast<WalkTask>(task.kind);
  return kind == WalkTask::kList || kind == WalkTask::kBatch || kind == WalkTask::kById;
}

}  // namespace

LogWatch::LogWatch(BackupContext& context, const BackupState& state)
    : logs_(context, state.catch_up),
      watching_(state.logged && !state.catch_up.persistent && state.in("walk")),
      next_look_(now()) {}

bool LogWatch::drops(const Task& task, Step& step) {
  if (!watching_ || !findsEntries(task)) return false;
  if (!lost_ && now() >= next_look_) {
    next_look_ = now() + kLookInterval;
    if (!logs_.cut()) lost_ = true;
  }
  if (!lost_) return false;
  step.count(kDroppedTasksCounter);
  const auto kind = static_cast<WalkTask>(task.kind);
  if (kind == WalkTask::kList) putUnlisted(step, decode<ListTask>(task.state).directory.handle.id, kPostponed.error);
  if (kind == WalkTask::kBatch) putUnlisted(step, decode<BatchTask>(task.state).directory.handle.id, kPostponed.error);
  return true;
}

bool walkWasCutShort(Planner& run) { return counter(run.stage.counters, kDroppedTasksCounter) > 0; }

}  // namespace sheaf
