#pragma once

#include <mutex>
#include <unordered_set>

#include "source/posix/tree.h"

namespace sheaf::posix {

// A lookup may find a name that the directory lacks. Where case is ignored, it has that in another spelling. And a
// client of GlusterFS answers for every name by which it has known a file, for as long as it caches that file's status.
// Calls block, throw Refusal, and may come from several threads.
class ListedNames {
 public:
  // `tree` and `directory` must outlive this.
  ListedNames(const Tree& tree, const Found& directory) : tree_(tree), directory_(directory) {}

  // For a name that no listing has given. Refuses with kAbsent unless the directory has those very bytes.
  Found find(const Bytes& name, Opening opening);

 private:
  bool mayIgnoreCase(const Bytes& name);
  bool mayBeOld(const Bytes& name, const Found& found);
  // A name that the last listing lacks may be new, unless it `has_left`.
  void requireListed(const Bytes& name, bool has_left);

  const Tree& tree_;
  const Found& directory_;
  std::mutex mutex_;
  std::optional<bool> folds_;
  std::optional<std::vector<Bytes>> brick_paths_;
  std::optional<std::unordered_set<size_t>> listed_;  // hashes of the names in the last listing
};

}  // namespace sheaf::posix
