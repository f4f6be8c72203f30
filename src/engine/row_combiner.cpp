#include "engine/row_combiner.h"

#include "engine/table_sink.h"
#include "table/lists.h"

namespace sheaf {

void RowCombiner::add(const PackedRows& rows) {
  std::map<TableId, RowBuffer> checked;
  for (const auto& [table, packed] : rows) checked[table].addPacked(packed);
  for (const auto& [table, buffer] : checked) add(table, buffer);
}

void RowCombiner::add(TableId table, const RowBuffer& rows) {
  if (!rows.empty()) rows_[table].append(rows);
}

size_t RowCombiner::bytes() const {
  size_t sum = 0;
  for (const auto& [table, rows] : rows_) sum += rows.memoryBytes();
  return sum;
}

Table RowCombiner::gather(Tables& tables) {
  Table listed;
  for (auto& [id, table] : tables) append(listed, gatherLoose(table, sealer_, *this));
  return listed;
}

std::vector<Object> RowCombiner::seal(Results& results, const std::vector<TableId>& working_tables) {
  for (auto& [table, rows] : std::exchange(rows_, {})) {
    TableSink sink(*this, working_tables, table);
    addTables(results.tables, {{table, rows.drain(sealer_, sink)}});
  }
  for (const Object& object : objects_) results.counters["bytes_stored"] += object.bytes.size();
  return std::exchange(objects_, {});
}

}  // namespace sheaf
