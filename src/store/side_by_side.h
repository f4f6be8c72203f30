#pragma once

#include "base/fiber.h"
#include "store/store.h"

namespace sheaf {

// Runs two series of requests, neither of which needs the other. Only a distant store gets them at once.
inline void sideBySide(const Store& store, const std::function<void()>& first, const std::function<void()>& second) {
  parallelFor(2, store.requestCostBytes() >= kMiB ? 2 : 1, [&](size_t i) { i == 0 ? first() : second(); });
}

}  // namespace sheaf
