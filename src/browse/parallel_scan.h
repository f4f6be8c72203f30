#pragma once

// Reading a whole catalog on all cores. Each thread opens the repository for itself.

#include <atomic>

#include "browse/local_copy.h"
#include "browse/snapshot_reader.h"
#include "repository/contents.h"
#include "repository/repository.h"

namespace sheaf {

// Where the threads read from.
struct Origin {
  const RepositoryAccess& access;
  LocalCopy& copy;
};

using ThreadBody = std::function<void(SegmentCache&, ContentReader&)>;

struct ThreadCaches {
  size_t catalog_bytes = 0;
  size_t content_bytes = 0;
};

// Runs `body` as a fiber on each core, up to `most`. If one throws, `stop` must make the others return,
// and the exception is rethrown.
void readOnThreads(const Origin& origin, size_t most, ThreadCaches caches, const ThreadBody& body,
                   const std::function<void()>& stop);

// Ranges of ids, each of which goes to one thread.
class RangeQueue {
 public:
  // Cuts `table` into enough ranges to keep all cores busy.
  RangeQueue(TableReader& table, uint64_t least_rows);

  // Null at the end.
  const KeyRange* take();
  // readOnThreads(), for a body that takes ranges until there are none.
  void drain(const Origin& origin, ThreadCaches caches, const ThreadBody& body);

 private:
  std::vector<KeyRange> ranges_;
  std::atomic<size_t> next_ = 0;
};

// One for each thread.
class EntryVisitor {
 public:
  virtual ~EntryVisitor() = default;
  // Asked before the entry's path is worked out, which costs more.
  virtual bool wants(const SnapshotEntry& /*entry*/) { return true; }
  // `directory` is the path of the entry's parent. If all of an object's names are wanted, exactly one is `first`.
  virtual void visit(ByteView directory, const SnapshotEntry& entry, bool first) = 0;
  // After its last visit. No two visitors finish at once.
  virtual void finish() = 0;
};

// Every entry below the directory at the normal `path`, or the one that is there if it is no
// directory. A small tree is walked, in name order. A large one comes in no order, from a scan by id,
// whose cost does not depend on the size of directories.
void scanEntries(const Origin& origin, SnapshotReader& snapshot, const Bytes& path,
                 const std::function<std::unique_ptr<EntryVisitor>()>& make_visitor);

}  // namespace sheaf
