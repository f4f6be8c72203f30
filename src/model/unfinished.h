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

// Where an open restore keeps its unfinished files (restore/staging.h).
inline bool isRestoreStaging(ByteView name) {
  constexpr ByteView kPrefix = ".sheaf-";
  constexpr size_t kDigits = 16;
  return name.starts_with(kPrefix) && name.size() >= kPrefix.size() + kDigits &&
         name.substr(kPrefix.size(), kDigits).find_first_not_of("0123456789abcdef") == ByteView::npos;
}

}  // namespace sheaf
