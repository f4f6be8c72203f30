#include "backup/walk/evidence.h"

#include "backup/run/marks.h"
#include "backup/walk/plan.h"
#include "model/rights.h"

namespace sheaf {
namespace {

bool mayBeWrittenLate(const BackupState& state, const Attributes& attributes) {
  constexpr int64_t kClockSlackSeconds = 10;
  const Time since = std::max(state.walk_began, Time{state.catch_up_began.seconds - kClockSlackSeconds});
  return state.in("catch-up") && std::min(attributes.mtime, attributes.ctime) >= since;
}

// Where the log does not know every handle. On a server, the writer's clock may be behind ours by any amount.
bool mayBeWrittenUnlogged(const Walk& walk, const Attributes& attributes) {
  constexpr int64_t kWorstClockStepSeconds = 86400;
  const BackupState& state = walk.state;
  if (!state.in("catch-up") || (state.catch_up.knowsHandles() && !state.lacksALog())) return false;
  return !walk.source.info().is_local ||
         attributes.ctime.seconds >= state.catch_up_began.seconds - kWorstClockStepSeconds;
}

// If it may have become what it is after the run looked at the directories above it.
void noteIfFresh(const Walk& walk, ObjectId id, const Capture& capture, Step& step) {
  const BackupState& state = walk.state;
  const Attributes& now = capture.attributes;
  const Time began = state.closing.goes_on ? state.closing.tonight : state.walk_began;
  const SourceInfo& source = walk.source.info();
  const int64_t lag_seconds = source.clock_lag_ms / 1000 + 1;
  const bool may_be_younger = now.ctime.seconds + lag_seconds >= began.seconds;
  const bool is_sure = now.ctime >= began && now.ctime.seconds <= wallClock().seconds + lag_seconds;
  if (is_sure) markIn(step, kFreshTable, id, {LateMark::kDatedLate});
  if (now.type == FileType::kDirectory) return;
  const bool by_id = state.in("walk") && hasRescannedById(state, source, walk.filter);
  if (by_id) markIn(step, kFreshTable, id, {LateMark::kReadById});
  if (may_be_younger || state.in("catch-up") || by_id ||
      (!state.logged && !capture.settled && !source.trust.exactVersions()))
    markIn(step, kFreshTable, id, {LateMark::kFresh});
}

}  // namespace

bool hasRescannedById(const BackupState& state, const SourceInfo& source, const Filter& filter) {
  const bool walks = state.mode == BackupMode::kFull || state.mode == BackupMode::kRescan;
  return walks && state.base && !keepsPlace(state) && canRescanById(source, filter);
}

bool hasReadBeforeCuts(const BackupState& state) {
  return state.mode != BackupMode::kLog || state.catch_up.retakes > 0;
}

void noteEvidence(const Walk& walk, ObjectId id, const std::optional<Previous>& previous, const Capture& capture,
                  Step& step) {
  const Attributes& now = capture.attributes;
  if (now.type == FileType::kUnknown) return;
  const Attributes* last =
      previous && previous->id == id && !previous->record.old ? &previous->record.attributes : nullptr;
  // With a log, a directory holds nothing that has no record of its own.
  const bool counts = now.type == FileType::kRegular || (now.type == FileType::kDirectory && !walk.state.logged);
  const bool is_as_saved = previous && previous->id == id && previous->record.attributes == now &&
                           (now.type == FileType::kDirectory ? last != nullptr
                                                             : previous->record.data != ObjectRecord::kMissing &&
                                                                   previous->record.version == capture.version);
  if (counts && !is_as_saved && !walk.source.info().trust.frozen()) noteIfFresh(walk, id, capture, step);
  const bool catches_up = walk.state.in("catch-up");
  if (now.type == FileType::kDirectory) {
    if (walk.state.logged && (last == nullptr ? catches_up : !admitsNoMore(now, *last)))
      markIn(step, catches_up ? kLateHistory : kFreshTable, id, {LateMark::kWidened});
    return;
  }
  if (!catches_up) return;
  if (now.links > 1) markLate(step, id, {LateMark::kLinked});
  if (now.type != FileType::kRegular) return;
  if (mayBeWrittenLate(walk.state, now)) markLate(step, id, {LateMark::kDatedLate});
  if (mayBeWrittenUnlogged(walk, now)) markLate(step, id, {LateMark::kHeldOpen});
}

void noteUnread(const BackupState& state, ObjectId id, FileType type, bool is_gone, Step& step) {
  if (!state.logged) return;
  if (type == FileType::kDirectory && !is_gone) step.count(kUnsureWaysCounter);
  if (type == FileType::kRegular && state.in("catch-up") && hasReadBeforeCuts(state))
    markLate(step, id, {LateMark::kUnread});
}

}  // namespace sheaf
