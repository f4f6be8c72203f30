#include "repository/sealed_object.h"

#include <algorithm>

#include "base/warnings.h"
#include "store/listing_lag.h"
#include "store/side_by_side.h"

namespace sheaf {

std::vector<std::string> listKeys(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  std::optional<Error> damage;
  bool shown = false;  // by a folder that could be listed to its end
  const auto list = [&](const std::string& listed) {
    bool any = false;
    try {
      store.listThoroughly(listed, [&](const Store::Entry& entry) {
        keys.emplace_back(listed == folder ? std::string_view(entry.key) : firstKey(entry.key));
        any = true;
      });
      shown |= any;
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged) throw;
      damage = error;
    }
  };
  hasTwin(folder) ? sideBySide(store, [&] { list(folder); }, [&] { list(twinKey(folder)); }) : list(folder);
  if (damage && !shown) fail(Fault::kDamaged, "{}", damage->what());
  if (damage) warnUser(fmt::format("{}; its twin was listed. The store's filesystem needs a repair", damage->what()));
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
