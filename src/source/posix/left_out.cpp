#include "source/posix/left_out.h"

namespace sheaf::posix {

LeftOut::LeftOut(const Node& view_root, const View& view) : subvolumes_(view.subvolumes), snapshots_(view.snapshots) {
  for (const Bytes& path : view.mounts) {
    // The view may have a mount of its own there.
    const Node placeholder = view_root.openBeneath(path, O_PATH);
    if (!placeholder || placeholder.mountId() != view_root.mountId()) continue;
    const Status status = placeholder.status(AT_STATX_DONT_SYNC);
    paths_.insert(path);
    placeholders_.insert({status.stx_dev_major, status.stx_dev_minor, status.stx_ino});
  }
  if (!paths_.empty()) live_ = Node(::open(view.live.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH);
}

bool LeftOut::holds(ByteView path) const {
  if (paths_.empty()) return false;
  while (!path.empty() && !has(path)) path = splitPath(path).first;
  return !path.empty();
}

const Node& LeftOut::live() const {
  if (!live_) fail(Fault::kUnavailable, "this machine has the view, but not the source with the mounts that it lacks");
  return live_;
}

}  // namespace sheaf::posix
