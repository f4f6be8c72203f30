#pragma once

// Sets each server's window (base/window.h) so that the run takes what is spare, and users hardly notice. It asks how
// much longer requests take than when the run holds back (journal/windows.md).

#include "base/throttle.h"

namespace sheaf {

// The default: it keeps the queue at a server to some milliseconds, so that users get all that they ask for, and a slow
// server gets no more than it can answer (journal/the-loose-window.md).
class LooseWindow {
 public:
  void hear(const Delays& delays);
  void tick();
  WindowShare share(size_t walkers) const;
  bool congested() const { return now() < congested_until_; }

 private:
  std::optional<double> window_;  // none until a queue has shown
  Delays heard_;
  double base_ = 0;  // the delay without a queue of the run's own making, in seconds
  Instant decided_at_ = now();
  Instant congested_until_;
};

// With --no-greedy: it keeps the queue so short that users hardly notice.
class TightWindow {
 public:
  void hear(const Delays& delays);
  // Decides, if it has heard enough. Under a cap that is used up, `most_rate` is that cap, and otherwise 0.
  void tick(uint64_t most_rate);
  WindowShare share(size_t walkers) const;
  // Whether the server has lately been what the run waits for.
  bool congested() const { return now() < congested_until_; }

 private:
  // A mean delay, and its standard error, in seconds.
  struct Estimate {
    double mean = 0;
    double error = 0;
    double deviation = 0;  // of single requests
  };

  void probe(const Estimate& delay);
  void adjust(const Estimate& delay, bool held_back);
  void beginProbe();
  double network() const;
  // The mean wait that the run may add.
  double allowedWait() const;

  double window_ = 16;
  Delays heard_{.epoch = randomNumber()};
  Estimate quiet_{1e-3};  // the delay without a queue of the run's own making
  int probes_left_ = 1;   // decisions for which the window is cut, to measure `quiet_`
  double jitter_ = 0;     // the deviation that probes have lately seen, which is not of the run's making either
  int queued_ = 0;        // decisions in a row that saw too long a queue
  bool first_probe_ = true;
  double earlier_quiet_ = 0;  // before this probe
  Instant decided_at_ = now();
  std::optional<int64_t> probed_period_;
  bool starting_ = true;  // it grows fast, until a queue shows
  int clear_ = 0;         // decisions in a row that saw no queue
  int strange_ = 0;       // and those that saw twice the quiet delay
  Instant congested_until_;
};

// One server's window, of either kind.
class WindowControl {
 public:
  void hear(const Delays& delays) { greedy_ ? loose_.hear(delays) : tight_.hear(delays); }
  void tick(bool greedy, uint64_t most_rate) { (greedy_ = greedy) ? loose_.tick() : tight_.tick(most_rate); }
  WindowShare share(size_t walkers) const { return greedy_ ? loose_.share(walkers) : tight_.share(walkers); }
  bool congested() const { return loose_.congested() || tight_.congested(); }

 private:
  bool greedy_ = true;
  LooseWindow loose_;
  TightWindow tight_;
};

// Sums of reports, on their way from walkers to the lead.
class DelaySums {
 public:
  // `last` is what the same sender said before, and is replaced.
  void hear(std::vector<Delays>& last, std::vector<Delays> delays);
  bool empty() const { return !news_; }
  std::vector<Delays> take();

 private:
  std::vector<Delays> sums_;
  bool news_ = false;
};

}  // namespace sheaf
