#pragma once

// A local copy of what has been fetched from a distant store. Paths and walks look things up all over a
// catalog, and in the blocks of small files, and would otherwise fetch them many hundred times over.

#include <deque>
#include <map>
#include <mutex>

#include "base/descriptor.h"
#include "format/snapshot.h"
#include "store/store.h"

namespace sheaf {

// It lies in a file without a name in $TMPDIR or /var/tmp, and is still sealed. The oldest pages give way
// at `most_bytes`, or at a quarter of the free space. Any number of threads may share it.
class LocalCopy {
 public:
  explicit LocalCopy(uint64_t most_bytes = uint64_t{32} << 30) : most_bytes_(most_bytes) {}

  // Its segments are then fetched in whole pages. Call it before any thread reads.
  void add(const Snapshot& snapshot);
  // For one thread, to read through. It leaves a store alone whose requests are cheap.
  std::unique_ptr<Store> over(Store& store);

 private:
  class View;
  using Page = std::pair<std::string, uint64_t>;  // the name of a span of an object, and a number in that

  // 0 for any other object. The store is asked for one that is in a list.
  uint64_t sizeOfSegment(const std::string& key, Store& store);
  // Appends a part of the page, if that is here.
  bool read(const Page& page, uint64_t offset, uint64_t size, Bytes& out);
  void keep(const Page& page, ByteView bytes);
  bool holds(const Page& page);
  void open();

  uint64_t most_bytes_;
  std::map<std::string, uint64_t> sizes_;
  bool has_lists_ = false;
  std::mutex mutex_;
  Descriptor file_;
  std::optional<uint64_t> slots_;
  std::map<Page, uint64_t> places_;
  std::deque<Page> held_;  // oldest first
  uint64_t kept_ = 0;      // the next place, which goes round the slots
};

}  // namespace sheaf
