#pragma once

#include <map>
#include <set>

#include "store/store.h"

namespace sheaf {

// Tells an object that has been removed from one that the store fails to give. It lists the object's folder, so ask
// only where a finding would be dropped.
class Removals {
 public:
  explicit Removals(Store& store) : store_(store) {}

  // Only if a read and a listing agree on that. It does not look at a twin.
  bool hasGone(const std::string& key);
  bool haveBothGone(const std::string& key) { return hasGone(key) && hasGone(twinKey(key)); }

 private:
  Store& store_;
  std::map<std::string, std::set<std::string>> listed_;  // by folder
};

}  // namespace sheaf
