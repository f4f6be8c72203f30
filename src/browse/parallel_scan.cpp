#include "browse/parallel_scan.h"

#include <mutex>
#include <thread>

#include "base/fiber.h"
#include "base/process.h"
#include "browse/tree_walk.h"

namespace sheaf {
namespace {

constexpr unsigned kMostThreads = 32;
constexpr size_t kRangesPerThread = 16;
constexpr uint64_t kLeastRangeRows = 8192;
constexpr size_t kThreadCacheBytes = 16 * kMiB;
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

void scanRange(SnapshotReader& snapshot, const KeyRange& range, ByteView top, EntryVisitor& visitor) {
  SnapshotEntry entry;
  ObjectId directory;
  Bytes directory_path;
  for (Cursor cursor = snapshot.objects().scan(range); cursor.row() != nullptr; cursor.next()) {
    const ObjectKey key = parseObjectKey(cursor.row()->key);
    if (key.part == ObjectPart::kRecord) {
      entry.id = key.id;
      entry.record = decodeRecord(cursor.row()->value);
    }
    if (key.part != ObjectPart::kBacklink || key.id != entry.id || entry.record.data == ObjectRecord::kMissing)
      continue;
    entry.place.parent = key.parent;
    entry.place.name = key.name;
    if (!visitor.wants(entry)) continue;
    if (std::exchange(directory, key.parent) != key.parent) directory_path = snapshot.pathOf(directory);
    if (pathWithin(directory_path, top)) visitor.visit(snapshot, directory_path, entry);
  }
}

}  // namespace

RangeQueue::RangeQueue(TableReader& table)
    : ranges_(table.divide({}, kLeastRangeRows, threadCount() * kRangesPerThread, kIdBytes)) {}

const KeyRange* RangeQueue::take() {
  const size_t index = next_++;
  return index < ranges_.size() ? &ranges_[index] : nullptr;
}

void RangeQueue::drain(const RepositoryAccess& access, const std::function<void(SegmentCache&, Repository&)>& body) {
  std::vector<std::exception_ptr> failures(std::min<size_t>(threadCount(), ranges_.size()));
  const auto work = [&](std::exception_ptr& failure) {
    try {
      runFibers([&] {
        Repository repository(access);
        SegmentCache cache(repository.store(), repository.sealer(), kThreadCacheBytes);
        body(cache, repository);
      });
    } catch (const std::exception&) {
      failure = std::current_exception();
      next_ = ranges_.size();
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

void scanEntries(const RepositoryAccess& access, SnapshotReader& snapshot, const Bytes& path,
                 const std::function<std::unique_ptr<EntryVisitor>()>& make_visitor) {
  const SnapshotEntry top = snapshot.resolve(path);
  if (!top.isDirectory() || cheaperToWalk(snapshot, top.id)) {
    const std::unique_ptr<EntryVisitor> visitor = make_visitor();
    const auto visit = [&](ByteView below, const SnapshotEntry& entry) {
      below.remove_suffix(std::min(below.size(), entry.place.name.size() + 1));
      if (visitor->wants(entry)) visitor->visit(snapshot, below, entry);
      return true;
    };
    if (top.isDirectory()) {
      walkTree(snapshot, top.id, path, {}, visit);
    } else {
      visit(path, top);
    }
    return visitor->finish();
  }
  RangeQueue ranges(snapshot.objects());
  std::mutex finishing;
  ranges.drain(access, [&](SegmentCache& cache, Repository& /*repository*/) {
    SnapshotReader own(cache, snapshot.snapshot());
    const std::unique_ptr<EntryVisitor> visitor = make_visitor();
    while (const KeyRange* range = ranges.take()) scanRange(own, *range, path, *visitor);
    const std::scoped_lock lock(finishing);
    visitor->finish();
  });
}

}  // namespace sheaf
