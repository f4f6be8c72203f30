#pragma once

// A program's stages as a table, and the one driver that works through such a table.
//
// `Run` is what the rows' functions are given. It has:
//   Stage& stage;
//   StageCursor& cursor;                     part of the program's stored state
//   bool merge(std::span<const TableId>);    plans merges of those tables that are too deep to read, if any

#include <algorithm>
#include <span>

#include "engine/partition.h"

namespace sheaf {

// Table ids from here on belong to the driver.
constexpr TableId kFirstInputTable = 128;
// The id under which a stage reads a table that it drains, while it writes that table anew.
constexpr TableId inputOf(TableId table) { return kFirstInputTable + table; }

// Where a run is in its table.
struct StageCursor {
  std::string row;        // an id; empty before the first row
  bool planned = false;   // the row's own tasks have run
  Counters counted;       // the run's counters when the row began
  uint32_t flags = 0;     // the row's
  std::string follow_up;  // the id of the one whose tasks run, if they are not the row's own
};

// The members are in the order in which the driver uses them. Any but the id may be left out.
template <typename Run>
struct StageRow {
  struct Jump {
    bool (*when)(Run&);  // null: always
    std::string_view to;
  };

  std::string_view id;            // stored with the run, so rows may be added and moved
  std::string_view shown;         // the phase that users see; a follow-up keeps that of its row
  uint32_t flags = 0;             // the program's own: all that its tasks know of the row; a follow-up likewise
  bool (*due)(Run&) = nullptr;    // if false, nothing is merged, drained or planned
  std::vector<TableId> reads;     // merged first
  std::vector<TableId> consults;  // its tasks read these too, as they are
  std::vector<TableId> drains;    // merged too, then moved to inputOf(), and dropped after the stage
  std::vector<TableId> writes;    // by its tasks
  void (*plan)(Run&) = nullptr;   // adds the stage's tasks, if there are any
  // kSent: those are background tasks, and the row goes on at once. kAwaited: the background tasks that are out count
  // as its tasks.
  BackgroundTasks background_tasks = BackgroundTasks::kNone;
  std::span<const StageRow> follow_ups;  // work that those tasks leave: the first with anything to do, again and again
  bool repeats = false;                  // the row is planned again until it has no tasks
  void (*finish)(Run&) = nullptr;        // draws its conclusions
  std::vector<Jump> jumps;               // the first that applies names the next row; otherwise it is the one below
};

// The lists one after another. They are of tables or of rows.
template <typename Item = TableId>
std::vector<Item> joined(std::initializer_list<std::vector<Item>> lists) {
  std::vector<Item> all;
  for (const std::vector<Item>& list : lists) all.insert(all.end(), list.begin(), list.end());
  return all;
}

template <typename Run>
std::vector<StageRow<Run>> withFlags(uint32_t flags, std::vector<StageRow<Run>> rows) {
  for (StageRow<Run>& row : rows) row.flags |= flags;
  return rows;
}

template <typename Run>
class StageDriver {
 public:
  using Row = StageRow<Run>;

  StageDriver(std::span<const Row> rows, Run& run) : rows_(rows), run_(run), stage_(run.stage), cursor_(run.cursor) {}

  // One call of Program::advance(). The last row must end the run.
  void advance() {
    stage_.tables.erase(stage_.tables.lower_bound(kFirstInputTable), stage_.tables.end());
    if (cursor_.row.empty()) enter(rows_.front());
    const auto row = find(cursor_.row);
    stage_.name = row->shown;
    cursor_.follow_up.clear();
    if (!cursor_.planned) {
      cursor_.counted = stage_.counters;
      cursor_.planned = plan(*row) != Planned::kMerges;
      return;
    }
    for (const Row& follow_up : row->follow_ups) {
      if (plan(follow_up) == Planned::kNothing) continue;
      cursor_.follow_up = follow_up.id;
      return;
    }
    if (row->repeats && plan(*row) != Planned::kNothing) return;
    if (row->finish) row->finish(run_);
    const auto jump = std::ranges::find_if(row->jumps, [&](const auto& each) { return !each.when || each.when(run_); });
    SHEAF_ASSERT(jump != row->jumps.end() || row + 1 != rows_.end());
    enter(jump != row->jumps.end() ? *find(jump->to) : row[1]);
  }

 private:
  enum class Planned : uint8_t { kNothing, kMerges, kTasks };

  auto find(std::string_view id) const {
    const auto row = std::ranges::find(rows_, id, &Row::id);
    if (row == rows_.end()) fail(Fault::kFailed, "the run is at a stage that this release lacks: {}", id);
    return row;
  }

  void enter(const Row& row) { cursor_ = {.row = std::string(row.id), .flags = row.flags}; }

  Planned plan(const Row& row) {
    if (row.due && !row.due(run_)) return Planned::kNothing;
    std::vector<TableId> inputs = row.reads;
    inputs.insert(inputs.end(), row.drains.begin(), row.drains.end());
    if (run_.merge(inputs)) return Planned::kMerges;
    for (const TableId table : row.drains) moveTable(stage_.tables, table, inputOf(table));
    if (row.plan) row.plan(run_);
    if (row.background_tasks == BackgroundTasks::kSent && !stage_.tasks.empty())
      stage_.background_tasks = BackgroundTasks::kSent;
    if (row.background_tasks == BackgroundTasks::kAwaited && stage_.background_tasks == BackgroundTasks::kOut)
      stage_.background_tasks = BackgroundTasks::kAwaited;
    return stage_.hasWork() ? Planned::kTasks : Planned::kNothing;
  }

  std::span<const Row> rows_;
  Run& run_;
  Stage& stage_;
  StageCursor& cursor_;
};

}  // namespace sheaf
