#pragma once

#include "base/fiber.h"

namespace sheaf {

// `span` is not negative.
inline Time later(Time time, Duration span) {
  span += time.nanoseconds * 1ns;
  return {time.seconds + span / 1s, static_cast<uint32_t>((span % 1s).count())};
}

inline Duration between(Time from, Time to) {
  return (to.seconds - from.seconds) * 1s + (int64_t{to.nanoseconds} - from.nanoseconds) * 1ns;
}

// The time by which a run dates its result. It is that of the command which drives the run: the clock of a machine
// that only joins may be anything. Such a job counts on from the latest time that it was told, so it is never ahead.
class RunClock {
 public:
  RunClock(Time started, bool keeps_time) : told_(started), keeps_time_(keeps_time) {}

  Time read() const { return keeps_time_ ? wallClock() : later(told_, now() - told_at_); }

  // By how much this machine's clock has been set back, if it is the run's.
  Duration setBack() const {
    return keeps_time_ ? std::max(Duration(), now() - began_at_ - between(began_, wallClock())) : Duration();
  }

  // Whether it has run without a break since a driver told it. Otherwise it may lag by any time.
  bool isTrue() const { return keeps_time_ || is_true_; }
  // The run's time is this, or later.
  void hear(Time time, bool is_true = false) {
    is_true_ |= is_true;
    if (time <= read()) return;
    told_ = time;
    told_at_ = now();
  }

  // The run's deadline, as a lead has last told it. None if it had passed by then.
  std::optional<Instant> deadline;

 private:
  Time began_ = wallClock();
  Instant began_at_ = now();
  Time told_;
  Instant told_at_ = now();
  bool keeps_time_;
  bool is_true_ = false;
};

}  // namespace sheaf
