#include "engine/step.h"

namespace sheaf {

std::vector<TableId> Step::writtenTables() const {
  std::vector<TableId> ids;
  ids.reserve(rows_.size() + segments_.size());
  for (const auto& [id, rows] : rows_) ids.push_back(id);
  for (const auto& [id, segments] : segments_) ids.push_back(id);
  return ids;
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
