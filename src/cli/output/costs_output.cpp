#include "cli/output/costs_output.h"

namespace sheaf {

Json stagesJson(const Costs& costs) {
  Json stages = Json::array();
  for (const StageCost& cost : costs) {
    Json stage{{"name", cost.name}, {"seconds", cost.seconds()}};
    for (const auto& [name, field] : kTrafficFields) stage[name] = cost.traffic.*field;
    stages.push_back(std::move(stage));
  }
  return stages;
}

}  // namespace sheaf
