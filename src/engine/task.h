#pragma once

#include <map>
#include <string>

#include "base/codec.h"
#include "table/table.h"

namespace sheaf {

// One bounded step of work: well under a second, and a few MiB. Larger work returns its pieces, and
// its own remainder, as new tasks. A walker runs its newest task first, and gives away its oldest.
// A task may run more than once, so its effects outside the Step must bear repeating.
struct Task {
  uint8_t kind = 0;     // below kFirstEngineKind, and otherwise the program's own
  uint32_t weight = 1;  // its share of Worker::width() while it runs
  Bytes state;
};

constexpr uint8_t kFirstEngineKind = 240;

template <typename Kind, typename State>
Task makeTask(Kind kind, const State& state, uint32_t weight = 1) {
  return {static_cast<uint8_t>(kind), weight, encode(state)};
}

using TableId = uint8_t;
using Tables = std::map<TableId, Table>;

// Sums over committed tasks, modulo 2^64. The progress display knows "files", "directories",
// "files_read", "bytes_read" and "source_operations"; the engine counts "bytes_stored".
using Counters = std::map<std::string, uint64_t, std::less<>>;

// How many leads the run has had, up to the one that planned this stage.
constexpr std::string_view kLeadsCounter = "leads";
// By how many steps it has had to push harder for its deadline (engine/deadline.h).
constexpr std::string_view kHasteCounter = "haste";

void addCounters(Counters& sum, const Counters& more);
void addTables(Tables& sum, const Tables& more);
uint64_t counter(const Counters& counters, std::string_view name);

}  // namespace sheaf
