#include "cli/last_seen.h"

#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "cli/output/output.h"

namespace sheaf {

std::optional<LastSeen> lastToHave(Repository& repository, const std::vector<SnapshotInfo>& snapshots,
                                   const SourceRoots& roots) {
  constexpr size_t kAtOnce = 32;
  SegmentCache cache(repository.store(), repository.sealer());
  std::optional<LastSeen> last;
  parallelFor(snapshots.size(), kAtOnce, [&](size_t age) {
    const SnapshotInfo& info = snapshots[snapshots.size() - 1 - age];
    const auto isOutdone = [&] { return last && last->info.sequence > info.sequence; };
    const std::optional<Bytes> path = roots.pathIn(info);
    if (!path || isOutdone()) return;
    const bool read = tolerate(Fault::kDamaged, [&] {
      const std::optional<SnapshotEntry> entry = SnapshotReader(cache, repository.load(info)).find(*path);
      if (entry && !isOutdone()) last = {info, entry->isDirectory(), entry->id};
    });
    if (!read) warn(fmt::format("snapshot {} is damaged, so nothing tells whether it has the path", info.id));
  });
  return last;
}

std::vector<SnapshotInfo> extractsBeyond(Repository& repository, std::span<const SnapshotInfo> snapshots,
                                         const std::function<void(const Error&)>& damaged) {
  std::set<std::string> sources;
  std::set<std::string> ids;
  for (const SnapshotInfo& info : snapshots) {
    sources.insert(info.source);
    ids.insert(info.id);
  }
  std::vector<Listed> listing = repository.listing();
  std::erase_if(listing, [&](const Listed& listed) {
    return std::ranges::none_of(sources, [&](const std::string& own) { return listed.source.starts_with(own + '.'); });
  });
  std::vector<SnapshotInfo> extracts = repository.describe(listing, damaged);
  std::erase_if(extracts, [&](const SnapshotInfo& info) {
    return !sources.contains(info.extract_of) || ids.contains(info.extracted_from) || ids.contains(info.id);
  });
  std::ranges::sort(extracts, {}, [](const SnapshotInfo& info) { return std::tie(info.source, info.sequence); });
  return extracts;
}

std::optional<LastSeen> lastExtractToHave(Repository& repository, const std::string& source, ByteView typed) {
  std::map<std::string, std::vector<SnapshotInfo>> classes;
  for (const SnapshotInfo& info : repository.snapshots([](const Error& error) { warn(error.what()); })) {
    if (info.extract_of == source) classes[info.source].push_back(info);
  }
  std::optional<LastSeen> last;
  for (auto& [name, extracts] : classes) {
    std::ranges::sort(extracts, {}, &SnapshotInfo::sequence);
    const std::optional<LastSeen> seen = lastToHave(repository, extracts, SourceRoots(repository, extracts, typed));
    if (seen && (!last || seen->info.time() > last->info.time())) last = seen;
  }
  return last;
}

}  // namespace sheaf
