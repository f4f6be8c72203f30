#include "browse/ordered_listing.h"

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/codec.h"
#include "browse/parallel_scan.h"

namespace sheaf {
namespace {

constexpr size_t kMostThreads = 8;
// A walk is at one block of each layer of both tables, for each metadata server.
constexpr size_t kThreadCacheBytes = 96 * kMiB;
constexpr size_t kStretchEntries = 8192;
constexpr size_t kStretchBytes = 4 * kMiB;
// The first stretch, which decides whether threads are worth starting.
constexpr size_t kFirstStretchEntries = 2048;
constexpr size_t kStretchDepth = 64;
constexpr size_t kFanOut = 32;
// Of text and stretches that wait for their turn.
// With one limit on them all, work from far ahead would use it up, and leave the front to one thread.
constexpr size_t kBytesBefore = 24 * kMiB;
constexpr size_t kBytesHeld = 256 * kMiB;
constexpr size_t kItemBytes = 256;

// Some names of one directory, with all below them.
struct Stretch {
  Bytes path;
  KeyRange names;
};

// A piece of the output, or of the work that is left.
struct Item {
  Bytes text;
  std::optional<Stretch> stretch;

  size_t memoryBytes() const { return kItemBytes + text.size() + (stretch ? stretch->path.size() : 0); }
};

// Walks a stretch until it has had its share, and leaves the rest as smaller stretches in between the text.
struct StretchWalk {
  SnapshotReader& snapshot;
  WalkOptions options;
  const EntryFormat& format;
  size_t share = kStretchEntries;
  size_t entries = 0;
  size_t bytes = 0;
  std::vector<Item> items;

  void walk(Stretch stretch, size_t depth) {
    if (entries >= share || bytes >= kStretchBytes || depth == kStretchDepth)
      return items.push_back({{}, std::move(stretch)});
    std::vector<ListedName> page;
    const std::optional<KeyRange> rest = listPage(snapshot, stretch.names, share - entries, options.records, page);
    entries += page.size();
    SnapshotEntry entry{{keyId(stretch.names.from)}};
    for (const ListedName& listed : page) {
      const Bytes path = joinPath(stretch.path, listed.name);
      fillEntry(listed, options, entry);
      if (items.empty() || items.back().stretch) items.emplace_back();
      bytes -= items.back().text.size();
      format(path, entry, items.back().text);
      bytes += items.back().text.size();
      if (options.recursive && entry.isDirectory()) walk({path, prefixRange(idKey(entry.id))}, depth + 1);
    }
    if (!rest) return;
    for (const KeyRange& names : snapshot.names().divide(*rest, kStretchEntries / 2, kFanOut, 0)) {
      items.push_back({{}, Stretch{stretch.path, names}});
    }
  }
};

// Keys sort as the output does: an item's key is that of the stretch that it came from, and its number there.
class Sequencer {
 public:
  explicit Sequencer(const std::function<void(ByteView)>& write) : write_(write) {}

  // The earliest stretch.
  std::optional<std::pair<Bytes, Stretch>> take() {
    std::unique_lock lock(mutex_);
    const auto ended = [&] { return stopped_ || items_.empty(); };
    changed_.wait(lock, [&] { return ended() || mayTake(); });
    if (ended()) return std::nullopt;
    Bytes key = std::move(untaken_.extract(untaken_.begin()).value());
    return std::pair(key, *items_.at(key).stretch);
  }

  void replace(const Bytes& key, std::vector<Item> items) {
    const std::scoped_lock lock(mutex_);
    if (const auto done = items_.extract(key)) held_ -= done.mapped().memoryBytes();
    for (uint32_t number = 0; number < items.size(); ++number) {
      Bytes own = key;
      Encoder(own).fixed32(number);
      held_ += items[number].memoryBytes();
      if (items[number].stretch) untaken_.insert(own);
      items_.emplace(std::move(own), std::move(items[number]));
    }
    for (; !items_.empty() && !items_.begin()->second.stretch; items_.erase(items_.begin())) {
      write_(items_.begin()->second.text);
      held_ -= items_.begin()->second.memoryBytes();
    }
    changed_.notify_all();
  }

  void stop() {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
    changed_.notify_all();
  }

  // Before any thread runs.
  bool done() const { return items_.empty(); }

 private:
  bool mayTake() const {
    if (untaken_.empty()) return false;
    size_t before = 0;
    for (auto item = items_.begin(); item->first != *untaken_.begin(); ++item) {
      before += item->second.memoryBytes();
      if (before >= kBytesBefore || held_ >= kBytesHeld) return false;
    }
    return true;
  }

  const std::function<void(ByteView)>& write_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<Bytes, Item> items_;
  std::set<Bytes> untaken_;
  size_t held_ = 0;
  bool stopped_ = false;
};

}  // namespace

void listInOrder(const RepositoryAccess& access, SnapshotReader& snapshot, ObjectId directory, const Bytes& path,
                 WalkOptions options, const EntryFormat& format, const std::function<void(ByteView)>& write) {
  Sequencer sequencer(write);
  const auto run = [&](SnapshotReader& reader, const Bytes& key, Stretch stretch, size_t share) {
    StretchWalk walk{reader, options, format, share};
    walk.walk(std::move(stretch), 0);
    sequencer.replace(key, std::move(walk.items));
  };
  run(snapshot, {}, {path, prefixRange(idKey(directory))}, kFirstStretchEntries);
  if (sequencer.done()) return;
  const auto work = [&](SegmentCache& cache, Repository& /*repository*/) {
    SnapshotReader own(cache, snapshot.snapshot());
    while (auto taken = sequencer.take()) run(own, taken->first, std::move(taken->second), kStretchEntries);
  };
  readOnThreads(access, kMostThreads, kThreadCacheBytes, work, [&] { sequencer.stop(); });
}

}  // namespace sheaf
