#pragma once

// The paths that --first names go ahead of all else: nothing on the way to them, or below them, is postponed.

#include <span>

#include "base/bytes.h"

namespace sheaf {

// Where an object lies in relation to those paths.
struct Urgency {
  bool first = false;  // at or below one
  Bytes way;           // its own path, if it lies above one; otherwise empty

  bool any() const { return first || !way.empty(); }
};

// Paths are from the root, with no slash at either end.
inline Urgency urgencyOf(std::span<const Bytes> first_paths, ByteView path) {
  const auto holds = [](ByteView above, ByteView below) {
    return below.starts_with(above) && (below.size() == above.size() || below[above.size()] == '/');
  };
  Urgency urgency;
  for (const Bytes& first : first_paths) {
    if (holds(first, path)) return {.first = true};
    if (holds(path, first)) urgency.way = path;
  }
  return urgency;
}

}  // namespace sheaf
