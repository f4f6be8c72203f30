#pragma once

#include <cstddef>

namespace sheaf {

// Asks the processor to load an object into its cache, without waiting. The pointer may be null, or stale.
template <typename T>
void prefetch(const T* object) {
  constexpr size_t kLineBytes = 64;
  if (object == nullptr) return;
  const char* const bytes = reinterpret_cast<const char*>(object);
  for (size_t offset = 0; offset < sizeof(T); offset += kLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof(T) - 1);
}

}  // namespace sheaf
