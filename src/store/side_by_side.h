#pragma once

#include "base/error.h"
#include "base/fiber.h"
#include "store/store.h"

namespace sheaf {

// Runs two series of requests, neither of which needs the other. Only a distant store gets them at once.
inline void sideBySide(const Store& store, const std::function<void()>& first, const std::function<void()>& second) {
  parallelFor(2, store.requestCostBytes() >= kMiB ? 2 : 1, [&](size_t i) { i == 0 ? first() : second(); });
}

// Runs series of reads at once. If several fail, it throws what the first of them in the list has thrown.
inline void askAtOnce(const std::vector<std::function<void()>>& reads) {
  std::vector<std::exception_ptr> failures(reads.size());
  Group asking;
  for (size_t i = 1; i < reads.size(); ++i) {
    asking.spawn([&, i] {
      try {
        reads[i]();
      } catch (const Error&) {
        failures[i] = std::current_exception();
      }
    });
  }
  reads.front()();
  asking.wait();
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace sheaf
