#pragma once

#include "base/error.h"

namespace sheaf {

// Nobody knows whether a write has landed, or will: the store has sat on it for long, as MinIO does for two minutes
// with each key that a lost member was writing, or its last request got no clear answer. So its key is spent,
// and the object must be written under a new one. Only the calls of an Upload may be repeated.
class WriteBlocked : public Error {
 public:
  explicit WriteBlocked(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

// The one request that a store has risked for a plan, a checkpoint, a working segment, a resume point or a history is
// late, or has not clearly succeeded. The store keeps these rare. Within the S3 store, a part spends its upload in the
// same way.
class KeySpent : public WriteBlocked {
 public:
  using WriteBlocked::WriteBlocked;
};

// `write` must draw new keys each time.
template <typename Write>
auto underNewKeys(const Write& write) {
  while (true) {
    try {
      return write();
    } catch (const KeySpent&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

}  // namespace sheaf
