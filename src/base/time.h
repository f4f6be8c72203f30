#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace sheaf {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of the monotonic clock, which means nothing to another machine.
using Instant = std::chrono::steady_clock::time_point;

// A calendar time: signed seconds since 1970, plus nanoseconds.
struct Time {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
  auto operator<=>(const Time&) const = default;
};

inline double toSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace sheaf
