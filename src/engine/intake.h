#pragma once

// What a walker has read must be stored before its run can end. So near a deadline its job tells it how much it may
// send in all, and it starts no task whose contents would go beyond that (journal/bugs/short-nights/a-slow-link.md).

#include <array>
#include <deque>

#include "base/fiber.h"
#include "engine/task.h"

namespace sheaf {

// One walker's account of that. It outlasts the stages.
class Intake {
 public:
  // A task that has run for so long is no longer expected to bring anything, since its server may be down.
  static constexpr Duration kExpectedFor = 500ms;

  // Of the bytes of all objects that it has ever made.
  void limitTo(std::optional<uint64_t> bytes) { limit_ = bytes; }
  bool admits(const Task& task, size_t weight);
  bool expectsAny() const { return !expected_.empty(); }
  // Whether only sealing its packs can tell that it has room again.
  bool needsSealing() const { return limit_ && unsealed_ > 0 && made_ + unsealed_ >= *limit_; }

  // Returns a ticket for noteEnd().
  uint64_t noteStart(const Task& task, size_t weight);
  void noteEnd(uint64_t ticket);
  void noteRead(const Task& task, size_t weight, uint64_t bytes);
  void noteObject(uint64_t bytes);
  void noteSealed() { unsealed_ = 0; }

 private:
  struct Expected {
    uint64_t ticket = 0;
    Instant until;
    uint64_t bytes = 0;
  };

  uint64_t expectedOf(const Task& task, size_t weight) const;

  std::optional<uint64_t> limit_;
  uint64_t made_ = 0;
  uint64_t unsealed_ = 0;          // as they were read, before compression
  std::deque<Expected> expected_;  // oldest first
  uint64_t expected_bytes_ = 0;
  uint64_t tickets_ = 0;
  // What tasks have lately read for each unit of their weight: by kind, and the most of any.
  std::array<std::optional<uint64_t>, 256> of_kind_;
  uint64_t of_any_ = 0;
};

}  // namespace sheaf
