#include "repository/removals.h"

#include "base/retry.h"

namespace sheaf {

bool Removals::hasGone(const std::string& key) {
  const std::string folder = key.substr(0, key.rfind('/') + 1);
  bool has_gone = false;
  tolerate(Fault::kDamaged, [&] {
    if (tolerate(Fault::kNotFound, [&] { store_.size(key); })) return;
    if (!listed_.contains(folder) || listed_[folder].contains(key)) {
      std::set<std::string> keys;
      store_.list(folder, [&](const Store::Entry& entry) {
        if (entry.key.find('/', folder.size()) == std::string::npos) keys.insert(entry.key);
      });
      listed_[folder] = std::move(keys);
    }
    has_gone = !listed_[folder].contains(key);
  });
  return has_gone;
}

}  // namespace sheaf
