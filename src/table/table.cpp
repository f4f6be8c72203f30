#include "table/table.h"

#include <algorithm>
#include <queue>

namespace sheaf {
namespace {

// The chain of each segment, in the order of their first keys. A chain is reused as soon as it ends.
std::vector<std::pair<size_t, size_t>> assignChains(const Table& table, size_t& chains) {
  std::vector<std::pair<size_t, size_t>> places(table.size());
  for (size_t i = 0; i < table.size(); ++i) places[i].first = i;
  std::ranges::sort(places, {}, [&](const auto& place) { return ByteView(table[place.first].first_key); });
  using End = std::pair<ByteView, size_t>;
  std::priority_queue<End, std::vector<End>, std::greater<>> ends;
  chains = 0;
  for (auto& [index, chain] : places) {
    if (!ends.empty() && ends.top().first < table[index].first_key) {
      chain = ends.top().second;
      ends.pop();
    } else {
      chain = chains++;
    }
    ends.emplace(table[index].last_key, chain);
  }
  return places;
}

}  // namespace

KeyRange prefixRange(ByteView prefix) {
  Bytes to(prefix);
  while (!to.empty() && to.back() == '\xff') to.pop_back();
  if (!to.empty()) to.back() = static_cast<char>(static_cast<uint8_t>(to.back()) + 1);
  return {Bytes(prefix), std::move(to)};
}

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

size_t overlapDepth(const Table& table) {
  size_t chains = 0;
  assignChains(table, chains);
  return chains;
}

std::vector<Table> splitIntoChains(Table table) {
  size_t count = 0;
  const auto places = assignChains(table, count);
  std::vector<Table> chains(count);
  for (const auto& [index, chain] : places) chains[chain].push_back(std::move(table[index]));
  return chains;
}

Table overlapping(const Table& table, const KeyRange& range) {
  Table found;
  for (const Segment& segment : table) {
    if (segment.last_key >= range.from && (range.to.empty() || segment.first_key < range.to)) found.push_back(segment);
  }
  return found;
}

}  // namespace sheaf
