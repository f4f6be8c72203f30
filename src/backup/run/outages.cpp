#include "backup/run/outages.h"

#include "base/blocking.h"
#include "base/retry.h"

namespace sheaf {
namespace {

// A system call hangs if it takes this long, and so many times as long as the slowest that was lately answered. One
// whose thread only waits for a core gets some seconds.
constexpr Duration kLeastHang = 1s;
constexpr Duration kLeastHangAmongOthers = 250ms;
constexpr Duration kLeastHangAtLeisure = 2s;
constexpr Duration kHangBeforeOthersTry = 10s;
constexpr int kHangFactor = 4;
constexpr Duration kProbeLife = 250ms;
constexpr Duration kWaryFor = 10s;
constexpr size_t kMostLeftBehind = 512;

template <typename Value>
std::shared_ptr<const void> pointToCopy(const Value*& value) {
  auto copy = value != nullptr ? std::make_shared<const Value>(*value) : nullptr;
  value = copy.get();
  return copy;
}

}  // namespace

struct Outages::Apart {
  std::shared_ptr<BlockingCalls> blocking = std::make_shared<BlockingCalls>();
  Instant began = now();
  std::optional<Instant> ended;
  bool was_silent = false;
  bool is_left = false;
  std::exception_ptr failure;
  Signal done;
};

Outages::KeptRequest Outages::keep(const CaptureRequest& request) {
  KeptRequest kept{request};
  kept.directory = pointToCopy(kept.known_directory);
  kept.mounts = pointToCopy(kept.known_mounts);
  return kept;
}

bool Outages::isClogged() const { return std::max(left_behind_, callsLeftBehind()) >= kMostLeftBehind; }

std::shared_ptr<Outages::Apart> Outages::start(std::function<void()> body) {
  auto call = std::make_shared<Apart>();
  calls_.spawn([this, call, body = std::move(body)] {
    try {
      BlockingCalls::watch(call->blocking);
      body();
      if (call->was_silent) call->is_left ? clock_->noteAnswer() : clock_->noteRecovery();
    } catch (const std::exception&) {
      call->failure = std::current_exception();
    }
    call->ended = now();
    call->done.notifyAll();
    left_behind_ -= call->is_left ? 1 : 0;
  });
  return call;
}

void Outages::setPatience(Duration patience, std::shared_ptr<OutageClock> clock) {
  first_patience_ = patience;
  clock_ = std::move(clock);
  // A source's own retries come before the patience begins, and again in each process.
  source_.limitRetries([clock = clock_, patience] {
    const Duration whole = patienceOf(*clock, patience);
    return clock->longest() >= whole ? kLeastHang : whole;
  });
}

Duration Outages::patienceOf(const OutageClock& clock, Duration first) {
  const std::optional<uint64_t> ordered_ms = clock.summary().patience_ms;
  const Duration patience = ordered_ms ? static_cast<int64_t>(*ordered_ms) * 1ms : first;
  return patience > 0s ? patience : kPatienceWithoutDeadline;
}

Duration Outages::leastHang(Wait wait) const {
  if (wait != Wait::kBriefly && !hasLostPatience())
    return clock_->summary().others_may_reach ? std::min(patience(), kHangBeforeOthersTry) : patience();
  if (wait != Wait::kBriefly && !hasDeadline()) return kLeastHangAtLeisure;
  return lost_patience_ || hasLostPatience() ? kLeastHangAmongOthers : kLeastHang;
}

void Outages::noteAnswers() {
  if (const Duration slowest = takeSlowestAnswer(); slowest > 0s) answer_time_.note(slowest);
}

bool Outages::runApart(Wait wait, std::function<void()> body) {
  const std::shared_ptr<Apart> call = start(std::move(body));
  const auto hangs = [&](Duration least) {
    const auto is_silent = [&] {
      return call->blocking->present() > std::max(least, kHangFactor * answer_time_.value());
    };
    if (!is_silent() || !restAnswers()) return false;
    // If the whole source has stalled, the root may only be the first to answer again.
    noteAnswers();
    return is_silent() && now() > stalled_at_ + kLeastHangAmongOthers;
  };
  while (!call->done.awaitFor(kLeastHangAmongOthers / 2, [&] { return call->ended.has_value(); })) {
    noteAnswers();
    // A soft mount ends each call before the patience does, and a walker is replaced long before an hour is over.
    const bool is_among_first = hasDeadline() && !clock_->summary().has_many_witnesses;
    if (!expects_recalls_ && hangs(is_among_first ? kHangBeforeOthersTry : kLeastHangAtLeisure)) {
      clock_->note(call->blocking->present());
      call->was_silent = true;
    }
    const Duration least = leastHang(wait);
    if (!hangs(least)) continue;
    call->blocking->leaveBehind();
    call->was_silent = call->is_left = true;
    ++left_behind_;
    if (wait == Wait::kBriefly || hasLostPatience()) return false;
    clock_->note(least);
    if (hasLostPatience()) return false;
    fail(Fault::kUnavailable, "a call to the source has got no answer for {} s", least / 1s);
  }
  if (call->failure) std::rethrow_exception(call->failure);
  noteAnswers();
  return true;
}

void Outages::probeUntilAnswered(std::function<void()> body) {
  if (server_probe_.size() > 0) return;
  server_probe_.spawn([this, body = std::move(body)] {
    const auto blocking = std::make_shared<BlockingCalls>();
    blocking->leaveBehind();
    BlockingCalls::watch(blocking);
    persist(body, [this, began = now()](const Error&) {
      if (hasDeadline() && !hasLostPatience() && restAnswers(now() - began)) clock_->note();
    });
    clock_->noteRecovery();
  });
}

// Callers share a probe. While one hangs, no other is made.
bool Outages::restAnswers(Duration slowness) {
  if (!probe_ || (probe_->ended && now() - *probe_->ended > kProbeLife)) {
    probe_ = start([this] {
      if (source_.answersInPart()) return;
      Capture capture;
      if (!source_.capture(source_.info().root, FileType::kDirectory, {.status_only = true}, capture).ok())
        fail(Fault::kUnavailable, "the source's root does not answer");
    });
  }
  const std::shared_ptr<Apart> probe = probe_;
  const Duration limit = std::clamp(kHangFactor * slowness, kLeastHang, kHangBeforeOthersTry);
  if (!probe->done.awaitFor(limit, [&] { return probe->ended.has_value(); })) return false;
  if (*probe->ended - probe->began > kLeastHang) stalled_at_ = *probe->ended;
  return !probe->failure;
}

bool Outages::givesUp(Wait wait) {
  wary_until_ = now() + kWaryFor;
  if (wait == Wait::kBriefly) return true;
  if (!hasLostPatience()) clock_->note();
  return hasLostPatience();
}

}  // namespace sheaf
