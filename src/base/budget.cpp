#include "base/budget.h"

namespace sheaf {

Budget::Lease& Budget::Lease::operator=(Lease&& other) noexcept {
  release();
  budget_ = std::exchange(other.budget_, nullptr);
  amount_ = other.amount_;
  return *this;
}

void Budget::Lease::release() {
  if (budget_ == nullptr) return;
  budget_->used_ -= amount_;
  std::exchange(budget_, nullptr)->wakeWaiters();
}

Budget::Lease Budget::take(size_t amount) {
  if (queue_.empty() && fits(amount)) {
    used_ += amount;
    return {this, amount};
  }
  Waiter waiter{amount};
  queue_.push_back(&waiter);
  try {
    waiter.signal.await([&] { return waiter.granted; });
  } catch (const Cancelled&) {
    if (waiter.granted) used_ -= amount;
    std::erase(queue_, &waiter);
    wakeWaiters();
    throw;
  }
  return {this, amount};
}

void Budget::wakeWaiters() {
  for (; !queue_.empty() && fits(queue_.front()->amount); queue_.pop_front()) {
    Waiter& waiter = *queue_.front();
    used_ += waiter.amount;
    waiter.granted = true;
    waiter.signal.notifyOne();
  }
}

}  // namespace sheaf
