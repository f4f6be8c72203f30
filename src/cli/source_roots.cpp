#include "cli/source_roots.h"

#include <algorithm>
#include <ranges>

#include "backup/state.h"
#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "cli/snapshot_choice.h"

namespace sheaf {
namespace {

// A tree may also be moved to a place below its old one, or have its views there.
bool isPartOf(Repository& repository, const SnapshotInfo& inner, const SnapshotInfo& wider, ByteView path) {
  bool is_part = true;
  const auto compare = [&] {
    SegmentCache cache(repository.store(), repository.sealer());
    SnapshotReader whole(cache, repository.load(wider));
    const Snapshot part = repository.load(inner);
    if (inner.proof == Proof::kFrozen) {
      const std::optional<SnapshotEntry> entry = whole.find(path);
      is_part = entry && entry->id == part.root && part.root != whole.root();
    } else {
      is_part = decode<BackupResume>(part.resume).identity != decode<BackupResume>(whole.snapshot().resume).identity;
    }
  };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, compare); });
  return is_part;
}

}  // namespace

SourceRoots::SourceRoots(Repository& repository, std::span<const SnapshotInfo> snapshots, ByteView typed, ByteView top)
    : path_(normalPath(joinPath(top, typed))) {
  const auto newest_first = snapshots | std::views::reverse;
  const auto holder =
      std::ranges::find_if(newest_first, [&](const auto& info) { return belowSource(info, typed).has_value(); });
  if (holder == newest_first.end() && !path_.empty()) return;
  std::map<std::string, const SnapshotInfo*> places;
  for (const SnapshotInfo& info : snapshots) places[info.location] = &info;
  // A place comes before those below it.
  for (const auto& [location, info] : places) {
    for (const auto& [above, wider] : places) {
      if (above == location) break;
      if (!pathWithin(normalPath(location), normalPath(above))) continue;
      const Bytes path = normalPath(location.substr(above.size()));
      if (isPartOf(repository, *info, *wider, path)) roots_[location] = path;
      break;
    }
  }
  if (holder != newest_first.end()) path_ = normalPath(joinPath(rootOf(*holder), belowSource(*holder, typed).value()));
}

Bytes SourceRoots::rootOf(const SnapshotInfo& info) const {
  return roots_.contains(info.location) ? roots_.at(info.location) : Bytes();
}

std::optional<Bytes> SourceRoots::pathIn(const SnapshotInfo& info) const {
  const Bytes root = rootOf(info);
  return pathWithin(path_, root) ? std::optional(normalPath(path_.substr(root.size()))) : std::nullopt;
}

std::optional<Bytes> SourceRoots::topIn(const SnapshotInfo& info) const {
  return pathWithin(rootOf(info), path_) ? Bytes() : pathIn(info);
}

}  // namespace sheaf
