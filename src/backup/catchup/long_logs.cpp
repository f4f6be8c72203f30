#include "backup/catchup/long_logs.h"

#include <algorithm>

#include "backup/catchup/logs.h"
#include "engine/deadline.h"
#include "engine/run_clock.h"

namespace sheaf {
namespace {

// Each batch costs a few seeks, and a kill loses the last.
constexpr Duration kShortestBatch = 1s;
constexpr Duration kLongestBatch = 30s;
// Saving what the records name is left a third as long as copying them has taken.
constexpr int kCopyingPerSaving = 3;

class Copier {
 public:
  explicit Copier(Planner& run) : run_(run) {}

  void copy() {
    std::optional<Cut> copied = copies_.load().end;
    std::vector<uint64_t> unread = logs_.unreadAfter(*copied);
    // A round ends where the logs did at its start. Once they grow faster than they are read, the tasks take the rest.
    for (uint64_t before = UINT64_MAX; isLong(std::ranges::max(unread)) && std::ranges::max(unread) < before;) {
      before = std::ranges::max(unread);
      const std::optional<Cut> goal = logs_.cut(*copied);
      if (!goal) return;
      do {
        copied = copyBatch(*copied, *goal);
      } while (copied && copied != goal && !isLate());
      // The catch-up will find that gap.
      if (!copied) return;
      unread = logs_.unreadAfter(*copied);
      if (isLate()) return leaveBehind(unread);
    }
  }

 private:
  bool isLong(uint64_t unread) const { return unread > state_.traits.most_unread; }

  bool isLate() const {
    const Time saved = later(run_.context.services.clock(), (now() - began_) / kCopyingPerSaving);
    return deadline_.windDown(saved, counter(run_.stage.counters, "files")) != WindDown::kNone;
  }

  std::optional<Cut> copyBatch(const Cut& from, const Cut& goal) {
    Repository& repository = run_.context.repository;
    Workspace workspace{repository.store(), repository.ledger(), repository.sealer()};
    deadline_ = readDeadline(workspace, run_.context.services.run);
    const Instant end = now() + std::clamp<Duration>((now() - began_) / 2, kShortestBatch, kLongestBatch);
    return copies_.advance(from, goal, run_.state.result.sequence, state_.last_seen,
                           [&] { return now() >= end || isLate(); });
  }

  void leaveBehind(const std::vector<uint64_t>& unread) {
    state_.last_seen.resize(unread.size());
    for (uint32_t log = 0; log < unread.size(); ++log) {
      if (isLong(unread[log])) state_.behind.insert(log);
    }
  }

  Planner& run_;
  CatchUpState& state_ = run_.state.catch_up;
  Logs logs_ = Logs::noting(run_.context, state_);
  LogCopies copies_{run_.context, logs_, state_.epoch, state_.opened};
  const Instant began_ = now();
  Deadline deadline_;
};

}  // namespace

bool mayHaveLongLogs(Planner& run) { return run.state.catch_up.mayBeLong(); }

void copyLongLogs(Planner& run) { Copier(run).copy(); }

}  // namespace sheaf
