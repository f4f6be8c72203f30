#include "engine/intake.h"

#include <algorithm>

namespace sheaf {

bool Intake::admits(const Task& task, size_t weight) {
  for (; !expected_.empty() && expected_.front().until <= now(); expected_.pop_front())
    expected_bytes_ -= expected_.front().bytes;
  if (!limit_) return true;
  // One task may always go beyond the limit, or a large one would never start.
  const uint64_t coming = expected_bytes_ > 0 ? expected_bytes_ + expectedOf(task, weight) : 0;
  return made_ + unsealed_ + coming < *limit_;
}

uint64_t Intake::noteStart(const Task& task, size_t weight) {
  const uint64_t bytes = limit_ ? expectedOf(task, weight) : 0;
  if (bytes == 0) return 0;
  expected_.push_back({++tickets_, now() + kExpectedFor, bytes});
  expected_bytes_ += bytes;
  return tickets_;
}

void Intake::noteEnd(uint64_t ticket) {
  const auto found = std::ranges::lower_bound(expected_, ticket, {}, &Expected::ticket);
  if (found == expected_.end() || found->ticket != ticket) return;
  expected_bytes_ -= found->bytes;
  expected_.erase(found);
}

void Intake::noteRead(const Task& task, size_t weight, uint64_t bytes) {
  unsealed_ += bytes;
  // It rises at once, and falls slowly.
  std::optional<uint64_t>& usual = of_kind_[task.kind];
  usual = std::max(bytes / weight, usual.value_or(0) * 7 / 8);
  of_any_ = std::max(of_any_, *usual);
}

void Intake::noteObject(uint64_t bytes) {
  made_ += bytes;
  unsealed_ -= std::min(unsealed_, bytes);
}

uint64_t Intake::expectedOf(const Task& task, size_t weight) const {
  return weight * of_kind_[task.kind].value_or(of_any_);
}

}  // namespace sheaf
