#include "engine/terms.h"

#include "base/warnings.h"
#include "engine/timing.h"

namespace sheaf {

bool Terms::read() {
  const Instant asked = now();
  Time time = clock_.read();
  Time own = wallClock();
  const bool is_true_time = clock_.isTrue();
  Deadline deadline;
  Group reading;
  reading.spawn([&] { deadline = readDeadline(workspace_, run_.id); });
  const Limits caps = readLimits(workspace_, run_.name);
  reading.wait();
  const auto before = std::exchange(stored_, {{caps, deadline}});
  // The command stops the jobs by its steady clock, so a clock that is set back must not put the winding down off.
  if (before && deadline.window && before->second.window == deadline.window)
    time = std::max(time, later(time_, asked - time_at_));
  // That may have happened under an earlier lead.
  if (!before && deadline.window && clock_.deadline) {
    const Duration gained = between(time, deadline.window->end) - (*clock_.deadline - asked);
    time = later(time, std::clamp(gained, Duration(), clock_.setBack()));
  }

  if (!is_true_time && !ahead_ && deadline.seemsOver(time, own)) ahead_ = aheadOfStore(*deadline.window);
  own.seconds -= ahead_.value_or(0s) / 1s;
  if (is_true_time) {
    idle_time_ = 0s;
  } else if (idle_time_ == 0s && asked - began_ > kRollCall) {
    idle_time_ = deadline.idleTime(time, own);
  }
  awaits_driver_ = !is_true_time && idle_time_ == 0s && deadline.seemsOver(time, own);
  deadline.hasten(idle_time_);
  deadline_ = awaits_driver_ ? Deadline() : deadline;
  time_ = time;
  time_at_ = asked;
  jobs_.setDeadline(deadline_.window ? std::optional(asked + between(time, deadline_.window->end)) : std::nullopt);
  // Its clock may only be fast, so it closes nothing.
  if (awaits_driver_) jobs_.setDeadline(began_ + kDriverPatience);
  jobs_.setPatience(deadline.patience_ms);
  govern();
  return before && before != stored_;
}

// A machine cannot tell a late start from a fast clock. The store's clock decides that, if it shows a time of the
// night.
Duration Terms::aheadOfStore(const Deadline::Window& window) {
  constexpr Duration kUsualSkew = 1min;
  const std::string key = stored::kLogCopies.folder(run_.id) + "time-" + randomName();
  workspace_.store.put(key, workspace_.sealer.seal(key, {}));
  const std::optional<Time> told = workspace_.store.writtenAt(key);
  if (!told || later(*told, kUsualSkew) < window.begin || *told >= window.end) return 0s;
  return between(*told, wallClock());
}

void Terms::watch() {
  while (true) {
    sleepFor(deadline_.window ? kDeadlineTick : kLeadRenewal);
    governor_.hurry(deadline_.paceAt(later(time_, now() - time_at_)));
    if (dueWindDown() > wind_down_) govern();
  }
}

void Terms::awaitDriver() const {
  if (!awaits_driver_) return;
  warnUser(fmt::format(
      "by this machine's clock the run's deadline has passed. It waits {} s for a command to resume the run",
      kDriverPatience / 1s));
  while (awaits_driver_) sleepFor(kDeadlineTick);
}

Duration Terms::timeLeft() const {
  return deadline_.window ? between(time_, deadline_.window->end) - (now() - time_at_) : Duration::max();
}

WindDown Terms::dueWindDown() const {
  const uint64_t files = count_("files");
  uint64_t walkers = 0;
  for (const Member* member : jobs_.members()) walkers += member->status.walkers;
  // A new lead does not know the jobs yet, and an order is never taken back.
  const bool knows_jobs = walkers > 0 && now() - began_ > kRollCall;
  const uint64_t outstanding = knows_jobs ? (std::max(count_(kFilesDueCounter), files) - files) / walkers : 0;
  return deadline_.windDown(later(time_, now() - time_at_), files, outstanding);
}

// An order to wind down is never taken back.
void Terms::govern() {
  if (!stored_) return;
  Limits caps = stored_->first;
  caps.wind_down = wind_down_ = std::max(wind_down_, dueWindDown());
  governor_.limit(caps);
}

}  // namespace sheaf
