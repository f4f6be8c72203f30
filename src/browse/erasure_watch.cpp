#include "browse/erasure_watch.h"

namespace sheaf {

void ErasureWatch::look() {
  const std::vector<Listed> listing = repository_.listing();
  std::set<std::string> erased_from;
  for (const Listed& listed : listing) {
    if (listed.edition() <= editionOf(listed.id)) continue;
    editions_[listed.id] = listed.edition();
    erased_from.insert(listed.source);
  }
  for (const Listed& listed : listing) {
    if (listed.forgotten() && erased_from.contains(listed.source)) withdrawn_.insert(listed.id);
  }
}

uint64_t ErasureWatch::editionOf(const std::string& id) const {
  const auto found = editions_.find(id);
  return found == editions_.end() ? 0 : found->second;
}

}  // namespace sheaf
