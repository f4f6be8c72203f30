#pragma once

#include <deque>

#include "base/fiber.h"

namespace sheaf {

// A fair counting semaphore for fibers: bytes, requests, or 1 for a mutex.
class Budget {
 public:
  // Gives its share back when destroyed. It must not outlive the budget.
  class Lease {
   public:
    Lease() = default;
    Lease(Lease&& other) noexcept { *this = std::move(other); }
    Lease& operator=(Lease&& other) noexcept;
    ~Lease() { release(); }
    void release();

   private:
    friend class Budget;
    Lease(Budget* budget, size_t amount) : budget_(budget), amount_(amount) {}

    Budget* budget_ = nullptr;
    size_t amount_ = 0;
  };

  explicit Budget(size_t capacity) : capacity_(capacity) {}

  // Waits its turn. A request above the capacity is served once it has the budget to itself.
  [[nodiscard]] Lease take(size_t amount = 1);
  void resize(size_t capacity) {
    capacity_ = capacity;
    wakeWaiters();
  }
  size_t used() const { return used_; }

 private:
  struct Waiter {
    size_t amount = 0;
    bool granted = false;
    Signal signal;
  };

  bool fits(size_t amount) const { return used_ == 0 || used_ + amount <= capacity_; }
  void wakeWaiters();

  size_t capacity_;
  size_t used_ = 0;
  std::deque<Waiter*> queue_;
};

}  // namespace sheaf
