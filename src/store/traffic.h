#pragma once

// Counting what is asked of stores.

#include <array>

#include "store/store.h"

namespace sheaf {

// In calls of Store. A backend may need several requests for one, and its own repeats do not show.
struct Traffic {
  uint64_t reads = 0;  // of an object, of a part of one, or of its size; also if it is missing
  uint64_t bytes_read = 0;
  uint64_t writes = 0;  // objects
  uint64_t bytes_written = 0;
  uint64_t listings = 0;
  uint64_t removals = 0;  // objects

  Traffic& operator+=(const Traffic& more);
  bool operator==(const Traffic&) const = default;
};

inline constexpr std::array<std::pair<const char*, uint64_t Traffic::*>, 6> kTrafficFields{{
    {"reads", &Traffic::reads},
    {"read_bytes", &Traffic::bytes_read},
    {"writes", &Traffic::writes},
    {"written_bytes", &Traffic::bytes_written},
    {"listings", &Traffic::listings},
    {"removals", &Traffic::removals},
}};

// The same store, whose calls count towards takeTraffic().
std::unique_ptr<Store> countingTraffic(std::unique_ptr<Store> store);
// What this thread has asked of all such stores since the last call. However many take, each request is told once.
Traffic takeTraffic();
// For what another process has asked on behalf of this thread.
void noteTraffic(const Traffic& traffic);

}  // namespace sheaf
