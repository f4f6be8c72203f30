#include "engine/excerpt.h"

#include <algorithm>

#include "engine/merge_task.h"

namespace sheaf {
namespace {

// More take a good part of a page, which is then worth its own request.
constexpr size_t kMostRowsOfKey = 1024;

// The copies bear the stamp of the merge's stage, so they beat all older rows, and lose to all later ones.
Table rowsNow(const Tables& stage, const ExcerptTables& tables) {
  Table rows = tableOf(stage, tables.rows);
  if (rows.empty()) return {};
  const uint64_t stamp = std::ranges::min(rows, {}, &Segment::min_stamp).min_stamp;
  append(rows, newerThan(tableOf(stage, tables.of), stamp));
  return rows;
}

// Leaves the other keys.
std::vector<Bytes> takeCovered(TableReader& covered, std::vector<Bytes>& keys) {
  std::vector<Bytes> taken;
  Cursor rows = covered.scanKeys(keys);
  for (Bytes& key : std::exchange(keys, {})) {
    rows.seek(key);
    (rows.row() != nullptr && rows.row()->key == key ? taken : keys).push_back(std::move(key));
  }
  return taken;
}

}  // namespace

void addExcerpt(std::vector<Task>& tasks, const ExcerptTables& tables, const Table& wanted) {
  for (Task& task : tasks) {
    if (task.kind != kMergeKind || wanted.empty()) continue;
    auto merge = decode<Merge>(task.state);
    if (merge.output != tables.of || !merge.hidden_stamp || merge.action == Merge::kPassOn) continue;
    merge.excerpt = tables;
    merge.wanted = wanted;
    task.state = encode(merge);
  }
}

ExcerptWriter::ExcerptWriter(SegmentCache& cache, const ExcerptTables& tables, const Table& wanted,
                             const KeyRange& range, Step& step)
    : tables_(tables), reader_(cache, wanted), wanted_(reader_.scan(range)), step_(step) {}

void ExcerptWriter::pass(const Row& row) {
  const ByteView key = row.key.substr(0, tables_.key_bytes == 0 ? ByteView::npos : tables_.key_bytes);
  const bool is_first = std::exchange(is_first_, false);
  bool copies = false;
  for (; wanted_.row() != nullptr; wanted_.next(), is_whole_ = true, rows_ = 0) {
    const int order = wanted_.row()->key.compare(key);
    if (order > 0) break;
    is_whole_ &= !is_first;
    if (order == 0) {
      is_whole_ &= ++rows_ <= kMostRowsOfKey;
      copies |= is_whole_;
      break;
    }
    if (is_whole_) step_.put(tables_.covered, wanted_.row()->key, {});
    copies |= rows_ == 0;
  }
  if (copies) row.deleted ? step_.erase(tables_.rows, row.key) : step_.put(tables_.rows, row.key, row.value);
}

Excerpt::Excerpt(SegmentCache& cache, const Tables& stage, const ExcerptTables& tables)
    : covered(cache, tableOf(stage, tables.covered)), rows(cache, rowsNow(stage, tables)) {}

ExcerptJoin::ExcerptJoin(TableReader& table, Excerpt& excerpt, std::vector<Bytes> keys)
    : covered_(takeCovered(excerpt.covered, keys)),
      in_excerpt_(excerpt.rows.scanKeys(covered_)),
      in_table_(table.scanKeys(std::move(keys))) {}

Cursor& ExcerptJoin::seek(ByteView key) {
  Cursor& cursor = std::ranges::binary_search(covered_, key) ? in_excerpt_ : in_table_;
  cursor.seek(key);
  return cursor;
}

}  // namespace sheaf
