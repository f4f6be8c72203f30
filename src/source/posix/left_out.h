#pragma once

#include <algorithm>
#include <set>
#include <tuple>

#include "posix/node.h"
#include "posix/traits.h"
#include "source/view.h"

namespace sheaf::posix {

// What tells the mount or subvolume that has this name in a live directory from any that may get its path later.
// It asks nothing of a mount, which may hang.
Bytes anchorOf(const Node& directory, ByteView name, bool is_subvolume, bool is_local);

// The mounts and subvolumes below a live source that its view lacks. In their places the view shows what they cover.
// It does not change once made, so any thread may use it.
class LeftOut {
 public:
  LeftOut(const Node& view_root, const Traits& traits, const View& view);

  // Paths are from the root. These are also of the mounts that lie on others.
  bool has(ByteView path) const { return paths_.contains(path); }
  // Whether the path leads to one, or into it.
  bool holds(ByteView path) const;
  // Opens such a path in the live source. The view cannot show a rename above one, so this refuses if another
  // directory or subvolume has taken its place.
  Node open(ByteView path, int flags) const;
  // Whether this is the object that the view shows for one. A file may have other links.
  bool isPlaceholder(const Status& status) const {
    return !placeholders_.empty() && placeholders_.contains(keyOf(status));
  }
  // Whether the path leads to a subvolume that has entries.
  bool hasFilledSubvolume(const Bytes& path) const { return subvolumes_.contains(path) && subvolumes_.at(path); }
  bool isSnapshot(const Bytes& path) const { return std::ranges::binary_search(snapshots_, path); }
  // The live source's root.
  const Node& live() const;

 private:
  using Key = std::tuple<uint32_t, uint32_t, uint64_t>;
  Key keyOf(const Status& status) const {
    return {status.stx_dev_major, status.stx_dev_minor, traits_.untagged(status.stx_ino)};
  }

  const Traits& traits_;
  std::set<Bytes, std::less<>> paths_;
  std::set<Key> placeholders_;
  std::map<Bytes, bool> subvolumes_;
  std::vector<Bytes> snapshots_;
  std::map<Bytes, Bytes> anchors_;
  Node live_;
  bool is_local_ = false;
};

}  // namespace sheaf::posix
