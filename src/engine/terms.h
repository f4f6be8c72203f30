#pragma once

#include "engine/deadline.h"
#include "engine/governor.h"

namespace sheaf {

// Holds the jobs to the run's caps and deadline, as the ledger has them. It is the lead's.
class Terms {
 public:
  // `count` gives one of the run's counters.
  Terms(Workspace& workspace, const Run& run, const RunClock& clock, Membership& jobs, Governor& governor,
        std::function<uint64_t(std::string_view)> count)
      : workspace_(workspace), run_(run), clock_(clock), jobs_(jobs), governor_(governor), count_(std::move(count)) {}

  // Whether they have changed since the last call.
  bool read();
  // Orders a harder pace, and the winding down, when those are due. Never ends.
  void watch();
  // For as long as the night seems over. The jobs leave unless a command soon brings a new deadline.
  void awaitDriver() const;
  // Until a deadline stops the jobs.
  Duration timeLeft() const;

 private:
  Duration aheadOfStore(const Deadline::Window& window);
  WindDown dueWindDown() const;
  void govern();

  Workspace& workspace_;
  const Run& run_;
  const RunClock& clock_;
  Membership& jobs_;
  Governor& governor_;
  std::function<uint64_t(std::string_view)> count_;

  std::optional<std::pair<Limits, Deadline>> stored_;
  Deadline deadline_;  // less the idle time
  // The run's time just before they were read. A driver's later one counts only with the deadline that it has written.
  Time time_;
  Instant time_at_;
  Instant began_ = now();
  Duration idle_time_{};
  std::optional<Duration> ahead_;  // this machine's clock, once the store has been asked
  bool awaits_driver_ = false;
  WindDown wind_down_ = WindDown::kNone;
};

}  // namespace sheaf
