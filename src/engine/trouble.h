#pragma once

#include "base/fading_peak.h"
#include "base/retry.h"
#include "engine/host.h"
#include "engine/timing.h"

namespace sheaf {

// Whether a job can reach the servers that it needs. The lead moves work away from one that cannot.
class Trouble {
 public:
  explicit Trouble(Host& host) : host_(host) {}

  // Lately, something was out of reach.
  bool recent() const { return now() < until_; }
  // The store or the ledger is out of reach now, so nothing can be committed.
  bool stalled() const { return stalls_ > 0; }
  // How long the ledger's slower answers have lately taken.
  FadingPeak& ledgerTime() { return ledger_time_; }

  void note(const std::string& message) {
    if (!recent()) host_.notify({.kind = Notice::kWarning, .message = message + "; trying again"});
    until_ = now() + kTroubleMemory;
  }

  // persist(), and stalled() from the first failure until the end.
  template <typename Call>
  auto insist(const Call& call) {
    std::unique_ptr<size_t, void (*)(size_t*)> stall(nullptr, [](size_t* stalls) { --*stalls; });
    return persist(call, [&](const Error& error) {
      if (!stall) stall.reset(&++stalls_);
      note(error.what());
    });
  }

 private:
  Host& host_;
  Instant until_;
  size_t stalls_ = 0;
  FadingPeak ledger_time_{kCommitHalfLife};
};

}  // namespace sheaf
