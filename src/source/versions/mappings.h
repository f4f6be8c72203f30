#pragma once

#include "base/time.h"
#include "posix/node.h"

namespace sheaf::posix {

// A store through a mapping may be held up by the disk, when it faults on a page that is being written back.
constexpr Duration kMappedStandStill = 2s;
// By default the kernel writes a page back after 30 to 35 s.
constexpr Duration kLongestDirty = 2min;

// Nothing if the kernel is too old, or tells only those who may write to the file.
std::optional<bool> hasDirtyPages(const Node& file, Span range);
// Has this machine's dirty pages of the file written. For a clean file it does nothing. False if it fails.
bool writeBack(const Node& file);

// Finds out whether a program on this machine can change a file without a change to its ctime.
//
// A store through a mapping moves the ctime only if it faults, and it does not fault if that process has
// the page mapped and the page is dirty. Both can be seen without disturbing anyone: cachestat(2) counts
// dirty pages, and /proc/self/pagemap tells whether a page that we map is mapped elsewhere too.
class Mappings {
 public:
  enum Finding : uint8_t {
    kClean,   // any store will move the ctime
    kDirty,   // no mapping is seen, but one may be missed, or none can be seen
    kShared,  // someone may be storing into it unseen
  };

  Mappings() : page_map_(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC), O_RDONLY) {}

  // Nothing if the kernel will not tell which pages are dirty.
  std::optional<Finding> examineDirty(const Node& file, uint64_t size) const;
  // For a file whose pages may be stored into without being dirty. It looks at those that are in memory.
  Finding examineAll(const Node& file, uint64_t size) const;
  // As examineAll(), in a few places from its start to its end, or everywhere if it is small.
  Finding examineSample(const Node& file, uint64_t size) const;
  // What that sample may have missed, in a range that has just been read.
  Finding examineRead(const Node& file, const std::vector<Span>& spans) const;
  // Whether examineAll() would read a large file whole: to who may not write it, the kernel shows all as in memory.
  static bool hidesPages(const Node& file, uint64_t size);

 private:
  Finding examine(const Node& file, uint64_t size, bool only_dirty) const;
  bool mappedElsewhere(const Node& file, Span span, bool only_cached) const;
  bool pagesMappedElsewhere(const Node& file, Span pages) const;

  Node page_map_;
};

}  // namespace sheaf::posix
