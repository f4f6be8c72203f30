#pragma once

// Sets each server's window (base/window.h) so that the run takes what is spare, and users hardly notice
// (journal/the-swinging-window.md).
//
// It measures what the run itself causes. As the window swings, requests get slower by some percent for each percent
// more in flight. Where that *elasticity* is e, and the delay is convex in the load, the mean delay is at most
// 1 / (1 - e) times what it would be without the run. What the network or the users add does not swing, and cancels
// out.

#include <array>
#include <map>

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
  void hear(const Delays& delays);
  // `time` is by the clock that the walkers have been told. Their reports of it are all in after `lag`.
  // Under a cap that is used up, `most_rate` is that cap, and otherwise 0.
  struct Terms {
    Pace pace = Pace::kUsual;
    Duration time{};
    Duration lag{};
    uint64_t most_rate = 0;
    size_t walkers = 0;  // that use the server
    size_t held_back = 0;
  };
  void tick(const Terms& terms);
  // For each of so many walkers that use the server, of `all` that might.
  WindowShare share(size_t walkers, size_t all) const;
  // Whether the server has lately been what the run waits for.
  bool congested() const { return now() < congested_until_; }
  bool isOfMetadata() const { return is_used_ && own_ != DelayKind::kData; }

 private:
  struct Sums {
    double count = 0;
    double log_sum = 0;

    void add(const Sums& more) {
      count += more.count;
      log_sum += more.log_sum;
    }
    double mean() const;  // in seconds
  };
  // What one kind of delay shows. Delays are in seconds.
  struct Dial {
    Sums fresh;
    double delay = 0;  // the latest
    Instant read_at;
    double least = 0;   // of late
    double usual = 0;   // over the last second
    double spread = 0;  // how far the delay strays from tick to tick, as a logarithm
    double room = 0;    // over the last pairs; see roomBy()

    // By how much the delay must pass the usual one to be too long, as a logarithm.
    double tolerance() const;
  };
  static constexpr size_t kKinds = 3;
  // The narrow phases and the wide ones, by kind.
  struct Pair {
    std::array<std::array<Sums, 2>, kKinds> sums;
    bool held_back = false;
  };

  bool steers(DelayKind kind) const;
  double floor() const;
  double aim(DelayKind kind) const;
  bool mayGrow(double most_unused) const;
  bool readDials();
  void keepUnderCeiling();
  void start();
  void brake();
  double reachBy(DelayKind kind, const Pair& pair) const;
  bool hasNoQueue(DelayKind kind, const Pair& pair) const;
  std::optional<double> roomBy(DelayKind kind, const Pair& pair) const;
  std::optional<std::pair<DelayKind, double>> worstOf(const Pair& pair);
  void judge(const Pair& pair);
  void judgeEndedPairs();
  void fitTimes();

  Terms terms_;
  DelayKind own_ = DelayKind::kMetadata;
  bool is_used_ = false;
  double window_ = 16;
  double brake_ = 1;           // for the moment only
  bool is_open_ = false;       // a greedy window holds nothing back until a queue has shown
  bool starting_ = true;       // it grows fast, until a queue shows
  double start_ended_at_ = 0;  // the window then
  int late_ = 0;               // ticks in a row with too long a delay
  std::array<Dial, kKinds> dials_;

  double busy_ = 0;  // since the last reading of the own kind
  double in_flight_ = 0;
  double rate_ = 0;
  double held_for_ = 1e-3;  // how long a request holds its place
  Duration counters_every_{};

  int64_t phase_slices_ = 8;
  Duration ring_ = 50ms;
  std::map<int64_t, Pair> pairs_;  // that have not ended
  int64_t first_open_pair_ = 0;
  Pair gathered_;    // of ended pairs that had too few answers
  double room_ = 0;  // over the last pairs
  double last_room_ = 0;
  double noise_ = 0;  // how far a pair's room strays from the one before
  double reach_ = 1;  // the part of the swing that has lately arrived at the servers
  int streak_ = 0;    // pairs in a row that clearly had room
  Instant under_ceiling_at_;
  Instant congested_until_;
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
