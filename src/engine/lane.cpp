#include "engine/lane.h"

#include <absl/cleanup/cleanup.h>

namespace sheaf {

void LaneKeeper::enclose(const std::vector<std::string>& shards, const std::vector<Checkpoint>& checkpoints) {
  enclosed_.clear();
  started_.clear();
  for (size_t i = 0; i < shards.size(); ++i) enclosed_[shards[i]] = copyToSend(encode(checkpoints[i]));
}

void LaneKeeper::startEarly(const Stage& stage, const std::string& stage_object) {
  started_ = sheaf::startEarly(jobs_, lead_, stage, stage_object, enclosed_);
}

void LaneKeeper::run(const StagePlan& plan, const std::string& stage_object, bool fresh,
                     const std::function<void()>& begun) {
  StageScheduler scheduler(records_, jobs_, governor_, lead_, plan, stage_object, fresh);
  scheduler.enclose(std::exchange(enclosed_, {}), std::exchange(started_, {}));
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

std::vector<ShardState> LaneKeeper::finished() const {
  std::vector<ShardState> shards;
  for (const auto& [id, shard] : last_shards_.value().finished()) shards.push_back(shard);
  return shards;
}

std::optional<ShardTracker> LaneKeeper::heard() const {
  return scheduler_ != nullptr ? std::optional(scheduler_->shards()) : last_shards_;
}

}  // namespace sheaf
