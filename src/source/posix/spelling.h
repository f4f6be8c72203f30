#pragma once

#include <mutex>
#include <unordered_set>

#include "source/posix/tree.h"

namespace sheaf::posix {

// Where case is ignored, a lookup also finds a name that the directory has only in another spelling.
// Calls block, throw Refusal, and may come from several threads.
class Spelling {
 public:
  // `directory` must outlive this.
  explicit Spelling(const Found& directory) : directory_(directory) {}

  // For a name that a lookup has found. Refuses with kAbsent unless the directory has those very bytes.
  void require(const Bytes& name);

 private:
  bool mayIgnoreCase(const Bytes& name);

  const Found& directory_;
  std::mutex mutex_;
  std::optional<bool> folds_;
  std::unordered_set<size_t> listed_;  // hashes of the names in the last listing
};

}  // namespace sheaf::posix
