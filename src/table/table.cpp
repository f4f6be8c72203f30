#include "table/table.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <queue>

namespace sheaf {
namespace {

// The layers of one tier differ in size by less than 2^kTierBits.
constexpr int kTierBits = 4;

void shrink(size_t& size, const char* variable, size_t least) {
  const char* text = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  if (text != nullptr) size = std::clamp<size_t>(std::strtoull(text, nullptr, 10), least, size);
}

}  // namespace

TableShape& tableShape() {
  static TableShape shape = [] {
    TableShape chosen;
    shrink(chosen.segment_bytes, "SHEAF_TEST_SEGMENT_BYTES", 1);
    shrink(chosen.list_length, "SHEAF_TEST_LIST_LENGTH", 2);
    return chosen;
  }();
  return shape;
}

KeyRange prefixRange(ByteView prefix) {
  Bytes to(prefix);
  while (!to.empty() && to.back() == '\xff') to.pop_back();
  if (!to.empty()) to.back() = static_cast<char>(static_cast<uint8_t>(to.back()) + 1);
  return {Bytes(prefix), std::move(to)};
}

void append(Table& table, const Table& more) { table.insert(table.end(), more.begin(), more.end()); }

uint64_t rowCount(const Table& table) {
  uint64_t rows = 0;
  for (const Segment& segment : table) rows += segment.rows;
  return rows;
}

uint64_t storedBytes(const Table& table) {
  uint64_t bytes = 0;
  for (const Segment& segment : table) bytes += segment.size;
  return bytes;
}

bool hasList(const Table& table) { return std::ranges::any_of(table, &Segment::isList); }

uint64_t segmentCount(const Table& table) {
  uint64_t count = 0;
  for (const Segment& entry : table) count += entry.isList() ? entry.listed : 1;
  return count;
}

uint64_t mergeWork(const Table& table) {
  uint64_t work = 0;
  for (const Segment& segment : table) work += mergeWork(segment);
  return work;
}

int tierOf(uint64_t work) { return static_cast<int>(std::bit_width(work)) / kTierBits; }

size_t overlapDepth(const Table& table) { return splitIntoChains(table).size(); }

// A chain is reused as soon as it ends.
std::vector<Chain> splitIntoChains(const Table& table) {
  std::vector<const Segment*> entries(table.size());
  std::ranges::transform(table, entries.begin(), [](const Segment& entry) { return &entry; });
  std::ranges::sort(entries, {}, [](const Segment* entry) { return ByteView(entry->first_key); });
  using End = std::pair<ByteView, size_t>;
  std::priority_queue<End, std::vector<End>, std::greater<>> ends;
  std::vector<Chain> chains;
  for (const Segment* entry : entries) {
    for (size_t lane = 0; lane < entry->lanes(); ++lane) {
      size_t chain = chains.size();
      if (!ends.empty() && ends.top().first < entry->first_key) {
        chain = ends.top().second;
        ends.pop();
      } else {
        chains.emplace_back();
      }
      chains[chain].push_back({entry, lane});
      ends.emplace(entry->last_key, chain);
    }
  }
  return chains;
}

Table entriesOf(const Chain& chain) {
  Table table;
  for (const ChainLink& link : chain) table.push_back(*link.entry);
  return table;
}

Table overlapping(const Table& table, const KeyRange& range) {
  Table found;
  for (const Segment& segment : table) {
    if (range.overlaps(segment)) found.push_back(segment);
  }
  return found;
}

}  // namespace sheaf
