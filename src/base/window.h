#pragma once

// A run has one window for each server: how many of its requests may be there at once. The lead sets it by the delays
// that walkers report (engine/window_control.h). This is the end that holds one process to its share.

#include <absl/cleanup/cleanup.h>

#include "base/blocking.h"
#include "base/fiber.h"

namespace sheaf {

// What some walkers have seen of one server since they last said so. Times are in microseconds.
struct Delays {
  uint64_t epoch = 0;  // of the share under which they were seen
  uint64_t count = 0;
  uint64_t sum = 0;
  uint64_t sum_of_squares = 0;
  uint64_t network = 0;    // the least round trip of a request that costs the server nothing; 0 if unknown
  uint32_t walkers = 0;    // that use the server now
  bool held_back = false;  // one had to wait for its window

  // Leaves `walkers` alone. Delays of different epochs don't mix: those of `more` replace the others.
  void add(const Delays& more);
};

// One walker's part of a window.
struct WindowShare {
  static constexpr double kUnit = 1e6;

  uint64_t epoch = 0;
  uint64_t requests = kUnit;  // times kUnit. A fraction is the chance of having one more for a turn.
  uint64_t piece = 1;         // that "one more" is so many requests, which then travel in one packet
  uint64_t turn_us = 8000;
  bool holds = true;  // if not, delays are only measured
  bool operator==(const WindowShare&) const = default;
};

class Window {
 public:
  // It holds nobody back unless it has a share.
  void setShare(const std::optional<WindowShare>& share);
  bool limited() const { return share_.has_value(); }
  void noteNetwork(Duration round_trip);
  Delays takeDelays();

  // Waits until at least one of `wanted` requests may leave, and returns how many.
  size_t awaitRoom(size_t wanted);
  bool hasRoom(size_t wanted) const { return !holds() || in_flight_ + wanted <= limit_; }
  bool holds() const { return share_ && share_->holds; }
  // Whether this one keeps requests waiting, while that one has been used and takes several times as many.
  bool lagsBehind(const Window& other) const;
  void noteSent() { ++in_flight_; }
  void noteAnswered(Duration delay);
  // For requests that will get no answer.
  void noteLost(size_t count);

  // All of that, for a call that waits.
  template <typename Call>
  auto run(const Call& call) {
    awaitRoom(1);
    noteSent();
    const BlockingCalls::Hold slot(
        [this, sent = now()](bool is_left) { is_left ? noteLost(1) : noteAnswered(now() - sent); });
    return call();
  }

 private:
  void drawTurn();

  std::optional<WindowShare> share_;
  size_t in_flight_ = 0;
  size_t limit_ = 0;  // in this turn
  Instant turn_ends_;
  bool next_turn_won_ = false;
  Instant used_at_;
  Instant held_at_;
  Instant counted_from_;  // when the lead will know that this process uses the server
  Delays delays_;
  Signal freed_;
};

// How often delays are reported, in a run of few jobs.
constexpr Duration kWindowTick = 25ms;

}  // namespace sheaf
