#include "table/read_plan.h"

#include <algorithm>
#include <span>

namespace sheaf {

ReadPlan::ReadPlan(SegmentCache::State& cache, const Table& table, std::vector<Bytes> keys, uint64_t least_gap)
    : cache_(cache), keys_(std::move(keys)), least_gap_(least_gap) {
  std::vector<const Segment*> lists;
  const auto add = [&](const Segment& entry) {
    const Visit visit = visitOf(entry);
    if (visit.first_key == visit.end_key || entry.object.empty()) return;
    entry.isList() ? lists.push_back(&entry) : visits_.push_back(visit);
  };
  std::ranges::for_each(table, add);
  cache_.loadSideBySide(lists.size(), [&](size_t i) {
    const auto list = cache_.list(*lists[i]);
    lists_.push_back(list);
    for (const Segment& segment : list->segments) {
      if (lists[i]->shows(segment)) add(segment);
    }
  });
  std::ranges::sort(visits_, std::greater{}, &Visit::first_key);
}

ReadPlan::Visit ReadPlan::visitOf(const Segment& entry) const {
  auto first = std::ranges::lower_bound(keys_, entry.first_key);
  if (first != keys_.begin() && entry.first_key.starts_with(first[-1])) --first;
  const auto end = std::upper_bound(first, keys_.end(), entry.last_key);
  return {&entry, static_cast<size_t>(first - keys_.begin()), static_cast<size_t>(end - keys_.begin())};
}

void ReadPlan::readIndexes() {
  std::vector<Visit> some;
  for (uint64_t bytes = 0; !visits_.empty(); visits_.pop_back()) {
    if (bytes >= cache_.batchBytes() && visits_.back().first_key > fetched_) break;
    bytes += some.emplace_back(visits_.back()).segment->index_size;
  }
  cache_.loadSideBySide(some.size(), [&](size_t i) { findBlocks(some[i]); });
  std::ranges::sort(wanted_, std::greater{}, &Wanted::first_key);
}

void ReadPlan::findBlocks(const Visit& visit) {
  const Segment& segment = *visit.segment;
  const auto index = cache_.index(segment, /*with_data=*/cache_.isTiny(segment));
  if (cache_.isSmall(segment) && cache_.hasPage(segment, 0)) return;
  std::optional<uint64_t> last;
  const auto want = [&](ByteView at, size_t key) {
    const BlockPlace place = cache_.locate(segment, *index, at);
    if (std::exchange(last, place.pointer.offset) != place.pointer.offset)
      wanted_.push_back({&segment, place.pointer.offset, place.pointer.size, key});
    return place.following;
  };
  for (size_t key = visit.first_key; key < visit.end_key; yieldIfBusy()) {
    const std::optional<Bytes> following = want(keys_[key], key);
    if (!following) break;
    const size_t next = std::lower_bound(&keys_[key] + 1, keys_.data() + visit.end_key, *following) - keys_.data();
    if (following->starts_with(keys_[next - 1])) want(*following, next - 1);
    key = next;
  }
}

void ReadPlan::fetchBatch() {
  if (!visits_.empty() && visits_.back().first_key <= fetched_) readIndexes();
  size_t end = visits_.empty() ? keys_.size() : visits_.back().first_key;
  std::vector<Wanted> batch;
  for (uint64_t bytes = 0; !wanted_.empty() && wanted_.back().first_key < end; wanted_.pop_back()) {
    const Wanted& block = wanted_.back();
    bytes += block.size;
    if (bytes >= cache_.batchBytes()) end = block.first_key + 1;
    if (!cache_.kept(*block.segment, block.offset)) batch.push_back(block);
  }
  fetch(std::move(batch));
  fetched_ = end;
}

// Where changes lie close, a few more bytes save many requests. So it joins the narrowest gaps first, up to four times
// the usual, for as long as they add less than four fifths to the blocks themselves. Where they lie so close that each
// page is met several times, it joins all gaps of up to a page: an erasure-coded store reads that for every request.
uint64_t ReadPlan::widestGap(const std::vector<Wanted>& blocks) const {
  std::vector<uint64_t> gaps;
  uint64_t wanted = 0;
  uint64_t within_pages = 0;
  for (size_t i = 1; i < blocks.size(); ++i) {
    const Wanted& before = blocks[i - 1];
    if (before.segment != blocks[i].segment || before.offset == blocks[i].offset) continue;
    gaps.push_back(blocks[i].offset - before.offset - before.size);
    wanted += blocks[i].size;
    within_pages += gaps.back() <= cache_.pageBytes() ? gaps.back() : 0;
  }
  if (within_pages <= wanted * 5 / 2) return cache_.pageBytes();
  uint64_t spare = wanted * 4 / 5;
  std::ranges::sort(gaps);
  uint64_t widest = least_gap_;
  for (const uint64_t gap : gaps) {
    if (gap > spare || gap > cache_.wideGapBytes()) break;
    spare -= gap;
    widest = std::max(widest, gap);
  }
  return widest;
}

void ReadPlan::fetch(std::vector<Wanted> blocks) {
  // Not by the segments' addresses, which would make the order of requests differ from run to run.
  std::ranges::sort(blocks, {}, [](const Wanted& block) { return std::tie(block.segment->object, block.offset); });
  std::vector<std::span<const Wanted>> requests;
  const auto joins = [&, gap = widestGap(blocks)](std::span<const Wanted> request, const Wanted& block) {
    return block.segment == request[0].segment && block.offset <= request.back().offset + request.back().size + gap &&
           block.offset + block.size <= request[0].offset + 2 * cache_.batchBytes();
  };
  for (const Wanted& block : blocks) {
    if (requests.empty() || !joins(requests.back(), block)) requests.emplace_back(&block, 0);
    requests.back() = {requests.back().data(), &block + 1};
  }
  cache_.loadSideBySide(requests.size(), [&](size_t i) {
    const Segment& segment = *requests[i][0].segment;
    const uint64_t from = requests[i][0].offset;
    const uint64_t size = requests[i].back().offset + requests[i].back().size - from;
    const Budget::Lease room = cache_.planned.take(size);
    // Every task of a stage comes to the same small layers.
    const bool is_paged = cache_.isSmall(segment) && cache_.wantsPage(segment, from);
    const Bytes bytes = is_paged ? cache_.fetchPaged(segment, from, size, size) : cache_.fetch(segment, from, size);
    for (const Wanted& block : requests[i])
      cache_.keep(segment, block.offset, ByteView(bytes).substr(block.offset - from, block.size));
  });
}

}  // namespace sheaf
