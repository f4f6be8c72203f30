#include "upkeep/forget/by_project.h"

#include <algorithm>
#include <ranges>

#include "base/retry.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;
using Rows = std::map<Bytes, ProjectRow>;

// Small projects lose half of their files every day.
constexpr uint64_t kLeastFallenFiles = 1000;

// None if they cannot be read. A snapshot whose manifest is damaged stays for that reason.
Rows rowsOf(Repository& repository, const SnapshotInfo& info) {
  Rows rows;
  const auto read = [&] {
    for (auto& [path, row] : readProjects(repository, info)) rows.emplace(std::move(path), std::move(row));
  };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  return rows;
}

Time allSavedSince(Repository& repository, const SnapshotInfo& info) {
  std::optional<Time> oldest;
  for (const auto& [path, row] : rowsOf(repository, info)) {
    const Time saved = row.saved.value_or(Time{});
    if (!row.gone) oldest = std::min(oldest.value_or(saved), saved);
  }
  return oldest.value_or(Time{});
}

// One that has no row lies in the rest, or has not been come to yet.
bool hasSaved(const Rows& rows, const Bytes& path) {
  const auto row = rows.contains(path) ? rows.find(path) : rows.find("");
  return row != rows.end() && row->second.saved && !row->second.lacks_history;
}

}  // namespace

Settled twoRoundsAgo(Repository& repository, const std::vector<SnapshotInfo>& snapshots) {
  const Time last_round = allSavedSince(repository, snapshots.back());
  for (const SnapshotInfo& info : snapshots | std::views::reverse) {
    if (info.finished < last_round) return {allSavedSince(repository, info), info.sequence};
  }
  return {};
}

void keepLastSavedOfEachProject(Repository& repository, std::vector<Decision>& decisions) {
  const Rows newest = rowsOf(repository, decisions.back().info);
  std::set<Bytes> unsaved;
  for (const auto& [path, row] : newest) {
    if (!hasSaved(newest, path)) unsaved.insert(path);
  }
  std::set<Bytes> known;
  for (size_t i = decisions.size() - 1; i-- > 0 && !unsaved.empty();) {
    const Rows rows = rowsOf(repository, decisions[i].info);
    // While the rest is unsaved, it may hold projects that no night has come to.
    for (const auto& [path, row] : rows) {
      if (unsaved.contains("") && !newest.contains(path) && known.insert(path).second) unsaved.insert(path);
    }
    // A project that is newer than a snapshot is in none before it either.
    const bool has_some = std::ranges::any_of(
        unsaved, [&](const Bytes& path) { return hasSaved(rows, path) && (rows.contains(path) || rows.size() == 1); });
    if (has_some && decisions[i].reasons.empty()) decisions[i].reasons = {"last to have a project saved"};
    std::erase_if(unsaved, [&](const Bytes& path) { return hasSaved(rows, path); });
  }
}

void warnOfFallenProjects(Repository& repository, const std::vector<Decision>& decisions, ForgetReport& report) {
  const auto goes =
      std::ranges::find_if(decisions | std::views::reverse, [](const Decision& each) { return each.reasons.empty(); });
  if (goes == decisions.rend()) return;
  std::map<ObjectId, uint64_t> files;
  // Under a new id it still has its path.
  const Rows newest = rowsOf(repository, decisions.back().info);
  for (const auto& [path, row] : newest) files[row.id] = row.files;
  std::vector<Bytes> fallen;
  for (const auto& [path, row] : rowsOf(repository, goes->info)) {
    const uint64_t now = std::max(files[row.id], newest.contains(path) ? newest.at(path).files : 0);
    if (!path.empty() && row.files >= kLeastFallenFiles && row.files > 2 * now) fallen.push_back(path);
  }
  if (fallen.empty()) return;
  report.warnings.push_back(
      fmt::format("the project {:?}{} had over twice as many files in snapshot {} as now. If that is a mishap, hold a "
                  "snapshot that "
                  "still has them",
                  fallen[0], fallen.size() > 1 ? fmt::format(" and {} more", fallen.size() - 1) : "", goes->info.id));
}

}  // namespace sheaf
