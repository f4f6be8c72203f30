// The walk's kinds of task.

#include "backup/walk/deferred.h"
#include "backup/walk/growing.h"
#include "backup/walk/plan.h"
#include "backup/walk/rounds.h"
#include "backup/walk/unseen.h"
#include "backup/walk/unsure_rules.h"

namespace sheaf {
namespace {

void runRoot(Walk& walk, const RootTask& task, Step& step) {
  Node root{walk.source.info().root, task.policy, walk.filter.rules().rootState()};
  if (walk.state.former) root.former = walk.state.former->root;
  Capture capture;
  const Outcome outcome =
      walk.source.capture(root.handle, FileType::kDirectory, {.run_began = walk.run_began}, capture);
  if (outcome.gone()) fail(Fault::kNotFound, "the source's root is gone");
  if (isPostponed(outcome) && !walk.state.rolling.reviewing.empty()) return;
  const std::optional<Previous> previous = walk.previous(root.handle.id);
  takeObject(walk, {root, FileType::kDirectory}, outcome, capture, previous, step);
}

void salvageFile(Walk& walk, const FileTask& file, Step& step) { skipObject(walk, file, kKilledWalker, {}, step); }

void salvageRange(Walk& /*walk*/, const RangeTask& range, Step& step) {
  spoilAttempt(range.chunks, kKilledWalker, step);
}

}  // namespace

void addWalkingTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kRoot, walk, runRoot);
  kinds.add(BackupTask::kList, walk, runListing, salvageListing);
  kinds.add(BackupTask::kBatch, walk, runBatch, salvageBatch);
  kinds.add(BackupTask::kDoubts, walk, runDoubts, salvageDoubts);
  kinds.add(BackupTask::kFile, walk, runFile, salvageFile);
  kinds.add(BackupTask::kRange, walk, runRange, salvageRange);
  kinds.add(BackupTask::kInstant, walk, runInstant, salvageInstant);
  kinds.add(BackupTask::kDeferred, walk, runDeferred);
  kinds.add(BackupTask::kCompare, walk, runCompare);
  kinds.add(BackupTask::kRemoveNames, walk, runRemoveNames);
  kinds.add(BackupTask::kById, walk, runById, salvageById);
  kinds.add(BackupTask::kFindUnlisted, walk, runFindUnlisted);
  kinds.add(BackupTask::kBelowUnlisted, walk, runBelowUnlisted);
  kinds.add(BackupTask::kMarkRoot, walk, runMarkRoot);
  kinds.add(BackupTask::kMarkAll, walk, runMarkAll);
  kinds.add(BackupTask::kTakePassed, walk, runTakePassed);
  kinds.add(BackupTask::kRound, walk, runRound);
  addUnsureRuleTasks(kinds, walk);
}

}  // namespace sheaf
