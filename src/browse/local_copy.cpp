#include "browse/local_copy.h"

#include "base/error.h"
#include "base/spill_file.h"
#include "store/forwarding.h"

namespace sheaf {
namespace {

constexpr uint64_t kPageBytes = 512 * kKiB;
// What a read fetches at once that is long, or follows a page that is here.
constexpr uint64_t kPagesAhead = 4;
// A larger block of a pack holds one chunk, which is read once.
constexpr uint64_t kMostSharedBytes = kMiB + kKiB;
constexpr size_t kLocalRequestBytes = 64 * kKiB;

}  // namespace

class LocalCopy::View final : public ForwardingStore {
 public:
  View(LocalCopy& copy, Store& store) : ForwardingStore(store), copy_(copy) {}

  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    if (inner_.requestCostBytes() <= kLocalRequestBytes) return inner_.getRange(key, offset, size);
    if (const uint64_t whole = copy_.sizeOfSegment(key, inner_); size <= whole && offset <= whole - size)
      return readPaged({key, key, 0, whole}, offset, size);
    if (size > kMostSharedBytes) return inner_.getRange(key, offset, size);
    return readPaged({fmt::format("{} {} {}", key, offset, size), key, offset, size}, 0, size);
  }

  size_t requestCostBytes() const override { return std::min(inner_.requestCostBytes(), kLocalRequestBytes); }

 private:
  // What is cut into pages: a segment, or a block of a pack.
  struct Whole {
    std::string name;
    std::string key;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  Bytes readPaged(const Whole& whole, uint64_t offset, uint64_t size) {
    Bytes out;
    while (out.size() < size) {
      const uint64_t number = (offset + out.size()) / kPageBytes;
      const uint64_t skipped = (offset + out.size()) % kPageBytes;
      const uint64_t left = size - out.size();
      if (copy_.read({whole.name, number}, skipped, std::min(left, kPageBytes - skipped), out)) continue;
      const bool follows = number > 0 && copy_.holds({whole.name, number - 1});
      out.append(fetch(whole, number, follows || skipped + left > kPageBytes ? kPagesAhead : 1), skipped, left);
    }
    return out;
  }

  // Pages from `first` on, up to one that is here.
  Bytes fetch(const Whole& whole, uint64_t first, uint64_t most) {
    uint64_t count = 1;
    while (count < most && !copy_.holds({whole.name, first + count})) ++count;
    const uint64_t start = first * kPageBytes;
    Bytes bytes = inner_.getRange(whole.key, whole.offset + start, std::min(count * kPageBytes, whole.size - start));
    for (uint64_t i = 0; i * kPageBytes < bytes.size(); ++i) {
      copy_.keep({whole.name, first + i}, ByteView(bytes).substr(i * kPageBytes, kPageBytes));
    }
    return bytes;
  }

  LocalCopy& copy_;
};

void LocalCopy::add(const Snapshot& snapshot) {
  for (const auto& [id, table] : snapshot.tables) {
    for (const Segment& segment : table) sizes_.emplace(segment.object, segment.objectSize());
    has_lists_ |= hasList(table);
  }
}

uint64_t LocalCopy::sizeOfSegment(const std::string& key, Store& store) {
  std::unique_lock lock(mutex_);
  if (const auto known = sizes_.find(key); known != sizes_.end()) return known->second;
  if (!has_lists_ || !stored::kSegments.has(key)) return 0;
  lock.unlock();
  const uint64_t size = store.size(key);
  lock.lock();
  return sizes_[key] = size;
}

std::unique_ptr<Store> LocalCopy::over(Store& store) { return std::make_unique<View>(*this, store); }

bool LocalCopy::holds(const Page& page) {
  const std::scoped_lock lock(mutex_);
  return places_.contains(page);
}

bool LocalCopy::read(const Page& page, uint64_t offset, uint64_t size, Bytes& out) {
  std::unique_lock lock(mutex_);
  const auto found = places_.find(page);
  if (found == places_.end()) return false;
  const uint64_t place = found->second;
  const auto start = static_cast<off_t>(place % slots_.value_or(1) * kPageBytes + offset);
  lock.unlock();
  const size_t before = out.size();
  out.resize(before + size);
  const bool whole = std::cmp_equal(pread(file_.get(), out.data() + before, size, start), size);
  lock.lock();
  // Its slot may have gone to another page meanwhile.
  if (whole && kept_ - place <= held_.size()) return true;
  out.resize(before);
  return false;
}

// Without room for the copy, reading is only slower.
void LocalCopy::open() {
  file_ = openTemporaryFile();
  slots_ = std::min(freeBytesBeside(file_) / 4, most_bytes_) / kPageBytes;
}

void LocalCopy::keep(const Page& page, ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  if (!slots_) open();
  const uint64_t slots = slots_.value_or(0);
  if (slots == 0 || places_.contains(page)) return;
  if (held_.size() == slots) {
    places_.erase(held_.front());
    held_.pop_front();
  }
  const auto start = static_cast<off_t>(kept_ % slots * kPageBytes);
  if (std::cmp_not_equal(pwrite(file_.get(), bytes.data(), bytes.size(), start), bytes.size())) return;
  places_.emplace(page, kept_++);
  held_.push_back(page);
}

}  // namespace sheaf
