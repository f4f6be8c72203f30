#pragma once

// Holds a stage's tasks to the tables that their row declares. Only tests turn this on.

#include <absl/functional/function_ref.h>

#include <set>

#include "engine/program.h"

namespace sheaf {

class TableUse {
 public:
  // Off by default, since it costs time, and could only stop a sound run (journal/parts-and-their-tables.md).
  static inline bool is_checked = false;

  struct Declared {
    std::string row;
    std::set<TableId> reads;
    std::set<TableId> writes;
  };

  // Rows up to `base_stamp` are an earlier snapshot's, which no stage changes, so any may read them.
  TableUse(Declared declared, const Tables& tables, uint64_t base_stamp, SegmentCache& cache);

  // Runs a task, and throws Error(kFailed) if it has used another table.
  void check(const Step& step, absl::FunctionRef<void()> task);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sheaf
