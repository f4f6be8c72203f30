#pragma once

#include <algorithm>

#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {

// Repeats `call` for as long as it throws Error(kUnavailable), telling `report` each time.
template <typename Call, typename Report>
auto persist(const Call& call, const Report& report) {
  for (Duration pause = 20ms;; pause = std::min<Duration>(2 * pause, 1s)) {
    try {
      return call();
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable) throw;
      report(error);
    }
    sleepFor(pause);
  }
}

template <typename Call>
auto persist(const Call& call) {
  return persist(call, [](const Error&) {});
}

// Runs `call`, and returns false if it threw an Error with this fault.
template <typename Call>
bool tolerate(Fault fault, const Call& call) {
  try {
    call();
    return true;
  } catch (const Error& error) {
    if (error.fault() != fault) throw;
    return false;
  }
}

}  // namespace sheaf
