#include "engine/costs.h"

#include <algorithm>

#include "engine/merge.h"

namespace sheaf {
namespace {

const std::string kTrafficPrefix = "traffic/";

// A stage's counters are "cost/<its place>/<field>", and "cost/<its place>/stamp of <its name>".
std::string costPrefix(size_t place) { return fmt::format("cost/{}/", place); }
const std::string kMicroseconds = "microseconds";
const std::string kStampOf = "stamp of ";

uint64_t takeCounter(Counters& counters, const std::string& name) {
  const auto node = counters.extract(name);
  return node ? node.mapped() : 0;
}

void pack(Counters& counters, const std::string& prefix, const Traffic& traffic) {
  for (const auto& [name, field] : kTrafficFields) {
    if (traffic.*field > 0) counters[prefix + name] += traffic.*field;
  }
}

Traffic unpack(Counters& counters, const std::string& prefix) {
  Traffic traffic;
  for (const auto& [name, field] : kTrafficFields) traffic.*field = takeCounter(counters, prefix + name);
  return traffic;
}

}  // namespace

StageCost& costOf(Costs& costs, std::string_view name) {
  const auto found = std::ranges::find(costs, name, &StageCost::name);
  return found != costs.end() ? *found : costs.emplace_back(StageCost{std::string(name)});
}

void addCosts(Costs& sum, const Costs& more) {
  for (const StageCost& each : more) {
    StageCost& cost = costOf(sum, each.name);
    cost.microseconds += each.microseconds;
    cost.traffic += each.traffic;
  }
}

std::string costName(const Program& program, const Stage& stage) {
  const bool merges = !stage.tasks.empty() &&
                      std::ranges::all_of(stage.tasks, [](const Task& task) { return task.kind == kMergeKind; });
  return program.rowOf(stage) + (merges ? " (merge)" : "");
}

void packTraffic(Counters& counters, const Traffic& traffic) { pack(counters, kTrafficPrefix, traffic); }

Traffic unpackTraffic(Counters& counters) { return unpack(counters, kTrafficPrefix); }

void packCosts(Counters& counters, const Costs& costs) {
  for (size_t place = 0; place < costs.size(); ++place) {
    const StageCost& cost = costs[place];
    const std::string prefix = costPrefix(place);
    counters[prefix + kStampOf + cost.name] = cost.stamp;
    counters[prefix + kMicroseconds] = cost.microseconds;
    pack(counters, prefix, cost.traffic);
  }
}

Costs unpackCosts(Counters& counters) {
  Costs costs;
  while (true) {
    const std::string prefix = costPrefix(costs.size());
    const std::string before_name = prefix + kStampOf;
    const auto named = counters.lower_bound(before_name);
    if (named == counters.end() || !named->first.starts_with(before_name)) return costs;
    const auto stamp = counters.extract(named);
    costs.push_back({stamp.key().substr(before_name.size()), takeCounter(counters, prefix + kMicroseconds),
                     unpack(counters, prefix), stamp.mapped()});
  }
}

void CostMeter::charge(StageCost& cost) {
  const Instant began = std::exchange(since_, now());
  cost.microseconds += (since_ - began) / 1us;
  cost.traffic += takeTraffic();
}

}  // namespace sheaf
