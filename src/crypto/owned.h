#pragma once

#include <memory>

#include "base/bytes.h"

namespace sheaf {

// An object of a C library, with the function that frees it.
template <auto Free>
struct Freeing {
  template <typename T>
  void operator()(T* pointer) const {
    Free(pointer);
  }
};
template <typename T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;

inline const unsigned char* unsignedData(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
inline unsigned char* unsignedData(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

}  // namespace sheaf
