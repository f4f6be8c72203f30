#include "engine/step.h"

namespace sheaf {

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
