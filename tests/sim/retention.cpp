#include "sim/retention.h"

#include <algorithm>
#include <span>

#include "base/error.h"

namespace sheaf::sim {
namespace {

enum class Fate : uint8_t { kGoes, kEither, kStays };

bool isComplete(const SnapshotInfo& info) { return info.verdict == Verdict::kComplete; }

// Errors do not keep a snapshot from counting.
bool counts(const SnapshotInfo& info) { return info.verdict != Verdict::kIncomplete; }

// All that are partial have errors.
Fate fateOf(std::span<const SnapshotInfo> all, size_t place, const Forgetting& forgetting) {
  const uint64_t kept = forgetting.kept;
  const SnapshotInfo& info = all[place];
  const std::span later = all.subspan(place + 1);
  const uint64_t later_counted = std::ranges::count_if(later, counts);
  if (later.empty() || (counts(info) && later_counted < kept)) return Fate::kStays;
  if (isComplete(info) && std::ranges::none_of(later, isComplete)) return Fate::kStays;
  if (forgetting.doubts.contains({all.back().id, info.id})) return Fate::kStays;
  // A short night that may have dropped something stays with its predecessor, until one follows that counts.
  const bool may_lack = !counts(info) && place > 0 && !info.supersedes;
  if (later_counted == 0 && (may_lack || !later.front().supersedes)) return Fate::kStays;
  const auto by_time = [](const SnapshotInfo& each) { return each.time(); };
  // The rule goes by the times too, and a machine's clock may have fallen back.
  if (later_counted == 0 && later.size() < kept)
    return std::ranges::is_sorted(all, {}, by_time) ? Fate::kStays : Fate::kEither;
  const bool outdates = std::ranges::any_of(later, [&](const auto& other) { return other.time() < info.time(); });
  return outdates && (counts(info) || later_counted == 0) ? Fate::kEither : Fate::kGoes;
}

}  // namespace

void checkForgetting(const Forgetting& forgetting, const std::set<uint64_t>& left) {
  const std::span all = forgetting.before;
  for (size_t place = 0; place < all.size(); ++place) {
    const SnapshotInfo& info = all[place];
    std::set<Fate> fates{fateOf(all, place, forgetting)};
    if (forgetting.raced && place + 1 < all.size()) fates.insert(fateOf(all.first(all.size() - 1), place, forgetting));
    const bool is_left = left.contains(info.sequence);
    if (!is_left && (fates == std::set{Fate::kStays} || forgetting.held.contains(info.sequence)))
      fail(Fault::kFailed, "snapshot {} has been forgotten, and had to stay", info.sequence);
    if (is_left && fates == std::set{Fate::kGoes} && !forgetting.once_held.contains(info.sequence))
      fail(Fault::kFailed, "snapshot {} has stayed, and nothing keeps it", info.sequence);
  }
}

}  // namespace sheaf::sim
