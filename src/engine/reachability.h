#pragma once

#include <absl/cleanup/cleanup.h>

#include "base/fading_peak.h"
#include "base/retry.h"
#include "engine/host.h"
#include "engine/outage_clock.h"
#include "engine/timing.h"
#include "store/write_blocked.h"

namespace sheaf {

// Whether a job can reach the servers that it needs. The lead moves work away from one that cannot.
class Reachability {
 public:
  explicit Reachability(Host& host) : host_(host) {}

  // Lately, something was out of reach.
  bool impaired() const { return now() < failed_at_ + kImpairedFor; }
  Instant failedAt() const { return failed_at_; }
  // The store or the ledger is out of reach now, so nothing can be committed.
  bool stalled() const { return stalled_calls_ > 0; }
  // A call to a mount has not returned, and the mount has shown no sign of life since.
  bool hung() const { return now() < hung_until_; }
  // How long the ledger's slower answers have lately taken.
  FadingPeak& ledgerTime() { return ledger_time_; }
  OutageClock& outages() { return *outages_; }
  std::shared_ptr<OutageClock> sharedOutages() { return outages_; }

  void noteFailure(const std::string& message) {
    if (!impaired()) host_.notify({.kind = Notice::kWarning, .message = message + "; trying again"});
    failed_at_ = now();
  }

  // Of the oldest blocking call of the job or one of its walkers.
  void noteBlocked(Duration blocked) {
    if (blocked > kHangMemory) prolongHang();
    if (blocked < hang_patience_) return;
    hang_patience_ = 2 * blocked;
    noteHang(fmt::format("a mounted filesystem has not answered for {} s", blocked / 1s));
  }
  void noteHang(const std::string& message) {
    host_.notify({.kind = Notice::kWarning, .message = message + "; other machines take the work, if there are any"});
    hung_until_ = now() + least_hang_;
    least_hang_ = std::min(2 * least_hang_, kLongestLeastHang);
  }
  void prolongHang() {
    if (hung()) hung_until_ = std::max(hung_until_, now() + kHangMemory);
  }

  // The calls that would have heard a silent server answer have gone, with a shard or with the lead's role. Only new
  // work can find out now, so after a pause the outage counts as over.
  void noteLostProbe() {
    if (!outages_->isOngoing() || try_again_at_) return;
    try_again_at_ = now() + pause_without_probe_;
    pause_without_probe_ = std::min(2 * pause_without_probe_, kLongestPauseWithoutProbe);
  }
  void tryAgainIfDue() {
    if (!try_again_at_ || now() < *try_again_at_) return;
    try_again_at_.reset();
    outages_->noteAnswer();
  }

  // persist(), and stalled() from the first failure until the end.
  template <typename Call>
  auto insist(const Call& call) {
    bool failed = false;
    const absl::Cleanup recover = [&, exceptions = std::uncaught_exceptions()] {
      stalled_calls_ -= failed ? 1 : 0;
      if (failed && std::uncaught_exceptions() == exceptions) outages_->noteAnswer();
    };
    return persist(call, [&](const Error& error) {
      if (!failed) ++stalled_calls_;
      failed = true;
      noteFailure(error.what());
    });
  }

  // insist(), for a write that no checkpoint refers to yet. If the store keeps its key blocked, it throws
  // Error(kNotFound) as for an upload that the store has dropped, and the work is done again under new keys.
  template <typename Call>
  void write(const Call& call) {
    insist([&] {
      try {
        call();
      } catch (const WriteBlocked& blocked) {
        noteFailure(blocked.what());
        throw Error(Fault::kNotFound, blocked.what());
      }
    });
  }

 private:
  Host& host_;
  Instant failed_at_ = Instant::min();
  Instant hung_until_;
  Duration least_hang_ = kFirstLeastHang;
  Duration hang_patience_ = kHungCall;
  std::optional<Instant> try_again_at_;
  Duration pause_without_probe_ = kFirstPauseWithoutProbe;
  size_t stalled_calls_ = 0;
  FadingPeak ledger_time_{kCommitHalfLife};
  std::shared_ptr<OutageClock> outages_ = std::make_shared<OutageClock>();
};

}  // namespace sheaf
