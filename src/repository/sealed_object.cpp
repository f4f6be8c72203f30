#include "repository/sealed_object.h"

#include <algorithm>

#include "store/listing_lag.h"

namespace sheaf {

std::vector<std::string> listKeys(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  store.listThoroughly(folder, [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  if (hasTwin(folder)) {
    store.listThoroughly(twinKey(folder), [&](const Store::Entry& entry) { keys.emplace_back(firstKey(entry.key)); });
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

std::vector<std::string> awaitKeys(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  awaitListed(store, "anything under " + folder, [&] { return !(keys = listKeys(store, folder)).empty(); });
  return keys;
}

}  // namespace sheaf
