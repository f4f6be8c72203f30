#include "engine/optional_work.h"

#include "engine/merge_task.h"

namespace sheaf {

void makeMergesOptional(Stage& stage) {
  for (Task& task : stage.tasks) {
    if (task.kind != kMergeKind) continue;
    auto merge = decode<Merge>(task.state);
    merge.is_optional = true;
    task.state = encode(merge);
  }
}

std::optional<Task> givenUpMerge(const Task& task) {
  if (task.kind != kMergeKind || !decode<Merge>(task.state).is_optional) return std::nullopt;
  return makeTask(kMergeKind, Merge{.action = Merge::kGiveUp});
}

}  // namespace sheaf
