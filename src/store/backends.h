#pragma once

// The stores behind openStore(), and what they share.

#include "store/store.h"

namespace sheaf {

std::unique_ptr<Store> makeDirectoryStore(const std::string& path);

[[noreturn]] void failMissingObject(const std::string& key);
[[noreturn]] void failShortObject(const std::string& key);

}  // namespace sheaf
