// The walk's kinds of task.

#include "backup/walk/deferred.h"
#include "backup/walk/plan.h"
#include "backup/walk/rounds.h"

namespace sheaf {
namespace {

void runRoot(Walk& walk, const RootTask& task, Step& step) {
  const Node root{walk.source.info().root, task.way, walk.filter.rules().rootState()};
  if (task.give_up) return putUnlisted(step, root.handle.id, EAGAIN);
  Capture capture;
  const Outcome outcome = walk.source.capture(root.handle, FileType::kDirectory, {}, capture);
  if (outcome.gone()) fail(Fault::kNotFound, "the source's root is gone");
  const std::optional<Previous> previous = walk.previous(root.handle.id);
  if (task.way == Way::kRelist) return relistDirectory(walk, root, capture, previous->record, step);
  takeObject(walk, {root, FileType::kDirectory}, outcome, capture, previous, step);
}

void salvageFile(Walk& walk, const FileTask& file, Step& step) { skipObject(walk, file, kKilledWalker, {}, step); }

void salvageRange(Walk& /*walk*/, const RangeTask& range, Step& step) { spoilAttempt(range, kKilledWalker, step); }

}  // namespace

void addWalkTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kRoot, walk, runRoot);
  kinds.add(BackupTask::kList, walk, runListing, salvageListing);
  kinds.add(BackupTask::kBatch, walk, runBatch, salvageBatch);
  kinds.add(BackupTask::kFile, walk, runFile, salvageFile);
  kinds.add(BackupTask::kRange, walk, runRange, salvageRange);
  kinds.add(BackupTask::kDeferred, walk, runDeferred);
  kinds.add(BackupTask::kCompare, walk, runCompare);
  kinds.add(BackupTask::kRemoveNames, walk, runRemoveNames);
  kinds.add(BackupTask::kSweep, walk, runSweep, salvageSweep);
  kinds.add(BackupTask::kFindUnlisted, walk, runFindUnlisted);
  kinds.add(BackupTask::kSweepBelow, walk, runSweepBelow);
  kinds.add(BackupTask::kRound, walk, runRound);
}

}  // namespace sheaf
