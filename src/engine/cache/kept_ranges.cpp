#include "engine/cache/kept_ranges.h"

namespace sheaf {
namespace {

// Memory may hold so many times its usual bytes while the disk lags.
constexpr uint64_t kMostBacklog = 3;
constexpr size_t kMostRanges = 128 * 1024;
constexpr Duration kDiskPatience = 1s;

}  // namespace

void KeptRanges::keep(const std::string& object, uint64_t offset, std::shared_ptr<const Bytes> bytes) {
  const uint64_t size = bytes->size();
  if (holds(object, offset, size) || bytes_in_memory_ > kMostBacklog * memory_bytes_) return;
  const auto range = std::make_shared<Range>(Start{object, offset}, size, std::move(bytes));
  for (auto next = ranges_.lower_bound(range->start);
       next != ranges_.end() && next->first.first == object && next->second->end() <= range->end();)
    forget(*(next++)->second);
  ranges_.emplace(range->start, range);
  in_memory_.push_back(range);
  bytes_in_memory_ += size;
  if (bytes_in_memory_ > memory_bytes_ && spilling_.size() == 0) spilling_.spawn([this] { spill(); });
}

std::shared_ptr<KeptRanges::Range> KeptRanges::find(const std::string& object, uint64_t offset, uint64_t size) const {
  const auto after = ranges_.upper_bound({object, offset});
  if (after == ranges_.begin()) return nullptr;
  const std::shared_ptr<Range>& range = std::prev(after)->second;
  return range->start.first == object && offset + size <= range->end() ? range : nullptr;
}

bool KeptRanges::holds(const std::string& object, uint64_t offset, uint64_t size) const {
  return find(object, offset, size) != nullptr;
}

std::optional<Bytes> KeptRanges::read(const std::string& object, uint64_t offset, uint64_t size) {
  const std::shared_ptr<Range> range = find(object, offset, size);
  if (!range) return std::nullopt;
  const uint64_t skipped = offset - range->start.second;
  if (range->bytes) return range->bytes->substr(skipped, size);
  std::optional<Bytes> bytes = readFile(range->position + skipped, size);
  // Its place may have gone to another meanwhile.
  if (bytes && !range->is_forgotten) return bytes;
  forget(*range);
  return std::nullopt;
}

// A call to a disk cannot be cancelled, so another fiber makes it.
std::optional<Bytes> KeptRanges::readFile(uint64_t position, uint64_t size) {
  if (late_reads_ > 0) return std::nullopt;
  struct Call {
    std::optional<Bytes> bytes;
    bool has_ended = false;
    bool is_late = false;
    Signal ended;
  };
  const auto call = std::make_shared<Call>();
  reading_.spawn([this, call, position, size] {
    const Budget::Lease turn = reads_.take();
    if (!call->is_late) call->bytes = file_->read(position, size);
    if (call->is_late) --late_reads_;
    call->has_ended = true;
    call->ended.notifyAll();
  });
  call->is_late = !call->ended.awaitFor(kDiskPatience, [&] { return call->has_ended; });
  if (call->is_late) ++late_reads_;
  return std::move(call->bytes);
}

void KeptRanges::forget(Range& range) {
  if (!std::exchange(range.is_forgotten, true)) ranges_.erase(ranges_.find(range.start));
}

void KeptRanges::spill() {
  while (bytes_in_memory_ > memory_bytes_) {
    const std::shared_ptr<Range> range = in_memory_.front();
    const bool is_written =
        !range->is_forgotten && (writeAt(next_position_, *range) || (next_position_ > 0 && writeAt(0, *range)));
    if (is_written) {
      range->position = next_position_ - range->size;
      in_file_.push_back(range);
    } else {
      forget(*range);
    }
    range->bytes.reset();
    bytes_in_memory_ -= range->size;
    in_memory_.pop_front();
  }
}

bool KeptRanges::writeAt(uint64_t position, const Range& range) {
  const auto forgetOldestWhile = [this](const auto& goes) {
    for (; !in_file_.empty() && goes(*in_file_.front()); in_file_.pop_front()) forget(*in_file_.front());
  };
  // What the last round has left beyond the end of this one
  if (position < next_position_) forgetOldestWhile([&](const Range& old) { return old.position >= next_position_; });
  next_position_ = position;
  forgetOldestWhile([&](const Range& old) {
    return in_file_.size() >= kMostRanges || (old.position >= position && old.position < position + range.size);
  });
  if (!file_->write(position, range.bytes)) return false;
  next_position_ += range.size;
  return true;
}

}  // namespace sheaf
