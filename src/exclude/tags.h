#pragma once

// Files that keep all else in their directory out of a backup: a cache's tag, and the markers of --exclude-if-present.

#include <vector>

#include "base/bytes.h"

namespace sheaf {

constexpr ByteView kCacheTagName = "CACHEDIR.TAG";

class Tags {
 public:
  // Throws Error(kUsage) for a marker that no file can be called.
  Tags(bool caches, std::vector<Bytes> markers);

  bool empty() const { return names_.empty(); }
  const std::vector<Bytes>& names() const { return names_; }
  bool has(ByteView name) const;
  // Any regular file of a marker's name will do. A cache's tag must pass isCacheTag().
  bool needsSignature(ByteView name) const { return checks_caches_ && name == kCacheTagName; }

 private:
  std::vector<Bytes> names_;
  bool checks_caches_;
};

inline bool isCacheTag(ByteView contents) {
  return contents.starts_with("Signature: 8a477f597d28d172789f06886806bc55");
}

}  // namespace sheaf
