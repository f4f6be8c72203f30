#include "table/chain_cursor.h"

#include <algorithm>
#include <numeric>

namespace sheaf {
namespace {

constexpr uint64_t kReadaheadGrowth = 4;

// Dense joins move a row or two at a time, so look nearby first.
const Row* firstAtOrAfter(const Row* from, const Row* end, ByteView key) {
  ptrdiff_t stride = 1;
  while (stride < end - from && from[stride - 1].key < key) {
    from += stride;
    stride *= 2;
  }
  return std::ranges::lower_bound(from, from + std::min(stride, end - from), key, {}, &Row::key);
}

ByteView lastKey(const ChainLink& link) { return link.entry->last_key; }

}  // namespace

void ChainCursor::standBefore(ByteView key, bool guessing) {
  row_ = nullptr;
  bound_ = key;
  guessing_ = guessing;
  ended_ = !plan_->to.empty() && key >= plan_->to;
}

bool ChainCursor::isBeforeSmallSegment() const {
  const Segment& entry = *(*chain_)[place_].entry;
  return !entry.object.empty() && !entry.isList() && plan_->cache.isSmall(entry);
}

void ChainCursor::leaveBlock() {
  row_ = nullptr;
  ended_ = !following_;
  if (following_) standBefore(*following_, false);
}

void ChainCursor::skipTo(ByteView key) {
  if (row_ != nullptr) {
    row_ = firstAtOrAfter(row_, rows_end_, key);
    if (row_ != rows_end_) return;
    if (!following_ || key <= *following_) return leaveBlock();
  }
  if (place_ < chain_->size() && lastKey((*chain_)[place_]) < key) {
    place_ = std::ranges::lower_bound(*chain_, key, {}, lastKey) - chain_->begin();
  }
  if (place_ == chain_->size()) {
    row_ = nullptr;
    ended_ = true;
    return;
  }
  const ByteView first = (*chain_)[place_].entry->first_key;
  standBefore(std::max(key, first), key > first);
}

const Segment* ChainCursor::findSegment() {
  const auto& [entry, lane] = (*chain_)[place_];
  following_.reset();
  if (place_ + 1 < chain_->size()) following_ = (*chain_)[place_ + 1].entry->first_key;
  if (!entry->isList()) return entry;
  list_ = plan_->cache.list(*entry);
  if (lane >= list_->lanes.size()) Decoder::malformed();
  const Chain& links = list_->lanes[lane];
  auto link = std::ranges::lower_bound(links, ByteView(bound_), {}, lastKey);
  while (link != links.end() && !entry->shows(*link->entry)) ++link;
  if (link == links.end()) return nullptr;
  if (link + 1 != links.end()) following_ = link[1].entry->first_key;
  return link->entry;
}

void ChainCursor::load() {
  yieldIfBusy();
  if (lastKey((*chain_)[place_]) < bound_) ++place_;
  SHEAF_ASSERT(place_ < chain_->size());
  const Segment* segment = findSegment();
  if (segment == nullptr) return leaveBlock();
  if (segment->first_key > bound_) standBefore(segment->first_key, false);
  if (ended_) return;
  enterSegment(*segment);
  block_ = segment_->object.empty() ? std::make_shared<const Block>(segment_->inlined)
           : run_ != nullptr        ? findBlockInRun(bound_)
                                    : findBlock(bound_);

  const std::vector<Row>& rows = block_->rows();
  if (following_ && (*following_ <= bound_ || *following_ <= rows.back().key)) Decoder::malformed();
  rows_end_ = rows.data() + rows.size();
  row_ = std::ranges::lower_bound(rows.data(), rows_end_, ByteView(bound_), {}, &Row::key);
  guessing_ = false;
  if (row_ == rows_end_) leaveBlock();
}

void ChainCursor::shed() {
  if (row_ != nullptr) bound_ = std::exchange(row_, nullptr)->key;
  block_ = nullptr;
  if (window_.size() > kHeavyBytes) Bytes().swap(window_);
}

void ChainCursor::enterSegment(const Segment& segment) {
  if (segment_ == &segment) return;
  const bool covered = bound_ <= segment.first_key && (plan_->to.empty() || plan_->to > segment.last_key);
  const bool with_data = plan_->fetching == Fetching::kPages || (covered && plan_->fetching != Fetching::kPlanned) ||
                         (plan_->fetching != Fetching::kWhole && plan_->cache.isTiny(segment));
  run_ = plan_->runs.empty() ? nullptr : &plan_->runs[&segment - plan_->first_segment];
  index_ = segment.object.empty() || run_ != nullptr ? nullptr : plan_->cache.index(segment, with_data);
  number_in_run_ = 0;
  offset_in_run_ = run_ != nullptr ? run_->offset : 0;
  after_block_.clear();
  // A scan that ran off the end of one segment keeps its pace in the next.
  const bool continues = segment_ != nullptr && read_until_ == segment_->size - segment_->index_size;
  read_until_ = continues ? std::optional<uint64_t>(0) : std::nullopt;
  segment_ = &segment;
  holder_ = list_;
  leaf_ = nullptr;
  window_ = {};
}

BlockHandle ChainCursor::findBlock(ByteView key) {
  const Block& top = index_->top;
  const size_t number = top.floor(key);
  if (!leaf_ || number != leaf_number_) leaf_ = plan_->cache.leaf(*segment_, *index_, number);
  leaf_number_ = number;
  const size_t slot = leaf_->floor(key);
  if (slot + 1 < leaf_->rows().size()) {
    following_ = leaf_->rows()[slot + 1].key;
  } else if (number + 1 < top.rows().size()) {
    following_ = top.rows()[number + 1].key;
  }
  return readBlock(pointerAt(*leaf_, slot));
}

BlockHandle ChainCursor::findBlockInRun(ByteView key) {
  const std::vector<uint64_t>& sizes = run_->sizes;
  if (sizes.empty()) Decoder::malformed();
  const auto lies_further = [&] { return number_in_run_ + 1 < sizes.size() && after_block_ <= key; };
  BlockHandle block;
  do {
    if (!after_block_.empty() && lies_further()) offset_in_run_ += sizes[number_in_run_++];
    block = readBlock({offset_in_run_, sizes[number_in_run_]});
    after_block_.assign(block->rows().back().key).push_back('\0');
  } while (lies_further());
  if (number_in_run_ + 1 < sizes.size()) following_ = after_block_;
  return block;
}

BlockHandle ChainCursor::readBlock(const BlockPointer& pointer) {
  const auto open = [&] {
    const bool held =
        pointer.offset >= window_offset_ && pointer.offset + pointer.size <= window_offset_ + window_.size();
    if (!held) {
      window_ = fetchWindow(pointer);
      window_offset_ = pointer.offset;
    }
    return plan_->cache.openBlock(*segment_, pointer.offset,
                                  ByteView(window_).substr(pointer.offset - window_offset_, pointer.size));
  };
  // A long scan would only push out what lookups need.
  const bool streaming = plan_->fetching >= Fetching::kPlanned || readahead_ >= plan_->most_readahead;
  BlockHandle block =
      streaming ? open() : plan_->cache.blocks.get(blockContext(segment_->object, pointer.offset), open);
  read_until_ = pointer.offset + pointer.size;
  return block;
}

Bytes ChainCursor::fetchWindow(const BlockPointer& pointer) {
  SegmentCache::State& cache = plan_->cache;
  const Fetching how = plan_->fetching;
  const bool is_small = cache.isSmall(*segment_);
  if (how == Fetching::kScattered || how == Fetching::kPlanned) {
    if (const auto block = cache.kept(*segment_, pointer.offset)) return block->bytes;
  }
  const uint64_t rest = std::max(endOfRange(), pointer.offset) - pointer.offset;
  const auto upTo = [&](uint64_t most) { return std::max(pointer.size, std::min(rest, most)); };
  if (how == Fetching::kWhole) return cache.fetchOnce(*segment_, pointer.offset, upTo(rest));
  if (how == Fetching::kPlanned && !(is_small && cache.wantsPage(*segment_, pointer.offset))) {
    // The rows of one key may go on for long.
    const bool goes_on = pointer.offset <= window_offset_ + window_.size();
    const uint64_t ahead = goes_on ? std::min(window_.size() * kReadaheadGrowth, plan_->most_readahead) : 0;
    return cache.fetch(*segment_, pointer.offset, upTo(ahead));
  }
  const uint64_t page = cache.pageBytes();
  if (how == Fetching::kScattered && rest <= page && !cache.wantsPage(*segment_, pointer.offset)) {
    Bytes blocks = cache.fetch(*segment_, pointer.offset, upTo(rest));
    cache.keep(*segment_, pointer.offset, ByteView(blocks).substr(0, pointer.size));
    return blocks;
  }
  const bool near = read_until_ && pointer.offset - *read_until_ <= cache.store.requestCostBytes();
  readahead_ = near ? std::min(std::max(readahead_, page) * kReadaheadGrowth, plan_->most_readahead) : 0;
  if (upTo(readahead_) > page && !is_small) return cache.fetch(*segment_, pointer.offset, upTo(readahead_));
  return cache.fetchPaged(*segment_, pointer.offset, pointer.size, upTo(plan_->most_readahead));
}

uint64_t ChainCursor::endOfRange() {
  if (run_ != nullptr) return std::accumulate(run_->sizes.begin(), run_->sizes.end(), run_->offset);
  const Bytes& to = plan_->to;
  if (to.empty() || to > segment_->last_key) return segment_->size - segment_->index_size;
  const BlockHandle leaf = plan_->cache.leaf(*segment_, *index_, index_->top.floor(to));
  const BlockPointer last = pointerAt(*leaf, leaf->floor(to));
  return last.offset + last.size;
}

}  // namespace sheaf
