#include "engine/table_use.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace sheaf {

struct TableUse::State {
  // A reader knows only segments, and several tables may hold the same one.
  void noteRead(const Segment& segment) {
    if (running == 0 || segment.max_stamp <= base_stamp) return;
    const auto isSame = [&](const Segment& own) {
      return own.object == segment.object && own.inlined == segment.inlined;
    };
    std::vector<TableId> holders;
    for (const auto& [id, table] : tables) {
      if (std::ranges::any_of(table, isSame)) holders.push_back(id);
    }
    if (!holders.empty() && std::ranges::none_of(holders, [&](TableId id) { return declared.reads.contains(id); }))
      undeclared.insert(fmt::format("reads table {}", fmt::join(holders, " or ")));
  }

  Declared declared;
  Tables tables;
  uint64_t base_stamp = 0;
  size_t running = 0;
  std::set<std::string> undeclared;
};

TableUse::TableUse(Declared declared, const Tables& tables, uint64_t base_stamp, SegmentCache& cache)
    : state_(std::make_shared<State>(std::move(declared), tables, base_stamp)) {
  cache.watchReads([state = state_](const Segment& segment) { state->noteRead(segment); });
}

void TableUse::check(const Step& step, absl::FunctionRef<void()> task) {
  ++state_->running;
  const absl::Cleanup end = [&] { --state_->running; };
  task();
  for (const TableId id : step.writtenTables()) {
    if (!state_->declared.writes.contains(id)) state_->undeclared.insert(fmt::format("writes table {}", id));
  }
  if (state_->undeclared.empty()) return;
  fail(Fault::kFailed, "the row {:?} does not declare that it {}", state_->declared.row,
       fmt::join(state_->undeclared, ", and "));
}

}  // namespace sheaf
