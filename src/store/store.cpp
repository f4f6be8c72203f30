#include "base/error.h"
#include "store/backends.h"

namespace sheaf {

std::unique_ptr<Store> openStore(const std::string& location) { return makeDirectoryStore(location); }

void failMissingObject(const std::string& key) { fail(Fault::kNotFound, "object {} is missing from the store", key); }

void failShortObject(const std::string& key) { fail(Fault::kDamaged, "object {} is cut short", key); }

}  // namespace sheaf
