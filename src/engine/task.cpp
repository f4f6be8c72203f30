#include "engine/task.h"

namespace sheaf {

void addCounters(Counters& sum, const Counters& more) {
  for (const auto& [name, amount] : more) sum[name] += amount;
}

void addTables(Tables& sum, const Tables& more) {
  for (const auto& [id, segments] : more) sum[id].insert(sum[id].end(), segments.begin(), segments.end());
}

uint64_t counter(const Counters& counters, std::string_view name) {
  const auto found = counters.find(name);
  return found == counters.end() ? 0 : found->second;
}

}  // namespace sheaf
