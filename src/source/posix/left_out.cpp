#include "source/posix/left_out.h"

#include <sys/statfs.h>

#include "base/codec.h"
#include "source/posix/crossings.h"

namespace sheaf::posix {

Bytes anchorOf(const Node& directory, ByteView name, bool is_subvolume, bool is_local) {
  // Not every client of a server knows a birth.
  Bytes anchor = encode(uint64_t{directory.status(AT_STATX_DONT_SYNC).stx_ino});
  if (is_local) anchor += encode(directory.birth());
  if (!is_subvolume) return anchor;
  // btrfs gives each subvolume an id of its own.
  struct statfs about;
  checked(::fstatfs(checked(directory.openBeneath(name, O_PATH)).fd(), &about));
  return anchor + Bytes(reinterpret_cast<const char*>(&about.f_fsid), sizeof about.f_fsid);
}

LeftOut::LeftOut(const Node& view_root, const Traits& traits, const View& view)
    : traits_(traits), subvolumes_(view.subvolumes), snapshots_(view.snapshots), anchors_(view.anchors) {
  for (const Bytes& path : view.mounts) {
    // The view may have a mount of its own there.
    const Node placeholder = view_root.openBeneath(path, O_PATH);
    if (!placeholder || placeholder.mountId() != view_root.mountId()) continue;
    paths_.insert(path);
    placeholders_.insert(keyOf(placeholder.status(AT_STATX_DONT_SYNC)));
  }
  if (!paths_.empty()) live_ = Node(::open(view.live.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH);
  if (!live_) return;
  is_local_ = traitsOf(mountOf(live_).type).local;
  // Such as the bare mount point of the source.
  const auto root = anchors_.find("");
  if (root != anchors_.end() && root->second != anchorOf(live_, {}, /*is_subvolume=*/false, is_local_)) live_ = {};
}

bool LeftOut::holds(ByteView path) const {
  if (paths_.empty()) return false;
  while (!path.empty() && !has(path)) path = splitPath(path).first;
  return !path.empty();
}

Node LeftOut::open(ByteView path, int flags) const {
  Bytes outermost;
  for (ByteView above = path; !above.empty(); above = splitPath(above).first) {
    if (has(above)) outermost = above;
  }
  const auto anchor = anchors_.find(outermost);
  if (anchor == anchors_.end()) return live().openBeneath(path, flags);
  const auto [above, name] = splitPath(outermost);
  const Node directory = live().openBeneath(above, O_PATH);
  if (!directory && errno != ENOENT && errno != ENOTDIR) refuseErrno();
  const auto isAnchored = [&] {
    return anchorOf(directory, name, subvolumes_.contains(outermost), is_local_) == anchor->second;
  };
  if (!directory || !isAnchored()) refuseErrno(kMountGone);
  return directory.openBeneath(path.substr(outermost.size() - name.size()), flags);
}

const Node& LeftOut::live() const {
  if (!live_) fail(Fault::kUnavailable, "this machine has the view, but not the source with the mounts that it lacks");
  return live_;
}

}  // namespace sheaf::posix
