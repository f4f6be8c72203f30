#pragma once

namespace sheaf {

// Lives while a store waits for one object, up to a limit of its own. A process that were replaced as stuck meanwhile
// would only start that wait anew.
class LimitedWait {
 public:
  LimitedWait() { ++under_way_; }
  LimitedWait(const LimitedWait&) = delete;
  LimitedWait& operator=(const LimitedWait&) = delete;
  ~LimitedWait() { --under_way_; }

  static bool isUnderWay() { return under_way_ > 0; }

 private:
  static inline thread_local unsigned under_way_ = 0;
};

}  // namespace sheaf
