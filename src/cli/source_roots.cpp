#include "cli/source_roots.h"

#include <algorithm>
#include <ranges>

#include "backup/state.h"
#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "cli/snapshot_choice.h"

namespace sheaf {
namespace {

// A tree may also be moved to a place below its old one.
bool haveOneRoot(Repository& repository, const SnapshotInfo& one, const SnapshotInfo& other) {
  const auto identityOf = [&](const SnapshotInfo& info) {
    return decode<BackupResume>(repository.load(info).resume).identity;
  };
  bool same = false;
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { same = identityOf(one) == identityOf(other); }); });
  return same;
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
      if (!haveOneRoot(repository, *info, *wider)) roots_[location] = normalPath(location.substr(above.size()));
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
