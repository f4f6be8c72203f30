#include "engine/lane.h"

#include <absl/cleanup/cleanup.h>

namespace sheaf {

void LaneKeeper::run(const StagePlan& plan, const std::string& stage_object, bool fresh,
                     const std::function<void()>& begun) {
  StageScheduler scheduler(records_, jobs_, governor_, lead_, plan, stage_object, fresh);
  scheduler_ = &scheduler;
  const absl::Cleanup leave = [this] { scheduler_ = nullptr; };
  for (const ShardState& state : std::exchange(early_commits_, {})) scheduler.learn(state, /*fresh=*/false);
  begun();
  scheduler.run();
  last_shards_ = scheduler.shards();
}

void LaneKeeper::hear(const Member* member) {
  if (scheduler_ != nullptr) return scheduler_->hear(member);
  if (member != nullptr) std::ranges::copy(member->status.committedIn(lane_), std::back_inserter(early_commits_));
}

std::vector<std::string> LaneKeeper::lastCheckpoints() const {
  std::vector<std::string> names;
  for (const auto& [id, shard] : last_shards_.value().finished()) names.push_back(shard.record.checkpoint);
  return names;
}

std::optional<ShardTracker> LaneKeeper::heard() const {
  return scheduler_ != nullptr ? std::optional(scheduler_->shards()) : last_shards_;
}

}  // namespace sheaf
