// The walk's kinds of task.

#include "backup/walk/deferred.h"
#include "backup/walk/growing.h"
#include "backup/walk/plan.h"
#include "backup/walk/rounds.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

void runRoot(Walk& walk, const RootTask& task, Step& step) {
  Node root{walk.source.info().root, task.policy, walk.filter.rules().rootState()};
  if (walk.state.former) root.former = walk.state.former->root;
  Capture capture;
  const Outcome outcome = walk.source.capture(root.handle, FileType::kDirectory, {}, capture);
  if (outcome.gone()) fail(Fault::kNotFound, "the source's root is gone");
  if (isPostponed(outcome) && walk.state.rolling.looking.length > 0) return;
  const std::optional<Previous> previous = walk.previous(root.handle.id);
  takeObject(walk, {root, FileType::kDirectory}, outcome, capture, previous, step);
}

void salvageFile(Walk& walk, const FileTask& file, Step& step) { skipObject(walk, file, kKilledWalker, {}, step); }

void salvageRange(Walk& /*walk*/, const RangeTask& range, Step& step) {
  spoilAttempt(range.chunks, kKilledWalker, step);
}

}  // namespace

void addWalkTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(WalkTask::kRoot, walk, runRoot);
  kinds.add(WalkTask::kList, walk, runListing, salvageListing);
  kinds.add(WalkTask::kBatch, walk, runBatch, salvageBatch);
  kinds.add(WalkTask::kFile, walk, runFile, salvageFile);
  kinds.add(WalkTask::kRange, walk, runRange, salvageRange);
  kinds.add(WalkTask::kInstant, walk, runInstant, salvageInstant);
  kinds.add(WalkTask::kDeferred, walk, runDeferred);
  kinds.add(WalkTask::kCompare, walk, runCompare);
  kinds.add(WalkTask::kRemoveNames, walk, runRemoveNames);
  kinds.add(WalkTask::kById, walk, runById, salvageById);
  kinds.add(WalkTask::kFindUnlisted, walk, runFindUnlisted);
  kinds.add(WalkTask::kBelowUnlisted, walk, runBelowUnlisted);
  kinds.add(WalkTask::kMarkRoot, walk, runMarkRoot);
  kinds.add(WalkTask::kMarkAll, walk, runMarkAll);
  kinds.add(WalkTask::kTakePassed, walk, runTakePassed);
  kinds.add(WalkTask::kRound, walk, runRound);
}

}  // namespace sheaf
