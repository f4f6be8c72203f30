#include "upkeep/forget/by_damage.h"

#include "base/fiber.h"
#include "repository/contents.h"

namespace sheaf {

KnownDamage::KnownDamage(CheckRecord record, const std::vector<Listed>& listing) : record_(std::move(record)) {
  // Any snapshot may use a pack, from the one whose run has written it.
  std::set<std::string> runs;
  for (const PackId& pack : record_.untraced_packs) runs.insert(runOfPack(pack));
  for (const Listed& listed : listing) {
    if (runs.contains(listed.id)) record_.stretches.insert({listed.source, listed.sequence, UINT64_MAX});
    if (!runs.empty()) record_.sequences.emplace(listed.id, listed.sequence);
  }
  // A copy may never have had that one. Then the damage may begin anywhere up to where a reader has met it.
  const bool knows_all =
      std::ranges::all_of(runs, [&](const std::string& run) { return record_.sequences.contains(run); });
  for (const DamagedStretch& met : std::set(record_.stretches)) {
    if (met.first > 0) continue;
    record_.stretches.erase(met);
    for (const Listed& listed : listing) {
      if (!knows_all && !listed.forgotten() && met.has(listed.source, listed.sequence))
        record_.stretches.insert({listed.source, listed.sequence, UINT64_MAX});
    }
  }
}

bool KnownDamage::isChecked(const SnapshotInfo& info) const {
  return record_.checked.contains(info.source) && info.sequence <= record_.checked.at(info.source);
}

bool KnownDamage::isIn(const DamagedStretch& stretch, const SnapshotInfo& info) const {
  if (info.extract_of.empty() || info.source == stretch.source) return stretch.has(info.source, info.sequence);
  // An extract may have its snapshot's damage, until a check has told.
  if (isChecked(info) && stretch.last != UINT64_MAX) return false;
  const auto original = record_.sequences.find(info.extracted_from);
  return original != record_.sequences.end() && stretch.has(info.extract_of, original->second);
}

std::set<std::pair<size_t, size_t>> KnownDamage::damagedParts(const std::vector<SnapshotInfo>& series) const {
  std::set<std::pair<size_t, size_t>> parts;
  const auto mayHaveLeftIt = [&](const SnapshotInfo& info) {
    return !isChecked(info) && info.errors + info.pending + info.skipped + info.out_of_reach > 0;
  };
  for (const DamagedStretch& stretch : record_.stretches) {
    for (size_t first = 0, end = 0; first < series.size(); first = ++end) {
      while (end < series.size() && isIn(stretch, series[end])) ++end;
      if (end == first) continue;
      parts.emplace(first, end);
      // The next backups store those files again only if they can.
      size_t mended = end;
      while (mended < series.size() && mayHaveLeftIt(series[mended])) ++mended;
      parts.emplace(first, mended);
    }
  }
  return parts;
}

std::set<size_t> KnownDamage::neighbours(const std::vector<SnapshotInfo>& series, const std::set<size_t>& stays) const {
  std::set<size_t> found;
  const auto keepAround = [&](const std::pair<size_t, size_t>& part) {
    const auto [first, end] = part;
    if (stays.lower_bound(first) == stays.lower_bound(end) && found.lower_bound(first) == found.lower_bound(end))
      return false;
    if (first > 0) found.insert(first - 1);
    if (end < series.size()) found.insert(end);
    return true;
  };
  for (auto parts = damagedParts(series); std::erase_if(parts, keepAround) > 0;) yieldIfBusy();
  return found;
}

std::set<std::string> KnownDamage::lastBefore(const std::vector<SnapshotInfo>& extracts,
                                              const std::vector<SnapshotInfo>& snapshots) const {
  std::set<std::string> ids;
  for (const auto& [first, end] : damagedParts(extracts)) {
    const SnapshotInfo* last = nullptr;
    for (const SnapshotInfo& info : snapshots) {
      if (info.started < extracts[first].started && (first == 0 || info.started > extracts[first - 1].started))
        last = &info;
    }
    if (last != nullptr) ids.insert(last->id);
  }
  return ids;
}

}  // namespace sheaf
