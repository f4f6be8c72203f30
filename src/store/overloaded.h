#pragma once

#include "base/error.h"

namespace sheaf {

// The service itself keeps saying that it should be asked later. So its address is right.
class Overloaded : public Error {
 public:
  explicit Overloaded(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

}  // namespace sheaf
