#pragma once

// Moving bulk data past the page cache. That saves a copy, and leaves the cache to those who read things twice. Calls
// block, and nobody else may use the descriptor meanwhile.

#include <sys/types.h>

#include <span>

#include "base/bytes.h"

namespace sheaf {

// These move as many whole pages as one direct call does, and leave the rest to the usual calls. That is all of it if
// the offset or the memory is not at a page, or the filesystem will not. Only a write can fail: with -1, and errno.
size_t readDirectly(int file, uint64_t offset, std::span<char> out);
ssize_t writeDirectly(int file, uint64_t offset, ByteView bytes);

// Which pages of a range the cache held at some moment. Where the kernel will not tell, as to who could not write the
// file, all count as cached.
class CachedPages {
 public:
  CachedPages(int file, uint64_t offset, size_t size);

  bool none() const { return cached_.find('\1') == Bytes::npos; }
  // Drops the pages that have come since.
  void dropOthers() const;

 private:
  int file_;
  uint64_t start_;
  Bytes cached_;  // 0 or 1 for each page
};

}  // namespace sheaf
