#include "engine/deadline.h"

#include "base/retry.h"
#include "engine/records.h"
#include "engine/run_clock.h"

namespace sheaf {
namespace {

// Closing begins a tenth of the window before its end, within these bounds.
constexpr Duration kLeastWindDownTime = 2500ms;
constexpr Duration kMostWindDownTime = 20min;
// Or sooner, if there is much to merge and audit. That takes less than half as long as the walk did.
constexpr Duration kWindDownTimeOfAFile = 2us;
// Or if much work is known and not done. Each such file gets a new record and a note, which are merged and audited.
// That takes a walker up to 50 us, and must fit the part of the time that follows the names.
constexpr Duration kWindDownTimeOfAPendingFile = 75us;

// Nobody knows all that a night has left to do. So whatever is expected, it pushes harder once these parts of its
// window have passed. The first two steps cost users little, and win back nearly all of the speed.
constexpr std::array kLatestSteps{std::pair(0.2, Pace::kBrisk), std::pair(0.35, Pace::kHard),
                                  std::pair(0.8, Pace::kGreedy)};
// A run is late if it is expected to need more than this part of the time that it has left.
constexpr double kSafeShare = 0.75;
constexpr int kTrialsInWindow = 20;

Deadline openDeadline(Workspace& workspace, const std::string& key, const Ledger::Value& value) {
  Deadline deadline;
  tolerate(Fault::kDamaged, [&] { deadline = openRecord<Deadline>(workspace, key, value).record; });
  return deadline;
}

}  // namespace

WindDown Deadline::windDown(Time time, uint64_t files, uint64_t outstanding) const {
  if (closes_at_once) return WindDown::kAtOnce;
  if (!window || !window->winds_down) return WindDown::kNone;
  const Duration whole = between(window->begin, window->end);
  const Duration left = between(time, window->end);
  const Duration least = std::clamp(whole / 10, std::min(kLeastWindDownTime, whole / 2), kMostWindDownTime);
  const Duration merging = kWindDownTimeOfAFile * static_cast<int64_t>(files);
  const Duration listing = kWindDownTimeOfAPendingFile * static_cast<int64_t>(outstanding);
  const Duration closing = std::max(least, std::min(std::min(merging, whole / 3) + listing, whole * 2 / 3));
  // Names get the first part of that time, and merging and sealing the rest.
  if (left <= closing - closing / 3) return WindDown::kAtOnce;
  return left <= closing ? WindDown::kBegun : WindDown::kNone;
}

Pace Deadline::paceAt(Time time) const {
  if (closes_at_once) return Pace::kGreedy;
  if (!window) return Pace::kUsual;
  Pace pace = haste;
  for (const auto& [share, due] : kLatestSteps) {
    if (between(window->begin, time) >= share * between(window->begin, window->end)) pace = std::max(pace, due);
  }
  return pace;
}

Duration Deadline::hurryIfLate(Time time, Duration left) {
  const Pace pace = paceAt(time);
  if (!window || pace == Pace::kGreedy) return {};
  // The last step is hard on users, and gains little. So it is only for a run that would not end at all.
  if (left <= (pace == Pace::kHard ? 0.9 : kSafeShare) * between(time, window->end)) return {};
  haste = static_cast<Pace>(static_cast<uint8_t>(pace) + 1);
  return between(window->begin, window->end) / kTrialsInWindow;
}

Duration Deadline::idleTime(Time time, Time own) const {
  return window && own > time && own < window->end ? between(time, own) : Duration();
}

bool Deadline::seemsOver(Time time, Time own) const {
  return window && window->winds_down && own >= window->end && windDown(time, 0) != WindDown::kAtOnce;
}

void Deadline::hasten(Duration span) {
  if (!window) return;
  window->begin.seconds -= span / 1s;
  window->end.seconds -= span / 1s;
}

Deadline readDeadline(Workspace& workspace, const std::string& run) {
  return openDeadline(workspace, deadlineKey(run), workspace.ledger.get(deadlineKey(run)));
}

void changeDeadline(Workspace& workspace, const std::string& run, const std::function<void(Deadline&)>& change) {
  const std::string key = deadlineKey(run);
  while (true) {
    const Ledger::Value value = workspace.ledger.get(key);
    const Deadline before = openDeadline(workspace, key, value);
    Deadline after = before;
    change(after);
    if (after == before || prepareSwap(workspace, key, value.version, after)()) return;
  }
}

}  // namespace sheaf
