#pragma once

#include "engine/lane.h"

namespace sheaf {

// The lead's second lane. Background tasks (engine/program.h) have a plan, shards and checkpoints like any stage, and
// the run's record names that plan for as long as they are out. So a new lead finds them as it finds the present stage.
class BackgroundLane {
 public:
  BackgroundLane(RunRecords& records, Membership& jobs, const Governor& governor, const std::string& lead)
      : keeper_(Lane::kBackgroundTasks, records, jobs, governor, lead) {}

  // Schedules whichever background tasks are out. Ends only by an exception.
  void serve();
  // These tell what the run's record names, as it has been read or committed. `fresh` as for a StageScheduler.
  void follow(StagePlan plan, std::string object, bool fresh);
  void followNone();
  // After a member's message, or with null after one has left.
  void hear(Member* member);

  bool areDone() const { return state_ == kDone; }
  // Returns their shards, as they have ended.
  std::vector<ShardState> await();
  // Of those that are out; 0 if none are.
  uint64_t stamp() const { return sent_ ? sent_->plan.stage.stamp : 0; }
  const Stage& stage() const { return sent_->plan.stage; }
  // See LaneKeeper.
  std::optional<ShardTracker> heard() const { return scheduled_ == sent_ ? keeper_.heard() : std::nullopt; }
  bool hasWeighedAll() const { return keeper_.hasWeighedAll(); }

 private:
  struct Sent {
    StagePlan plan;
    std::string object;
    bool fresh = false;
  };

  LaneKeeper keeper_;
  enum : uint8_t { kUnknown, kNone, kRunning, kDone } state_ = kUnknown;
  std::shared_ptr<const Sent> sent_;
  std::shared_ptr<const Sent> scheduled_;  // what `keeper_` knows of
  bool is_awaited_ = false;
  Signal changed_;
};

}  // namespace sheaf
