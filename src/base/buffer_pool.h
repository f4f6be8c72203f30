#pragma once

// Memory on huge pages for the contents of large files (journal/large-files.md). Small pages cost a fault each, and a
// disk takes only so many of them in one request. Any thread may call.

#include "base/buffer.h"

namespace sheaf {

constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kHugePageBytes = 2 * kMiB;
// A chunk, sealed, with what a direct read takes in before and after it.
constexpr size_t kLargestPooledBytes = 4 * kMiB + 64 * kKiB;

inline bool isPooledSize(size_t bytes) { return bytes > kMiB && bytes <= kLargestPooledBytes; }

// An empty buffer with room for `bytes`, which is such a size. Throws std::bad_alloc.
Buffer takePooledBuffer(size_t bytes);

// mmap(2) at an address that a huge page divides, since only there is one mapped as such. Empty if it fails.
std::span<char> mapAtHugePage(size_t bytes, int protection, int flags, int file = -1, uint64_t offset = 0);

}  // namespace sheaf
