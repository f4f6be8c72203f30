#include "cli/outwait.h"

#include "base/location.h"
#include "base/retry.h"
#include "cli/output/output.h"
#include "cli/used_places.h"
#include "runner/backup_night.h"
#include "runner/options.h"
#include "runner/stopping.h"
#include "store/overloaded.h"

namespace sheaf {
namespace {

constexpr Duration kPatienceWithoutDeadline = 1h;
constexpr Duration kPause = 1s;
constexpr Duration kWarningInterval = 1min;

// A mistyped path is missing, and not away.
bool isKnown(const std::string& location) {
  return location.empty() || parseLocation(location).isPath() || isUsedPlace(location);
}

bool isWorthWaiting(const Session& session, const Error& error) {
  if (error.fault() != Fault::kUnavailable || session.stop_requested) return false;
  if (dynamic_cast<const WrongRoot*>(&error) != nullptr || dynamic_cast<const UnknownSource*>(&error) != nullptr)
    return false;
  if (session.unlocked().access) return isKnown(session.ledger);
  return isKnown(session.location) || dynamic_cast<const Overloaded*>(&error) != nullptr;
}

}  // namespace

Duration patienceAtStart(const std::string& stop_at) {
  return stop_at.empty() ? kPatienceWithoutDeadline : timeUntil(stop_at);
}

std::function<void(const std::function<void()>&)>& aroundWaits() {
  static std::function<void(const std::function<void()>&)> around;
  return around;
}

void outwaitServers(Session& session, Duration patience, const std::function<void()>& start,
                    const std::function<bool()>& may_repeat) {
  const Instant end = now() + patience;
  Instant next_warning;
  std::string failure;
  const auto note = [&](const Error& error) {
    if (!isWorthWaiting(session, error) || !may_repeat()) throw;
    failure = error.what();
    const Duration left = end - now();
    if (now() < next_warning || left < kPause) return;
    next_warning = now() + kWarningInterval;
    warn(fmt::format("{}; trying again for up to {}", failure, formatDuration(left)));
  };
  while (true) {
    try {
      return start();
    } catch (const Error& error) {
      note(error);
    }
    const auto await_store = [&] {
      sleepFor(kPause);
      persist([&] { session.access(); }, note);
    };
    const auto wait = [&] { aroundWaits() ? aroundWaits()(await_store) : await_store(); };
    bool is_back = false;
    const auto stopped = unlessStopped(session, "", 0s, [&] { is_back = now() < end && within(end - now(), wait); });
    if (!is_back) fail(Fault::kUnavailable, "{}: {}", stopped.value_or("waited in vain"), failure);
  }
}

}  // namespace sheaf
