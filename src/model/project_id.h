#pragma once

#include "model/attributes.h"

namespace sheaf {

// Of a symlink or a special file, where a target or an older snapshot cannot tell. It differs from no other.
constexpr uint32_t kUnknownProject = UINT32_MAX;

// Layout::native of a directory on ext4 or XFS that has a project, but does not give it to its new entries.
constexpr ByteView kKeepsProject = "noinherit";

inline bool passesProjectOn(const Attributes& is) {
  return is.type == FileType::kDirectory && is.project != 0 && is.layout.native != kKeepsProject;
}

inline bool hasSameProject(const Attributes& one, const Attributes& other) {
  if (one.project == kUnknownProject || other.project == kUnknownProject) return true;
  return one.project == other.project && passesProjectOn(one) == passesProjectOn(other);
}

// A symlink counts too. None of these is ever opened.
inline bool isSpecial(FileType type) { return type != FileType::kRegular && type != FileType::kDirectory; }

}  // namespace sheaf
