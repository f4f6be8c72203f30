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

constexpr size_t kMostProbedNames = 1000;
// In a container, a branch's path may lead back to its own pool.
constexpr int kMostLevels = 3;

uint64_t hashOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Pool describePool(const Volume& volume, const Node& root, const Bytes& inside, int level);

bool isDiskError(int error) { return error == EIO || error == EUCLEAN || error == EBADMSG; }

// The top of a disk that has died may stay in the cache for good, and so may any listing.
bool failsAt(const Node& top, const Bytes& inside) {
  bool fails = false;
  const Outcome outcome = Dispatcher::guarded([&] {
    const Node directory = checked(top.open(("." + inside).c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
    size_t count = 0;
    listAll(directory, [&](const DirectoryEntry& entry) {
      constexpr int kFlags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
      Status status;
      fails = ::statx(directory.fd(), entry.name.c_str(), kFlags, STATX_TYPE, &status) != 0 && isDiskError(errno);
      return !fails && ++count < kMostProbedNames;
    });
  });
  return fails || isDiskError(outcome.error);
}

// mergerfs passes over a branch that fails, whatever the error. One that is a pool itself brings its members along.
void addBranch(const std::string& path, const Bytes& inside, int level, const std::vector<Mount>& mounts, Pool& pool) {
  Pool::Member branch{.slot = hashOf(path)};
  const Outcome outcome = Dispatcher::guarded([&] {
    const Node top = checked(Node(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
    std::ignore = isEmpty(top);
    const auto listed = std::ranges::find(mounts, top.mountId(), &Mount::id);
    const Mount mount = listed != mounts.end() ? *listed : mountOf(top);
    const Volume volume(top, mount, traitsOf(mount.type));
    const Bytes place = pathInFilesystem(volume, top);
    branch.disk = hashOf(encode(std::vector{filesystemName(volume, top), place}));
    branch.depth = mount.point == "/" ? 0 : std::ranges::count(mount.point, '/');
    branch.is_down = volume.traits().local && failsAt(top, inside);
    const bool is_export = mount.device.find(':') != std::string::npos && !mount.device.starts_with("/dev/");
    if (!volume.traits().mayLoseParts() && !is_export) return;
    const Pool inner = level < kMostLevels ? describePool(volume, top, place + inside, level + 1) : Pool{};
    pool.tells_disks &= inner.tells_disks;
    for (Pool::Member member : inner.members) {
      member.slot = hashOf(path + encode(member.slot));
      pool.members.push_back(member);
    }
  });
  branch.is_down |= !outcome.ok();
  pool.members.push_back(branch);
}

// The branches are paths of the machine, which a container or a plain user may not reach. One that is not to be seen
// is no member, and so is missed only if it has been one.
void addBranchesOfMergerfs(const Node& top, const Bytes& inside, int level, Pool& pool) {
  const Node control = top.open(".mergerfs", O_PATH);
  const Bytes paths = control ? control.xattr("user.mergerfs.srcmounts").value_or("") : "";
  const std::vector<Mount> mounts = listMounts();
  Pool told = pool;
  told.tells_disks = true;
  for (const absl::string_view each : absl::StrSplit(paths, ':', absl::SkipEmpty())) {
    const std::string path(each);
    const int error = ::faccessat(AT_FDCWD, path.c_str(), R_OK | X_OK, AT_EACCESS) != 0 ? errno : 0;
    if (error == EACCES) return;
    if (error == ENOENT) {
      told.tells_disks = false;
    } else {
      addBranch(path, inside, level, mounts, told);
    }
  }
  if (!std::ranges::all_of(told.members, &Pool::Member::is_down)) pool = std::move(told);
}

// A new subvolume may get an old one's name, so they count by their order among just these bricks.
Members subvolumesOfGluster(const Mount& mount) {
  uint64_t bricks = 0;
  const Bytes volfile = glusterVolfile(mount);
  for (const absl::string_view each : absl::StrSplit(volfile, '\n')) {
    const ByteView line(each.data(), each.size());
    if (line.find("option remote-host ") != ByteView::npos || line.find("option remote-subvolume ") != ByteView::npos)
      bricks += hashOf(line);
  }
  Members subvolumes;
  for (const GlusterSubvolume& each : glusterSubvolumes(mount)) {
    const uint64_t slot = subvolumes.size();
    subvolumes.push_back({.slot = slot, .disk = bricks + slot, .is_down = !each.is_up});
  }
  return subvolumes;
}

// `inside` is a path from the pool's top, and `level` counts the pools above this one.
Pool describePool(const Volume& volume, const Node& root, const Bytes& inside, int level) {
  const Mount& mount = volume.mount();
  Pool pool{.size_is_sum = volume.traits().pool, .misses_writes = volume.traits().times.miss_writes};
  // A directory with a quota shows that as the size.
  const Node top = pool.size_is_sum ? Node(::open(mount.point.c_str(), O_PATH | O_CLOEXEC), O_PATH) : Node();
  const bool has_top = top && top.mountId() == mount.id;
  if (struct statfs about{}; ::fstatfs((has_top ? top : root).fd(), &about) == 0)
    pool.size = about.f_blocks * about.f_frsize;
  if (!has_top) return pool;
  std::ignore = Dispatcher::guarded([&] {
    if (mount.type == "fuse.mergerfs") addBranchesOfMergerfs(top, inside, level, pool);
    if (isGluster(volume.traits())) pool.members = subvolumesOfGluster(mount);
  });
  return pool;
}

}  // namespace

Pool poolOf(const Volume& volume, const Node& root, const Node& directory) {
  Bytes inside;
  std::ignore = Dispatcher::guarded([&] { inside = pathInFilesystem(volume, directory); });
  return describePool(volume, root, inside, 0);
}

}  // namespace sheaf::posix
