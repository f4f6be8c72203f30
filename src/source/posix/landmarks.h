#pragma once

// Where no identity tells one filesystem from another, the one behind a mount can go with no error: a server that has
// lost its disk shows the bare mount point. So a run notes what its root looked like, and looks for that again before
// it believes that anything is gone.

#include "posix/node.h"
#include "posix/traits.h"

namespace sheaf::posix {

// Calls block, and throw Refusal.
struct Landmarks {
  std::vector<Bytes> names;  // the first of the root's
  uint64_t blocks = 0;       // of its filesystem
  Time taken;                // no later than the root had them

  static Landmarks of(const Node& root, const Traits& traits);
  static Landmarks sizeOf(const Node& root);

  // The index of a name that the root still has, or that cannot be looked up. It tries `first` before the others.
  std::optional<size_t> findIn(const Node& root, size_t first) const;
  // Whether its filesystem has about the size that it had. No cache answers that, and ZFS's moves with every write.
  bool fitsSizeOf(const Node& root) const;
  // Whether users have taken the names away: the root has changed since, on a filesystem of that size.
  bool wereRemovedFrom(const Node& root) const;
};

}  // namespace sheaf::posix
