#include "sim/retention.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/error.h"
#include "browse/projects.h"

namespace sheaf::sim {
namespace {

enum class Fate : uint8_t { kGoes, kEither, kStays };

using Snapshots = std::span<const SnapshotInfo>;

Time roundOf(const SnapshotInfo& info, const Forgetting& forgetting) {
  const SavedTimes& saved = forgetting.saved.at(info.sequence);
  return saved.empty() ? Time{} : std::ranges::min(saved | std::views::values).value_or(Time{});
}

// A short night may have dropped something, until a proved look, two unproved ones, or two rounds have followed.
bool mayLack(Snapshots all, size_t place, const Forgetting& forgetting) {
  if (place == 0 || place >= all.size() || all[place].supersedes) return false;
  int looks = 0;
  std::optional<Time> second_round;
  for (const SnapshotInfo& info : all.subspan(place)) {
    if (info.verdict != Verdict::kIncomplete) looks += info.unproved == 0 ? 2 : 1;
    if (info.finished < roundOf(all.back(), forgetting)) second_round = roundOf(info, forgetting);
  }
  return looks < 2 && second_round <= all[place].finished;
}

// For the sake of a project that the newest has not saved.
Fate fateByProjects(Snapshots all, size_t place, const Forgetting& forgetting) {
  const auto time_in = [&](const SnapshotInfo& info, const Bytes& path) {
    const SavedTimes& saved = forgetting.saved.at(info.sequence);
    return saved.contains(path) ? saved.at(path) : saved.at("");
  };
  const SavedTimes& newest = forgetting.saved.at(all.back().sequence);
  Fate fate = Fate::kGoes;
  for (const auto& [path, saved] : forgetting.saved.at(all[place].sequence)) {
    if (!saved || time_in(all.back(), path)) continue;
    const auto has = [&](const SnapshotInfo& info) { return time_in(info, path).has_value(); };
    if (newest.contains(path) && std::ranges::none_of(all.subspan(place + 1), has)) return Fate::kStays;
    // It may be gone, or lie in the rest.
    if (!newest.contains(path)) fate = Fate::kEither;
  }
  // One row stands for all projects.
  const SavedTimes& own = forgetting.saved.at(all[place].sequence);
  const bool lacks_some = std::ranges::any_of(newest, [](const auto& each) { return !each.second; });
  const bool lacks_one =
      (lacks_some && newest.size() > 1) || forgetting.with_unsaved_gone.contains(all.back().sequence);
  return own.size() == 1 && own.at("") && lacks_one ? Fate::kEither : fate;
}

Fate fateOf(Snapshots all, size_t place, const Forgetting& forgetting) {
  const SnapshotInfo& info = all[place];
  const Snapshots later = all.subspan(place + 1);
  if (later.size() < forgetting.kept || forgetting.doubts.contains({all.back().id, info.id})) return Fate::kStays;
  if (mayLack(all, place, forgetting) || mayLack(all, place + 1, forgetting)) return Fate::kStays;
  // The rule goes by the times too, and a machine's clock may have fallen back.
  const auto is_older = [&](const SnapshotInfo& other) { return other.nightTime() < info.nightTime(); };
  return std::max(fateByProjects(all, place, forgetting),
                  std::ranges::any_of(later, is_older) ? Fate::kEither : Fate::kGoes);
}

}  // namespace

SavedTimes savedTimes(Repository& repository, const SnapshotInfo& info) {
  SavedTimes times;
  for (const auto& [path, row] : readProjects(repository, info)) {
    if (!row.gone) times[path] = row.lacks_history ? std::nullopt : row.saved;
  }
  return times;
}

bool hasUnsavedGoneProject(Repository& repository, const SnapshotInfo& info) {
  return std::ranges::any_of(readProjects(repository, info), [](const auto& project) {
    const auto& [path, row] = project;
    return row.gone && (!row.saved || row.lacks_history);
  });
}

void checkForgetting(const Forgetting& forgetting, const std::set<uint64_t>& left) {
  const std::span all = forgetting.before;
  for (size_t place = 0; place < all.size(); ++place) {
    const SnapshotInfo& info = all[place];
    std::set<Fate> fates{fateOf(all, place, forgetting)};
    for (size_t unseen = 1; unseen <= forgetting.raced && place + unseen < all.size(); ++unseen)
      fates.insert(fateOf(all.first(all.size() - unseen), place, forgetting));
    const bool is_left = left.contains(info.sequence);
    if (!is_left && (fates == std::set{Fate::kStays} || forgetting.held.contains(info.sequence)))
      fail(Fault::kFailed, "snapshot {} has been forgotten, and had to stay", info.sequence);
    if (is_left && fates == std::set{Fate::kGoes} && !forgetting.once_held.contains(info.sequence))
      fail(Fault::kFailed, "snapshot {} has stayed, and nothing keeps it", info.sequence);
  }
}

}  // namespace sheaf::sim
