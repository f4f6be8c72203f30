#pragma once

#include "base/window.h"

namespace sheaf {

// What one kind of delay says of one server. Delays are in seconds, and means are geometric.
class DelayGauge {
 public:
  // Of answers outside of dips, and of those in the part of a dip where the queue has had time to drain.
  void hear(const SliceSums& sums, double weight) { fresh_.add(sums, weight); }
  void hearOfDip(const SliceSums& sums, double weight) { dip_.add(sums, weight); }
  void dropFresh() { fresh_ = {}; }
  void dropDip() { dip_ = {}; }
  double answersInDip() const { return dip_.count; }

  // Takes a *reading*, if enough has been heard. Returns the seconds since the last one.
  std::optional<double> read();
  // Moves the base towards the dip's delay. `drained`, from 0 to 1, is how sure it is that the run had no queue there.
  void endDip(double drained, double most_rise);
  // For a window that holds nobody back, and for one that is too small to make a queue: the least delay was too low.
  void raiseLeast(double seconds);
  void acceptDelay();
  // That fades while the run has many requests out, since their queue would keep the delay up after its cause has gone.
  void doubtDelay(double seconds);

  bool hasRead() const { return readings_ > 0; }
  Instant readAt() const { return read_at_; }
  double latest() const { return latest_; }
  double usual() const { return usual_; }
  // The delay without the run's own queue.
  double base() const { return base_; }
  // The slowest requests take about so many times the mean.
  double tail() const;
  // No run lets a longer delay stand, whatever its dips show.
  double ceiling() const;
  // How far a reading strays from those before it, as a logarithm.
  double spread() const { return spread_; }

 private:
  struct Sums {
    double count = 0;
    double logs = 0;  // of microseconds
    double squares = 0;

    void add(const SliceSums& more, double weight);
    double mean() const;
    double deviation() const;
  };

  Sums fresh_;
  Sums dip_;
  Instant read_at_;
  double readings_ = 0;
  double dips_ = 0;
  double latest_ = 0;
  double usual_ = 0;    // over a few readings
  double lasting_ = 0;  // over many
  double least_ = 0;
  double accepted_ = 0;  // stands in for that, and no quick moment of a sick server lowers it
  double base_ = 0;
  double spread_ = 0;
  double jitter_ = 0;  // the standard deviation of single delays' logarithms, within a reading
};

}  // namespace sheaf
