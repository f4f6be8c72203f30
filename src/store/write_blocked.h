#pragma once

#include "base/error.h"

namespace sheaf {

// The store answers, but has sat on a write for long. MinIO does so for two minutes with each key that a lost member
// was writing. Repeating the call is allowed, but whoever can should write under a new key instead.
class WriteBlocked : public Error {
 public:
  explicit WriteBlocked(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

}  // namespace sheaf
