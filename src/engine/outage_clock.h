#pragma once

// How long a run has waited for a part of its source. Tasks that wait keep moving to idle walkers, so no one process
// sees all of an outage. Each keeps a clock, and passes its news on: walkers to their job, jobs to the lead, and back.

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace sheaf {

// An instant as another process can be told it, and back. The beginning of time stands for never.
inline std::optional<uint64_t> agoMs(Instant time) {
  return time == Instant::min() ? std::nullopt : std::optional<uint64_t>((now() - time) / 1ms);
}
inline Instant fromAgoMs(std::optional<uint64_t> ago_ms) {
  return ago_ms ? now() - static_cast<int64_t>(*ago_ms) * 1ms : Instant::min();
}

struct OutageNews {
  uint64_t longest_ms = 0;
  std::optional<uint64_t> present_ms;  // if a call has been silent since the last news
  bool has_answer = false;             // since then too
  bool has_recovery = false;           // likewise
};

// What the lead tells each job, and that its walkers.
struct OutageOrder {
  uint64_t longest_ms = 0;
  bool others_may_reach = false;        // another machine has yet to find the source silent, so no wait counts here
  std::optional<uint64_t> patience_ms;  // in the place of that with which the run began
  bool has_many_witnesses = false;      // of the silence, among the machines

  bool operator==(const OutageOrder&) const = default;
};

class OutageClock {
 public:
  // A call has just been silent, in an outage that is at least so old.
  void note(Duration age = {}) {
    if (!isOngoing()) since_ = now();
    noted_at_ = now();
    since_ = std::min(since_, noted_at_ - age);
    if (!order_.others_may_reach) longest_ = std::max(longest_, noted_at_ - since_);
    is_news_ = true;
  }
  // What had failed or been silent in this process may work again, so it is worth another try.
  void noteAnswer() {
    answered_at_ = now();
    has_answer_ = true;
  }
  // It has worked, so earlier silences prove nothing about the next. The late answer to a call that was given up is no
  // recovery: a call that is always so slow would go round the machines for ever.
  void noteRecovery() {
    noteAnswer();
    recovered_at_ = now();
    has_recovery_ = true;
  }
  bool isOngoing() const { return noted_at_ >= now() - kLongestLull; }
  Duration longest() const { return longest_; }
  // Of the last outage, up to its last silent call; and how long ago that was.
  Duration present() const { return noted_at_ == Instant::min() ? Duration() : noted_at_ - since_; }
  std::optional<uint64_t> silentAgoMs() const { return agoMs(noted_at_); }
  std::optional<uint64_t> answeredAgoMs() const { return agoMs(answered_at_); }
  std::optional<uint64_t> recoveredAgoMs() const { return agoMs(recovered_at_); }

  // Toward the lead.
  OutageNews takeNews() {
    OutageNews news{.longest_ms = summary().longest_ms,
                    .has_answer = std::exchange(has_answer_, false),
                    .has_recovery = std::exchange(has_recovery_, false)};
    if (std::exchange(is_news_, false)) news.present_ms = (noted_at_ - since_) / 1ms;
    return news;
  }
  // Away from it. This prolongs no outage, or an echo would keep one going.
  OutageOrder summary() const {
    return {static_cast<uint64_t>(longest_ / 1ms), order_.others_may_reach, order_.patience_ms,
            order_.has_many_witnesses};
  }
  void obey(const OutageOrder& order) {
    order_ = order;
    hear({order.longest_ms});
  }
  void hear(const OutageNews& news) {
    longest_ = std::max<Duration>(longest_, news.longest_ms * 1ms);
    if (news.present_ms) note(*news.present_ms * 1ms);
    if (news.has_answer) noteAnswer();
    if (news.has_recovery) noteRecovery();
  }

 private:
  // Silent calls that lie further apart are of different outages.
  static constexpr Duration kLongestLull = 15s;

  Instant since_;
  Instant noted_at_ = Instant::min();
  Instant answered_at_ = Instant::min();
  Instant recovered_at_ = Instant::min();
  Duration longest_{};
  bool is_news_ = false;
  bool has_answer_ = false;
  bool has_recovery_ = false;
  OutageOrder order_;
};

}  // namespace sheaf
