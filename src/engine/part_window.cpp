#include "engine/part_window.h"

#include <algorithm>

namespace sheaf {

void PartWindow::enter() {
  const Budget::Lease turn = queue_.take();
  changed_.await([this] { return in_flight_ + 1 <= size_; });
  ++in_flight_;
}

void PartWindow::leave() {
  --in_flight_;
  changed_.notifyAll();
}

void PartWindow::noteTime(Duration time) {
  // At the least window, a longer time is none of this job's doing: the store has become slower.
  if (size_ == least_ && time > quickest_) quickest_ += (time - quickest_) / 16;
  quickest_ = std::min(quickest_, time);
  const bool holds_back = queue_.used() > 0;
  if (holds_back && 2 * time <= 3 * quickest_) size_ = std::min(size_ + 1, most_);
  if (time > 2 * quickest_) size_ = std::max(size_ - 0.5, least_);
}

}  // namespace sheaf
