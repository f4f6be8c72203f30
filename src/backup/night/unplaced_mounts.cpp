#include "backup/night/unplaced_mounts.h"

namespace sheaf {
namespace {

void markUnplaced(Walk& walk, const RootTask& /*task*/, Step& step) {
  putNote(step, {.reason = Note::kUnproved, .id = walk.catalog.root, .error = EXDEV});
  step.count(kUnplacedMountsCounter);
}

}  // namespace

bool hasUnplacedMounts(Planner& run) {
  const BackupParameters& parameters = run.context.parameters;
  if (parameters.view.unplaced.empty()) return false;
  const Filter filter(parameters);
  return std::ranges::any_of(parameters.view.unplaced, [&](const auto& unplaced) {
    const auto& [path, is_filled_subvolume] = unplaced;
    return (parameters.cross_mounts || is_filled_subvolume) && !filter.rules().excludesDirectory(path);
  });
}

void planMarkingUnplaced(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kMarkUnplaced, RootTask{})); }

void addUnplacedMountTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kMarkUnplaced, walk, markUnplaced); }

}  // namespace sheaf
