#pragma once

// The two ends of SharedReads in another process. Whoever owns the connection carries their messages.

#include <deque>
#include <map>

#include "base/budget.h"
#include "engine/cache/read_messages.h"

namespace sheaf {

class ReadAsker final : public SharedReads {
 public:
  std::optional<Bytes> read(const SegmentRead& read) override;

  // Waits for some, for ever or for that long.
  std::vector<AskedRead> takeQuestions(std::optional<Duration> patience = std::nullopt);
  void hear(std::vector<ReadAnswer> answers);
  // All that wait get nothing.
  void giveUp();

 private:
  struct Waiter {
    std::optional<ReadAnswer> answer;
    Signal answered;
  };

  uint64_t next_number_ = 0;
  std::deque<AskedRead> unsent_;
  std::map<uint64_t, Waiter*> waiters_;
  Signal asked_;
};

class ReadAnswerer {
 public:
  // A read that is not valid gets nothing, at once. Without `source`, all do.
  explicit ReadAnswerer(SharedReads* source) : source_(source) {}

  // It does not wait.
  void hear(std::vector<AskedRead> questions);
  // Waits for some, for ever or for that long. They fit into a message of a Link.
  std::vector<ReadAnswer> takeAnswers(std::optional<Duration> patience = std::nullopt);

 private:
  static constexpr size_t kBytesAtOnce = 16 * kMiB;

  SharedReads* source_;
  Budget bytes_{kBytesAtOnce};
  std::deque<std::pair<ReadAnswer, Budget::Lease>> unsent_;
  Signal answered_;
  Group reads_;
};

}  // namespace sheaf
