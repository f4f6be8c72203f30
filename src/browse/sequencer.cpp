#include "browse/sequencer.h"

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/codec.h"

namespace sheaf {
namespace {

constexpr size_t kMostThreads = 12;
constexpr ThreadCaches kCaches{16 * kMiB, 6 * kMiB};
constexpr size_t kStepsAlone = 3;
// Of the parts that wait for their turn. With one limit on them all, work from far ahead would use it up,
// and leave the front to one thread.
constexpr size_t kBytesBefore = 40 * kMiB;
constexpr size_t kBytesHeld = 80 * kMiB;
// In a deep tree, what was made ahead of the front keeps falling behind it. From here on only the front is worked at.
constexpr size_t kMostBytesHeld = 2 * kBytesHeld;
constexpr size_t kShortTextBytes = 64 * kKiB;
constexpr size_t kPartBytes = 256;

size_t memoryOf(const Part& part) { return kPartBytes + part.text.size() + part.held_bytes; }

// Keys sort as the output does: a part's key is that of the work that it came from, and its number there.
class Sequencer {
 public:
  Sequencer(std::vector<Part> parts, const Write& write) : write_(write) { insert({}, std::move(parts)); }

  // Writes what is due, or else does the earliest work. False at the end.
  bool step(Readers& readers) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return stopped_ || parts_.empty() || mayWrite() || mayWork(); });
    if (stopped_ || parts_.empty()) return false;
    if (mayWrite()) {
      writeFront(lock, readers);
    } else {
      const auto taken = parts_.find(untaken_.extract(untaken_.begin()).value());
      lock.unlock();
      std::vector<Part> made = taken->second.work(readers);
      lock.lock();
      insert(taken->first, std::move(made));
      remove(lock, taken);
    }
    changed_.notify_all();
    return true;
  }

  void stop() {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
    changed_.notify_all();
  }

 private:
  using Parts = std::map<Bytes, Part>;

  void insert(const Bytes& key, std::vector<Part> parts) {
    for (uint32_t number = 0; number < parts.size(); ++number) {
      Bytes own = key;
      Encoder(own).fixed32(number);
      held_ += memoryOf(parts[number]);
      if (parts[number].work) untaken_.insert(own);
      parts_.emplace(std::move(own), std::move(parts[number]));
    }
  }

  void remove(std::unique_lock<std::mutex>& lock, Parts::iterator part) {
    held_ -= memoryOf(part->second);
    const auto next = std::next(part);
    Parts::node_type removed = parts_.extract(part);
    joinTexts(next);
    changed_.notify_all();
    lock.unlock();
    removed = {};
    lock.lock();
  }

  // Joins short texts around `part`, so that there are few parts to look through, and few writes.
  void joinTexts(Parts::iterator part) {
    const auto isShort = [&](Parts::iterator each) {
      return each != parts_.end() && !(writing_ && each == parts_.begin()) && !each->second.work &&
             !each->second.stream && each->second.text.size() < kShortTextBytes;
    };
    if (part != parts_.begin() && isShort(std::prev(part))) --part;
    while (isShort(part) && isShort(std::next(part))) {
      part->second.text += std::next(part)->second.text;
      parts_.erase(std::next(part));
      held_ -= kPartBytes;
    }
  }

  bool mayWrite() const { return !writing_ && !parts_.begin()->second.work; }

  void writeFront(std::unique_lock<std::mutex>& lock, Readers& readers) {
    const auto front = parts_.begin();
    writing_ = true;
    lock.unlock();
    front->second.stream ? front->second.stream(readers, write_) : write_(front->second.text);
    lock.lock();
    writing_ = false;
    remove(lock, front);
  }

  bool mayWork() const {
    if (untaken_.empty()) return false;
    size_t before = 0;
    for (auto part = parts_.begin(); part->first != *untaken_.begin(); ++part) {
      if (held_ >= kMostBytesHeld) return false;
      before += memoryOf(part->second);
      if (before >= kBytesBefore || (held_ >= kBytesHeld && before >= kBytesBefore / 2)) return false;
    }
    return true;
  }

  const Write& write_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Parts parts_;
  std::set<Bytes> untaken_;
  size_t held_ = 0;
  bool writing_ = false;
  bool stopped_ = false;
};

}  // namespace

void writeInOrder(const Origin& origin, Readers& readers, std::vector<Part> parts, const Write& write) {
  Sequencer sequencer(std::move(parts), write);
  for (size_t step = 0; step < 2 * kStepsAlone; ++step) {
    if (!sequencer.step(readers)) return;
  }
  const auto work = [&](SegmentCache& cache, ContentReader& contents) {
    SnapshotReader snapshot(cache, readers.snapshot.snapshot());
    for (Readers own{snapshot, contents}; sequencer.step(own);) {
    }
  };
  readOnThreads(origin, kMostThreads, kCaches, work, [&] { sequencer.stop(); });
}

}  // namespace sheaf
