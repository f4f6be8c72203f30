#pragma once

#include <set>

#include "base/fiber.h"
#include "engine/task.h"
#include "store/store.h"

namespace sheaf {

// Removes the run's own segments once merges have replaced them. It keeps nothing durable: whatever
// it misses goes with the end of the run. A job that has lost its shard may find such a segment gone.
class ObsoleteSegments {
 public:
  ObsoleteSegments(Store& store, const std::string& run);

  // The inputs of these merges may go, once nothing needs them. No other shard may hold them.
  void watch(const std::vector<Task>& tasks);
  // These tasks go to another shard, so their inputs must stay.
  void spare(const std::vector<Task>& tasks);
  void forget() { watched_.clear(); }

  // The watched segments that none of these refers to. They are watched no longer.
  std::vector<std::string> takeUnused(const std::vector<Task>& tasks, std::initializer_list<const Tables*> tables);
  // Call it only once the state that does without them is committed. It does not wait.
  void remove(std::vector<std::string> objects);

 private:
  Store& store_;
  std::string folder_;
  std::set<std::string> watched_;
  Group removals_;
};

}  // namespace sheaf
