#pragma once

// A run has one window for each server: how many of its requests may be there at once. The lead sets it by the delays
// that walkers report (engine/window_control.h). This is the end that holds one process to its share.

#include <absl/cleanup/cleanup.h>

#include "base/blocking.h"
#include "base/budget.h"

namespace sheaf {

// How often delays are reported, in a run of few jobs. The lead's clock is cut into *slices* of this length.
constexpr Duration kWindowTick = 20ms;

// For a tenth of the time a window *dips*: all walkers use only this part of their shares, so that its queue drains.
constexpr double kDipShare = 0.5;
// The first slice of the dip that has not ended by `slice`, if dips last so many slices.
int64_t nextDip(int64_t slice, int64_t dip_slices);

// What has been timed. Each kind of delay is judged by itself.
enum class DelayKind : uint8_t {
  kMetadata,  // requests to a metadata server
  kData,      // requests to data servers
  kCalls,     // system calls, each of which may make any requests, and waits in this machine's own queues too
  kWay,       // *soundings*: exchanges that take none of the server's work. Each counts for the answers since the last.
};

// A delay counts as if it were that of one small request. This is the weight of one that moves so many bytes.
inline double weightOfBytes(uint64_t bytes) { return 1 + static_cast<double>(bytes) / (256 * kKiB); }
constexpr double kWeightOfACall = 10;

// The answers that came in one slice.
struct SliceSums {
  static constexpr double kUnit = 1e5;

  DelayKind kind = DelayKind::kMetadata;
  int64_t slice = 0;
  uint64_t count = 0;
  uint64_t log_sum = 0;     // of their microseconds, times kUnit. In a mean of logarithms a stall weighs little.
  uint64_t square_sum = 0;  // of those logarithms, times kUnit
};

// The least round trips to a server so far, in microseconds: of an exchange that takes none of its work, and of a
// request. They are 0 until one has been timed.
struct LeastTrips {
  uint64_t way_us = 0;
  uint64_t request_us = 0;

  void add(const LeastTrips& more);
  // Whether the way is most of a request's time, and longer than a process takes to wake.
  bool isFar() const;
};

// What some walkers have seen of one server since they last said so.
struct Delays {
  DelayKind own = DelayKind::kMetadata;  // that of the window's requests; other kinds come from a client's counters
  std::vector<SliceSums> slices;
  uint64_t busy_us = 0;            // for how long the answered requests held their places, in all
  uint64_t counters_every_us = 0;  // how often the counters are read
  uint32_t walkers = 0;            // that use the server now
  uint32_t held_back = 0;          // those of them that have just had to wait for the window
  LeastTrips least;

  void add(const SliceSums& more);
  // Leaves the numbers of walkers alone.
  void add(const Delays& more);
};

// No walker waits longer for its turn.
constexpr Duration kLongestRing = 2s;

// One walker's part of a window.
struct WindowShare {
  static constexpr double kUnit = 1e6;

  uint64_t requests = kUnit;  // times kUnit
  // A fraction is a *turn*, in which the walker has one `piece` more: so many requests, which travel in one packet.
  // Turns go round a ring of `walkers` by their ranks, so the sum in flight is steady.
  uint64_t piece = 1;
  uint64_t ring_us = 50'000;
  uint64_t walkers = 1;
  uint64_t rank = 0;
  uint64_t dip_slices = 0;  // with none it has no dips
  bool reads_counters = false;

  // From the lead to a job, `rank` is the first of so many that the job gives out. Other walkers get `newcomers`.
  uint64_t ranks = 0;
  uint64_t newcomers = kUnit;
  // From a job to its walker: the lead's clock less this machine's steady one.
  int64_t clock_us = 0;

  // The part of it that holds at this time of the lead's, and for how long.
  double partAt(Duration time) const;
  Duration partLasts(Duration time) const;
  bool operator==(const WindowShare&) const = default;
};

class Window {
 public:
  // It holds nobody back unless it has a share.
  void setShare(const std::optional<WindowShare>& share);
  bool limited() const { return share_.has_value(); }
  void setKind(DelayKind own) { delays_.own = own; }
  Delays takeDelays();

  // Waits until at least one of `wanted` requests may leave, and returns how many. Callers are served in order.
  size_t awaitRoom(size_t wanted);
  bool hasRoom(size_t wanted) const { return !limited() || counted() + wanted <= limit_; }
  DelayKind kind() const { return delays_.own; }
  // The requests of its share: none until it is used, and any number if it has no share.
  uint64_t width() const { return used_at_ == Instant() ? 0 : limited() ? share_->requests : UINT64_MAX; }
  // Whether this one keeps requests waiting, while another of that width takes several times as many.
  bool lagsBehind(uint64_t width) const;
  // How long its requests have lately taken. Nothing if it has had none, or its server has stopped answering.
  std::optional<Duration> callTime() const;
  // Whether its server has stopped answering, or keeps requests waiting and takes far longer than `quickest`.
  bool stalls(Duration quickest) const;
  size_t inFlight() const { return in_flight_; }
  void noteSent() {
    if (in_flight_++ == 0) heard_at_ = now();
  }
  // A request has held its place from `sent` until `heard`. The server's part of that was `delay`.
  void noteAnswered(Instant sent, Instant heard, Duration delay, double weight = 1);
  // Waits until the way is to be timed again. That is only while a metadata server is in use and seems far.
  void awaitSounding();
  void noteWay(Duration round_trip);
  // For requests that will get no answer.
  void noteLost(size_t count);
  // What a client's counters say of the requests that were answered between two readings.
  void noteCounted(DelayKind kind, uint64_t count, Duration sum, Instant from, Instant to);

  // All of that, for a blocking `call` that moves about so many bytes. perform(body) runs it on another thread, where
  // it is timed, so that this one's lateness is not taken for the server's.
  template <typename Perform, typename Call>
  auto run(const Perform& perform, Call& call, uint64_t bytes = 0) {
    setKind(DelayKind::kCalls);
    awaitRoom(1);
    noteSent();
    Duration took{};
    const BlockingCalls::Hold slot([&, sent = now()](bool is_left) {
      is_left ? noteLost(1) : noteAnswered(sent, now(), took, kWeightOfACall + weightOfBytes(bytes) - 1);
    });
    return perform([&] {
      const absl::Cleanup time = [&, began = now()] { took = now() - began; };
      call();
    });
  }

 private:
  static constexpr size_t kMostOverdue = 32;

  size_t counted() const { return in_flight_ - std::min(overdue_, kMostOverdue); }
  Duration leadsTime(Instant time) const { return time.time_since_epoch() + share_->clock_us * 1us; }
  bool isSilent() const;
  void findOverdue(Instant time);
  void takeTurn(Instant time);
  void note(DelayKind kind, uint64_t count, double microseconds, Instant time);

  std::optional<WindowShare> share_;
  size_t in_flight_ = 0;
  size_t overdue_ = 0;  // of those; they seem to hang, and make way for others
  size_t limit_ = 0;    // until `turn_ends_`
  Instant turn_ends_;
  size_t waiting_ = 0;
  Instant used_at_;
  Instant held_at_;
  Instant heard_at_;      // the last answer, or the first request since none was out
  Duration call_time_{};  // smoothed
  // The last two looks for overdue requests, and how many of those that left between them are still out.
  Instant last_look_;
  Instant look_before_;
  size_t aging_ = 0;
  uint64_t unsounded_ = 0;  // answers since the last sounding
  Delays delays_;
  Budget queue_{1};
  Signal freed_;
};

}  // namespace sheaf
