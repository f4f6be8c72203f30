#include "source/posix/crossings.h"

#include <sys/sysmacros.h>
#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "source/identity/filesystem.h"

namespace sheaf::posix {
namespace {

uint64_t hashOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Of several at one path, the last is on top.
void markMountsBelow(ByteView directory, const std::vector<Mount>& mounts, MountMarks& marks) {
  for (const Mount& mount : mounts) {
    const std::optional<ByteView> path = pathBelow(directory, mount.point);
    if (!path || path->empty()) continue;
    MountMark& mark = marks[hashOf(*path)];
    // One tmpfs has the name of every other.
    const bool nameless = traitsOf(mount.type).local && !mount.device.starts_with('/');
    const std::string device = nameless ? std::to_string(mount.number) : mount.device;
    mark = {hashOf(encode(std::vector{mount.type, device, mount.root})), mark.count + 1};
  }
}

MountMark markAt(const MountMarks& marks, ByteView path) {
  const auto found = marks.empty() ? marks.end() : marks.find(hashOf(path));
  return found != marks.end() ? found->second : MountMark{};
}

}  // namespace

std::vector<Bytes> pointsBelow(ByteView directory, const std::vector<Mount>& mounts) {
  std::vector<Bytes> points;
  for (const Mount& mount : mounts) {
    const std::optional<ByteView> path = pathBelow(directory, mount.point);
    if (path && !path->empty()) points.emplace_back(*path);
  }
  return points;
}

Crossings::Crossings(const Node& root, const SourceOptions& options)
    : root_(root),
      root_mount_(root.mountId()),
      recall_(options.recall),
      live_path_(options.view.live),
      root_path_(root.realPath()) {
  readTable();
}

void Crossings::refresh() const {
  if (watch_.changed()) readTable();
}

void Crossings::readTable() const {
  mounted_.clear();
  const std::vector<Mount> mounts = listMounts();
  if (std::ranges::count(mounts, root_mount_, &Mount::id) != 0) {
    attached_ = true;
    root_path_ = root_.realPath();
    const std::vector<Bytes> points = pointsBelow(root_path_, mounts);
    points_ = {points.begin(), points.end()};
    marks_.clear();
    markMountsBelow(root_path_, mounts, marks_);
    if (!live_path_.empty()) markMountsBelow(live_path_, mounts, marks_);
  } else if (attached_ && !points_.empty()) {
    torn_off_ = true;
  }
}

void Crossings::requireAttached() const {
  const std::lock_guard lock(mutex_);
  refresh();
  if (torn_off_) refuseErrno(ENOTCONN);
}

// A mount is named by its filesystem, and by its place in the directory that holds it. So no rename above it changes
// its ids, and no other filesystem at its place gets them.
const Parts& Crossings::partsOf(const Node& node, const Status& status, const IdAt& id_at) const {
  std::unique_lock lock(mutex_);
  refresh();
  const auto found = mounted_.find(status.stx_mnt_id);
  const Parts* known = found != mounted_.end() ? found->second : nullptr;
  Pulse& pulse = pulses_[makedev(status.stx_dev_major, status.stx_dev_minor)];
  lock.unlock();
  if (known == nullptr || !known->traits().local) pulse.require(node);
  if (known != nullptr) return *known;
  const Mount mount = mountOf(status);
  if (mount.point.empty()) {
    requireAttached();
    refuseErrno(kMountGone);
  }
  // Its name must not depend on which of its objects was met first: a symlink cannot be asked.
  const Node top =
      checked(checked(Node(::open("/", O_PATH | O_CLOEXEC), O_PATH)).openBeneath(mount.point.substr(1), O_PATH));
  if (top.mountId() != mount.id) refuse(Outcome::kHidden);
  const Bytes path = pathOf(mount.point);
  const auto [above, name] = splitPath(path);
  const Bytes whole = encode(std::vector{encode(id_at(Bytes(above))), Bytes(name), mount.root,
                                         filesystemName(mount, traitsOf(mount.type), top)});
  const uint64_t hash = hashOf(whole);
  lock.lock();
  const Parts& parts = crossed_.try_emplace({hash, mount.type, mount.device}, top, mount, hash, recall_).first->second;
  return *(mounted_[mount.id] = &parts);
}

Bytes Crossings::pathOf(ByteView absolute_path) const {
  const std::lock_guard lock(mutex_);
  const std::optional<ByteView> path = pathBelow(root_path_, absolute_path);
  return Bytes(path ? *path : pathBelow(live_path_, absolute_path).value_or(absolute_path));
}

std::vector<Bytes> Crossings::pointsOnTheWay(ByteView path) const {
  const std::lock_guard lock(mutex_);
  refresh();
  std::vector<Bytes> found;
  for (; !path.empty(); path = splitPath(path).first) {
    if (points_.contains(path)) found.emplace(found.begin(), path);
  }
  return found;
}

std::set<Bytes, std::less<>> Crossings::points() const {
  const std::lock_guard lock(mutex_);
  refresh();
  return points_;
}

MountMarks Crossings::marks() const {
  const std::lock_guard lock(mutex_);
  refresh();
  return marks_;
}

bool Crossings::hasChangedAt(ByteView path, const MountMarks& then) const {
  const std::lock_guard lock(mutex_);
  refresh();
  return markAt(marks_, path).top != markAt(then, path).top;
}

// A disk that is mounted again may have another name, and another machine may have no automounter beneath.
bool Crossings::hasGoneFrom(ByteView path, const MountMarks& then) const {
  const MountMark before = markAt(then, path);
  if (before.count == 0) return false;
  const std::lock_guard lock(mutex_);
  refresh();
  const MountMark now = markAt(marks_, path);
  return now.count < before.count && now.top != before.top;
}

}  // namespace sheaf::posix
