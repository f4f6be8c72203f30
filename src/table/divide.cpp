#include "table/divide.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kReadsInList = 8;

// So much of the table follows this key in one segment.
struct Sample {
  Bytes key;
  uint64_t amount = 0;
  auto operator<=>(const Sample&) const = default;
};

// Describes a range by samples. It looks inside a list, a segment or a leaf only if that is larger than the
// grain, or reaches out of the range.
class Sampler {
 public:
  Sampler(SegmentCache::State& cache, const KeyRange& range, Division::Measure measure, uint64_t grain)
      : cache_(cache), range_(range), measure_(measure), grain_(grain) {}

  std::vector<Sample> sample(const std::vector<const Segment*>& entries) {
    cache_.loadSideBySide(
        entries.size(), [&](size_t i) { entries[i]->isList() ? sampleList(*entries[i]) : sampleSegment(*entries[i]); });
    return std::move(samples_);
  }

 private:
  uint64_t amount(uint64_t rows, uint64_t work) const { return measure_ == Division::kRows ? rows : work; }
  uint64_t amount(const Segment& entry) const { return amount(entry.rows, mergeWork(entry)); }

  // False if the piece that spans these keys has to be looked into.
  bool take(ByteView first, ByteView last, uint64_t amount) {
    if (last < range_.from || (!range_.to.empty() && first >= range_.to)) return true;
    if (amount > grain_ || !range_.contains(first) || !range_.contains(last)) return false;
    samples_.push_back({Bytes(first), amount});
    return true;
  }

  void add(ByteView key, uint64_t amount) {
    if (range_.contains(key)) samples_.push_back({Bytes(key), amount});
  }

  // Neighbours are joined up to the grain, so that there are no more samples than the cuts need.
  void sampleList(const Segment& entry) {
    if (entry.newer_than == 0 && take(entry.first_key, entry.last_key, amount(entry))) return;
    const auto list = cache_.list(entry);
    std::vector<const Segment*> others;
    for (const Chain& lane : list->lanes) {
      bool joins = false;
      for (const auto& [segment, unused] : lane) {
        if (!entry.shows(*segment) || !range_.overlaps(*segment)) continue;
        const uint64_t more = amount(*segment);
        const bool is_whole = more <= grain_ && range_.covers(*segment);
        if (!is_whole) {
          others.push_back(segment);
        } else if (joins && samples_.back().amount + more <= grain_) {
          samples_.back().amount += more;
        } else {
          samples_.push_back({segment->first_key, more});
        }
        joins = is_whole;
      }
    }
    parallelFor(others.size(), kReadsInList, [&](size_t i) { sampleSegment(*others[i]); });
  }

  void sampleSegment(const Segment& segment) {
    if (take(segment.first_key, segment.last_key, amount(segment))) return;
    if (segment.object.empty()) {
      const Block block(segment.inlined);
      for (const Row& row : block.rows()) add(row.key, amount(1, row.value.size()));
      return;
    }
    const auto index = cache_.index(segment, false);
    const std::vector<Row>& leaves = index->top.rows();
    for (size_t number = 0; number < leaves.size(); ++number) {
      const BlockPointer below = pointerAt(index->top, number);
      const ByteView last = number + 1 < leaves.size() ? leaves[number + 1].key : segment.last_key;
      if (take(leaves[number].key, last, amount(below.rows, below.work))) continue;
      const BlockHandle leaf = cache_.leaf(segment, *index, number);
      for (size_t slot = 0; slot < leaf->rows().size(); ++slot) {
        const BlockPointer block = pointerAt(*leaf, slot);
        add(leaf->rows()[slot].key, amount(block.rows, block.work));
      }
    }
    yieldIfBusy();
  }

  SegmentCache::State& cache_;
  const KeyRange& range_;
  Division::Measure measure_;
  uint64_t grain_;
  std::vector<Sample> samples_;
};

uint64_t sum(const std::vector<Sample>& samples) {
  uint64_t total = 0;
  for (const Sample& sample : samples) total += sample.amount;
  return total;
}

std::vector<const Segment*> segmentsIn(const std::vector<Chain>& chains, const KeyRange& range) {
  std::vector<const Segment*> segments;
  for (const Chain& chain : chains) {
    const auto lastKey = [](const ChainLink& link) { return ByteView(link.entry->last_key); };
    auto next = std::ranges::lower_bound(chain, ByteView(range.from), {}, lastKey);
    for (; next != chain.end() && range.overlaps(*next->entry); ++next) {
      if (next->lane == 0) segments.push_back(next->entry);
    }
  }
  return segments;
}

}  // namespace

uint64_t pieceWork(SegmentCache& cache, const Table& table) {
  constexpr uint64_t kPiecesWanted = 96;
  constexpr uint64_t kLeastPiece = 256 * kKiB;
  constexpr uint64_t kMostPiece = 24 * kMiB;
  // Rather than leave one walker with all of a small table, requests may have a quarter of their worth.
  constexpr uint64_t kFewestPieces = 8;
  const uint64_t work = mergeWork(table);
  const uint64_t worth = overlapDepth(table) * 2 * cache.state().pageBytes();
  const uint64_t by_requests = std::clamp(work / kFewestPieces, worth / 4, worth);
  return std::min(std::max({work / kPiecesWanted, kLeastPiece, by_requests}), kMostPiece);
}

std::vector<KeyRange> divideChains(SegmentCache::State& cache, const std::vector<Chain>& chains, const KeyRange& range,
                                   const Division& division) {
  const std::vector<const Segment*> segments = segmentsIn(chains, range);
  uint64_t at_most = 0;
  for (const Segment* segment : segments) {
    at_most += division.measure == Division::kRows ? segment->rows : mergeWork(*segment);
  }
  if (at_most / 2 < division.least) return {range};
  const uint64_t total = sum(Sampler(cache, range, division.measure, UINT64_MAX).sample(segments));
  const uint64_t count = std::min<uint64_t>(division.most_ranges, total / std::max<uint64_t>(division.least, 1));
  if (count < 2) return {range};

  // Each chain may misplace one grain at a cut.
  const uint64_t grain = total / count / (chains.size() + 4);
  std::vector<Sample> samples = Sampler(cache, range, division.measure, grain).sample(segments);
  std::ranges::sort(samples);

  std::vector<KeyRange> ranges = {range};
  uint64_t left = sum(samples);
  uint64_t taken = 0;
  for (const Sample& sample : samples) {
    const ByteView cut = ByteView(sample.key).substr(0, division.group_bytes > 0 ? division.group_bytes : Bytes::npos);
    const uint64_t ranges_left = count - ranges.size() + 1;
    const bool full = taken > 0 && taken + sample.amount / 2 >= left / ranges_left;
    if (ranges_left > 1 && full && cut > ranges.back().from && !samples.front().key.starts_with(cut)) {
      ranges.back().to = cut;
      ranges.push_back({Bytes(cut), range.to});
      left -= std::exchange(taken, 0);
    }
    taken += sample.amount;
  }
  return ranges;
}

}  // namespace sheaf
