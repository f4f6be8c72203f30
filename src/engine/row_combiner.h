#pragma once

#include "engine/output.h"
#include "table/buffered_sink.h"

namespace sheaf {

// Gathers the rows of a job's small reports, and seals them together at its checkpoints. So a run's segments follow its
// rows, and not its walkers or their steals. No call waits.
class RowCombiner : private ObjectSink {
 public:
  RowCombiner(Sealer& sealer, std::string run) : sealer_(sealer), keys_(std::move(run)) {}

  // Throws Error(kDamaged), and then adds none.
  void add(const PackedRows& rows);
  void add(TableId table, const RowBuffer& rows);
  size_t bytes() const;
  // gatherLoose() for each table. The next seal() returns the lists.
  Table gather(Tables& tables);
  // Adds the segments to `results`, and returns the objects that hold them.
  std::vector<Object> seal(Results& results, const std::vector<TableId>& working_tables);
  void clear() { rows_.clear(); }

 private:
  std::string newKey(const ObjectKind& kind) override { return keys_.newKey(kind); }
  void add(std::string key, Buffer bytes) override { objects_.push_back({std::move(key), std::move(bytes)}); }

  Sealer& sealer_;
  BufferedSink keys_;
  std::map<TableId, RowBuffer> rows_;
  std::vector<Object> objects_;
};

}  // namespace sheaf
