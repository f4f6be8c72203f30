#include "target/posix/mounts.h"

#include <filesystem>

#include "posix/mount_identity.h"

namespace sheaf::posix {

TargetMounts::TargetMounts(TargetOptions options, const Node& root, const Traits* traits)
    : options(std::move(options)),
      traits_(traits),
      dispatcher_(of(root, root.status()).volume.traits().local),
      servers_(mounted_.begin()->second.volume.mount()) {
  if (!dispatcher_.local()) throttle.countBy([this] { return servers_.readCountersAsOne(); });
}

const TargetMounts::Mounted& TargetMounts::of(const Node& node, const Status& status) {
  const std::lock_guard lock(mutex_);
  if (const auto known = mounted_.find(status.stx_mnt_id); known != mounted_.end()) return known->second;
  const Mount mount = mountOf(status);
  Mounted mounted{Volume(node, mount, traits_ != nullptr ? *traits_ : traitsOf(mount.type)),
                  makeDurability(mount.type)};
  // What this process merely finds there may be a dead walker's, and not synced yet.
  if (S_ISDIR(status.stx_mode)) std::ignore = Dispatcher::guarded([&] { mounted.durability->directory(node, {}); });
  return mounted_.emplace(status.stx_mnt_id, std::move(mounted)).first->second;
}

void TargetMounts::expect(const std::set<Bytes>& points) {
  points_.insert(points.begin(), points.end());
  for (const Bytes& point : points) longest_point_ = std::max(longest_point_, point.size());
}

void TargetMounts::requireMounted(const Node& node, ByteView path) const {
  if (!points_.contains(path) || isMountRoot(node, node.status(AT_STATX_DONT_SYNC))) return;
  throw MountAway(fmt::format("{} was a mount point when the run began: is it mounted here?",
                              (std::filesystem::path(options.location) / path).native()));
}

Node TargetMounts::follow(const Node& root, ByteView path, int flags) const {
  Node top;
  size_t passed = 0;
  for (size_t end = 0; end < std::min(path.size(), longest_point_);) {
    end = std::min(path.find('/', end + 1), path.size());
    if (!points_.contains(path.substr(0, end))) continue;
    Node next = (top ? top : root)
                    .openBeneath(path.substr(passed, end - passed), O_DIRECTORY | (end < path.size() ? O_PATH : flags));
    if (next) requireMounted(next, path.substr(0, end));
    if (!next || end == path.size()) return next;
    top = std::move(next);
    passed = end + 1;
  }
  return (top ? top : root).openBeneath(path.substr(passed), flags);
}

void TargetMounts::syncAll() {
  std::vector<Durability*> all;
  std::unique_lock lock(mutex_);
  all.reserve(mounted_.size());
  for (const auto& [id, mounted] : mounted_) all.push_back(mounted.durability.get());
  lock.unlock();
  for (Durability* durability : all) durability->all();
}

}  // namespace sheaf::posix
