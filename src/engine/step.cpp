#include "engine/step.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kLeastHeldBytes = kKiB;

}  // namespace

Step::Step(uint64_t stamp, uint64_t* progress, Sealer& sealer, ObjectSink& sink)
    : stamp_(stamp),
      progress_(progress),
      sealer_(&sealer),
      sink_(&sink),
      most_row_bytes_(std::max(2 * tableShape().segment_bytes, kLeastHeldBytes)) {}

void Step::add(TableId table, const Row& row) {
  RowBuffer& rows = rows_[table];
  if (rows.memoryBytes() >= most_row_bytes_) attach(table, rows.drain(*sealer_, *sink_));
  rows.add(row);
}

std::vector<TableId> Step::writtenTables() const {
  std::vector<TableId> ids;
  ids.reserve(rows_.size() + segments_.size());
  for (const auto& [id, rows] : rows_) ids.push_back(id);
  for (const auto& [id, segments] : segments_) ids.push_back(id);
  return ids;
}

void Step::runPart(absl::FunctionRef<void(Step&)> work) {
  Step part(stamp_, progress_);
  absl::Cleanup add = [&] {
    for (const auto& [table, rows] : part.rows_) rows_[table].append(rows);
    addTables(segments_, part.segments_);
    std::ranges::move(part.spawned_, std::back_inserter(spawned_));
    for (const auto& [name, amount] : part.counts_) count(name, amount);
  };
  try {
    work(part);
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) std::move(add).Cancel();
    throw;
  }
}

void Step::count(std::string_view name, uint64_t amount) {
  for (auto& [counted, sum] : counts_) {
    if (counted.data() == name.data()) {
      sum += amount;
      return;
    }
  }
  counts_.emplace_back(name, amount);
}

}  // namespace sheaf
