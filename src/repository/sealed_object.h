#pragma once

// Objects that are one sealed record, bound to their key. All of these see to twins.

#include "base/codec.h"
#include "crypto/sealer.h"
#include "repository/twins.h"

namespace sheaf {

template <typename T>
void putSealed(Store& store, Sealer& sealer, const std::string& key, const T& value) {
  putWithTwin(store, key, sealer.seal(key, encode(value)));
}

template <typename T>
T getSealed(Store& store, Sealer& sealer, const std::string& key) {
  T value;
  readEither(store, key, [&](ByteView sealed) {
    try {
      value = decode<T>(sealer.open(key, sealed));
    } catch (const Error& error) {
      fail(error.fault(), "{}: {}", key, error.what());
    }
  });
  return value;
}

// In order. Only for folders that hold few objects.
std::vector<std::string> listKeys(Store& store, const std::string& folder);
// Likewise, for a folder that should never be empty.
std::vector<std::string> awaitKeys(Store& store, const std::string& folder);

}  // namespace sheaf
