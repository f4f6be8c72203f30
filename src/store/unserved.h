#pragma once

#include "base/error.h"

namespace sheaf {

// Contents that the store has long failed to read. They may be lost, or their disk only away. The work goes on as it
// does after damage, but nobody may be told that they are damaged, or to give a snapshot up for them.
class Unserved : public Error {
 public:
  explicit Unserved(const std::string& message) : Error(Fault::kDamaged, message) {}
};

inline bool isUnserved(const Error& error) { return dynamic_cast<const Unserved*>(&error) != nullptr; }

}  // namespace sheaf
