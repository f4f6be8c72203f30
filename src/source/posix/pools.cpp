#include "source/posix/pools.h"

#include <absl/strings/str_split.h>
#include <sys/statfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "source/identity/filesystem.h"
#include "source/posix/gluster.h"

namespace sheaf::posix {
namespace {

using Members = std::vector<Pool::Member>;

uint64_t hashOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// mergerfs passes over a branch that fails, whatever the error.
Pool::Member branchAt(const std::string& path, const std::vector<Mount>& mounts) {
  Pool::Member branch{.slot = hashOf(path)};
  const Outcome outcome = Dispatcher::guarded([&] {
    const Node top = checked(Node(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
    std::ignore = isEmpty(top);
    const auto listed = std::ranges::find(mounts, top.mountId(), &Mount::id);
    const Mount mount = listed != mounts.end() ? *listed : mountOf(top);
    const Volume volume(top, mount, traitsOf(mount.type));
    branch.disk = hashOf(encode(std::vector{filesystemName(volume, top), pathInFilesystem(volume, top)}));
    branch.depth = mount.point == "/" ? 0 : std::ranges::count(mount.point, '/');
  });
  branch.is_down = !outcome.ok();
  return branch;
}

// The branches are paths of the machine, which a container or a plain user may not reach.
Members branchesOfMergerfs(const Node& top) {
  const Node control = top.open(".mergerfs", O_PATH);
  const Bytes paths = control ? control.xattr("user.mergerfs.srcmounts").value_or("") : "";
  const std::vector<Mount> mounts = listMounts();
  Members branches;
  for (const absl::string_view each : absl::StrSplit(paths, ':', absl::SkipEmpty())) {
    const std::string path(each);
    if (::faccessat(AT_FDCWD, path.c_str(), R_OK | X_OK, AT_EACCESS) != 0 && errno == EACCES) return {};
    branches.push_back(branchAt(path, mounts));
  }
  return std::ranges::all_of(branches, &Pool::Member::is_down) ? Members() : branches;
}

// The client tells which of the subvolumes that it spreads files over are up. One with replicas is up while it has all
// its files. Their names hold the volume's, which a snapshot of it does not share, so they count by their order.
Members subvolumesOfGluster(const Mount& mount) {
  const Bytes state = glusterState(mount, "dht");
  Members subvolumes;
  for (const absl::string_view line : absl::StrSplit(state, '\n')) {
    if (!ByteView(line.data(), line.size()).starts_with("subvolume_status[")) continue;
    subvolumes.push_back({.slot = subvolumes.size(), .disk = subvolumes.size(), .is_down = line.back() != '1'});
  }
  return subvolumes;
}

}  // namespace

Pool poolOf(const Volume& volume, const Node& root) {
  const Mount& mount = volume.mount();
  Pool pool{.size_is_sum = volume.traits().pool, .misses_writes = volume.traits().times.miss_writes};
  // A directory with a quota shows that as the size.
  const Node top = pool.size_is_sum ? Node(::open(mount.point.c_str(), O_PATH | O_CLOEXEC), O_PATH) : Node();
  const bool has_top = top && top.mountId() == mount.id;
  if (struct statfs about{}; ::fstatfs((has_top ? top : root).fd(), &about) == 0)
    pool.size = about.f_blocks * about.f_frsize;
  if (!has_top) return pool;
  std::ignore = Dispatcher::guarded([&] {
    pool.tells_disks = mount.type == "fuse.mergerfs";
    if (pool.tells_disks) pool.members = branchesOfMergerfs(top);
    if (mount.type == "fuse.glusterfs") pool.members = subvolumesOfGluster(mount);
  });
  return pool;
}

}  // namespace sheaf::posix
