#include "browse/parallel_scan.h"

#include <malloc.h>

#include <mutex>
#include <thread>

#include "base/codec.h"
#include "base/fiber.h"
#include "base/process.h"
#include "browse/tree_walk.h"

namespace sheaf {
namespace {

constexpr unsigned kMostThreads = 32;
constexpr size_t kRangesPerThread = 16;
constexpr uint64_t kLeastRangeRows = 8192;
constexpr size_t kThreadCacheBytes = 4 * kMiB;
constexpr int kKeptFreeBytes = 4 * kMiB;
constexpr size_t kBatchBytes = 2 * kMiB;
// A walk of this many entries takes no time to speak of.
constexpr uint64_t kAlwaysWalked = 20'000;

unsigned threadCount() { return std::min(usableCores(), kMostThreads); }

// A scan reads the whole catalog, on all cores, however small the tree.
bool cheaperToWalk(SnapshotReader& snapshot, ObjectId top) {
  const uint64_t all = snapshot.snapshot().info.files + snapshot.snapshot().info.directories;
  const uint64_t most = std::max(kAlwaysWalked, all / (4 * threadCount()));
  if (top == snapshot.root()) return all <= most;
  uint64_t count = 0;
  walkTree(snapshot, top, {}, {.records = false}, [&](const Bytes&, const SnapshotEntry&) { return ++count <= most; });
  return count <= most;
}

// The entries that are wanted wait in a batch, so that their directories are looked up together.
class RangeScan {
 public:
  RangeScan(SnapshotReader& snapshot, ByteView top, EntryVisitor& visitor)
      : snapshot_(snapshot), top_(top), visitor_(visitor) {}

  void scan(const KeyRange& range) {
    SnapshotEntry entry;
    Bytes record;
    for (Cursor cursor = snapshot_.objects().scan(range); cursor.row() != nullptr; cursor.next()) {
      const ObjectKey key = parseObjectKey(cursor.row()->key);
      if (key.part == ObjectPart::kRecord) {
        entry.id = key.id;
        entry.record = decodeRecord(record = cursor.row()->value);
      }
      if (key.part != ObjectPart::kBacklink || key.id != entry.id || entry.record.data == ObjectRecord::kMissing)
        continue;
      entry.place.parent = key.parent;
      entry.place.name = key.name;
      if (!visitor_.wants(entry)) continue;
      if (parents_.empty() || parents_.back() != key.parent) parents_.push_back(key.parent);
      Encoder out(batch_);
      out.sized(cursor.row()->key);
      out.sized(record);
      if (batch_.size() >= kBatchBytes) visitBatch();
    }
    visitBatch();
  }

 private:
  void visitBatch() {
    snapshot_.learnPaths(std::exchange(parents_, {}));
    SnapshotEntry entry;
    Bytes path;
    for (Decoder in(batch_); !in.done();) {
      const ObjectKey key = parseObjectKey(in.sized());
      const ByteView record = in.sized();
      if (std::exchange(entry.place.parent, key.parent) != key.parent) path = snapshot_.pathOf(key.parent);
      if (!pathWithin(path, top_)) continue;
      entry.id = key.id;
      entry.place.name = key.name;
      entry.record = decodeRecord(record);
      // An object's names follow each other.
      visitor_.visit(path, entry, std::exchange(last_visited_, key.id) != key.id);
    }
    batch_.clear();
  }

  SnapshotReader& snapshot_;
  ByteView top_;
  EntryVisitor& visitor_;
  Bytes batch_;  // of backlink keys and records
  std::vector<ObjectId> parents_;
  ObjectId last_visited_;
};

bool isFirstName(SnapshotReader& snapshot, const SnapshotEntry& entry, ByteView top) {
  bool first = true;
  if (entry.isDirectory() || !mayHaveSeveralNames(entry.record)) return first;
  snapshot.forEachPlace(entry.id, [&](const Place& place) {
    if (!pathWithin(snapshot.pathOf(place), top)) return true;
    first = place == entry.place;
    return false;
  });
  return first;
}

}  // namespace

RangeQueue::RangeQueue(TableReader& table, uint64_t least_rows)
    : ranges_(table.divide({}, least_rows, threadCount() * kRangesPerThread, kIdBytes)) {}

const KeyRange* RangeQueue::take() {
  const size_t index = next_++;
  return index < ranges_.size() ? &ranges_[index] : nullptr;
}

void RangeQueue::drain(const Origin& origin, ThreadCaches caches, const ThreadBody& body) {
  readOnThreads(origin, ranges_.size(), caches, body, [&] { next_ = ranges_.size(); });
}

void readOnThreads(const Origin& origin, size_t most, ThreadCaches caches, const ThreadBody& body,
                   const std::function<void()>& stop) {
  // Each thread has a heap of its own, and would keep all that it has ever freed.
  mallopt(M_TRIM_THRESHOLD, kKeptFreeBytes);
  std::vector<std::exception_ptr> failures(std::min<size_t>(threadCount(), most));
  const auto work = [&](std::exception_ptr& failure) {
    try {
      runFibers([&] {
        Repository repository(origin.access);
        const std::unique_ptr<Store> store = origin.copy.over(repository.store());
        SegmentCache cache(*store, repository.sealer(), caches.catalog_bytes);
        ContentReader contents(*store, repository.sealer(), caches.content_bytes);
        body(cache, contents);
      });
    } catch (const std::exception&) {
      failure = std::current_exception();
      stop();
    }
  };
  offload([&] {
    std::vector<std::jthread> threads;
    threads.reserve(failures.size());
    for (std::exception_ptr& failure : failures) threads.emplace_back(work, std::ref(failure));
  });
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

void scanEntries(const Origin& origin, SnapshotReader& snapshot, const Bytes& path,
                 const std::function<std::unique_ptr<EntryVisitor>()>& make_visitor) {
  const SnapshotEntry top = snapshot.resolve(path);
  if (!top.isDirectory() || cheaperToWalk(snapshot, top.id)) {
    const std::unique_ptr<EntryVisitor> visitor = make_visitor();
    const auto visit = [&](ByteView below, const SnapshotEntry& entry) {
      below.remove_suffix(std::min(below.size(), entry.place.name.size() + 1));
      if (visitor->wants(entry)) visitor->visit(below, entry, isFirstName(snapshot, entry, path));
      return true;
    };
    if (top.isDirectory()) {
      walkTree(snapshot, top.id, path, {}, visit);
    } else {
      visit(path, top);
    }
    return visitor->finish();
  }
  RangeQueue ranges(snapshot.objects(), kLeastRangeRows);
  std::mutex finishing;
  ranges.drain(origin, {kThreadCacheBytes}, [&](SegmentCache& cache, ContentReader& /*contents*/) {
    SnapshotReader own(cache, snapshot.snapshot());
    const std::unique_ptr<EntryVisitor> visitor = make_visitor();
    RangeScan scan(own, path, *visitor);
    while (const KeyRange* range = ranges.take()) scan.scan(*range);
    const std::scoped_lock lock(finishing);
    visitor->finish();
  });
}

}  // namespace sheaf
