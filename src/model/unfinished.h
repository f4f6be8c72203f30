#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "model/attributes.h"

namespace sheaf {

// A directory that a restore has made has this xattr, and the sticky bit, until it is given its saved attributes.
constexpr const char* kUnfinishedMark = "user.sheaf.unfinished";
// Its value tells which restore that was.
inline std::optional<Bytes> markOf(const Attributes& attributes) {
  const auto mark = std::ranges::find(attributes.xattrs, kUnfinishedMark, &Xattr::name);
  return mark == attributes.xattrs.end() ? std::nullopt : std::optional(mark->value);
}
inline bool isMarked(const Attributes& attributes) { return markOf(attributes).has_value(); }
// Its rights are then none that its users chose, and it may lack entries.
inline bool isBeingRestored(const Attributes& is) {
  return is.type == FileType::kDirectory && (is.mode & S_ISVTX) != 0 && isMarked(is);
}

}  // namespace sheaf
