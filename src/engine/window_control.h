#pragma once

// Sets each server's window (base/window.h) so that the run takes what is spare, and users hardly notice
// (journal/a-short-queue.md).
//
// It has one rule: the delay may be a little longer than its *base*, which is the delay in the run's dips. A queue so
// short keeps an idle server full, and is all that the users of a shared one get. So nobody need know which it is. What
// the network or the users add is in the base too.
//
// Of a far and quick server, dips cannot tell a queue from the way. There the way is timed by itself, and stands in for
// the base (journal/bugs/engine/users-beside-a-quick-server.md).

#include <array>
#include <span>

#include "engine/delay_gauge.h"
#include "engine/program.h"

namespace sheaf {

// How hard a run pushes.
enum class Pace : uint8_t {
  kGentle,  // --no-greedy
  kUsual,
  kBrisk,  // these two are for a deadline
  kHard,
  kGreedy,  // it only keeps a queue from outlasting the calls' patience
};

// `haste` is what the deadline asks for.
Pace paceOf(const Limits& limits, Pace haste = Pace::kUsual);

class WindowControl {
 public:
  static constexpr size_t kKinds = 3;
  using Bases = std::array<double, kKinds>;  // by DelayKind, in seconds; 0 where there is none

  // The median of the bases of the servers in use. No server's base counts as lower. Behind a network that all share,
  // one whose base was too low by chance would lose its window to the others, and the run goes at the smallest's pace.
  static Bases typicalBases(std::span<const WindowControl> windows);

  // `weight` is that of their job (engine/distance.h).
  void hear(const Delays& delays, double weight = 1);
  // `time` is by the clock that the walkers have been told. Their reports of it are all in after `lag`.
  // Under a cap that is used up, `most_rate` is that cap, and otherwise 0.
  struct Terms {
    Pace pace = Pace::kUsual;
    Duration time{};
    Duration lag{};
    uint64_t most_rate = 0;
    size_t walkers = 0;  // that use the server
    size_t held_back = 0;
    Bases typical{};
  };
  void tick(const Terms& terms);
  // For each of so many walkers that use the server, of `all` that might. `weight` is their mean.
  WindowShare share(size_t walkers, size_t all, double weight = 1) const;
  // Whether the server has lately been what the run waits for.
  bool congested() const { return now() < congested_until_; }
  bool isOfMetadata() const { return is_used_ && own_ != DelayKind::kData; }

 private:
  DelayGauge& gauge(DelayKind kind) { return gauges_.at(static_cast<size_t>(kind)); }
  const DelayGauge& gauge(DelayKind kind) const { return gauges_.at(static_cast<size_t>(kind)); }
  bool steers(DelayKind kind) const;
  double baseOf(DelayKind kind) const;
  double shortWait(DelayKind kind) const;
  double aimByWay() const;
  double ownTime() const;
  double aimOf(DelayKind kind) const;
  double roomOf(DelayKind kind) const;
  double harmlessWindow(DelayKind kind) const;
  bool isIdle() const;
  bool mayGrow() const;
  bool readGauges();
  void cutLongQueue();
  void steer();
  void endDip();
  void fitTimes();

  static constexpr double kLongestStride = 3;

  Terms terms_;
  DelayKind own_ = DelayKind::kMetadata;
  bool is_used_ = false;
  double window_ = 16;
  double brake_ = 1;                // for the moment only
  double deepest_cut_ = 8;          // until the next dip
  double uncut_window_ = 16;        // when it last had room
  double stride_ = kLongestStride;  // by how much the window has grown with hardly a cut, as a logarithm
  std::array<DelayGauge, kKinds> gauges_;
  DelayGauge way_;
  LeastTrips least_;
  std::array<double, kKinds> rooms_{};  // over the last readings; see roomOf()
  Instant first_read_at_;
  Instant steered_at_;
  Instant was_wide_at_;  // enough for a queue as high as the ceiling
  Instant congested_until_;

  double busy_ = 0;     // since the last reading of the own kind
  double answers_ = 0;  // likewise
  double in_flight_ = 0;
  double rate_ = 0;
  double peak_rate_ = 0;    // it fades
  double held_for_ = 1e-3;  // how long a request holds its place
  Duration counters_every_{};

  int64_t dip_slices_ = 2;
  int64_t dip_ = 0;  // the first slice of the one that has yet to end
  Duration ring_ = 50ms;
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
