#pragma once

#include <string>

#include "base/fiber.h"

namespace sheaf {

// Holds back a message that equals the last one, for a minute.
class RepeatFilter {
 public:
  bool passes(const std::string& message) {
    if (message == last_ && now() < silent_until_) return false;
    last_ = message;
    silent_until_ = now() + 60s;
    return true;
  }

 private:
  std::string last_;
  Instant silent_until_;
};

}  // namespace sheaf
