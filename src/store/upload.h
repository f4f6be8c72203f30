#pragma once

#include <span>

#include "base/bytes.h"
#include "base/error.h"

namespace sheaf {

// One large object, written in parts. Nobody sees any of it before commit() has been called.
//
// For one fiber, but for putPart(). A call that throws Error(kUnavailable) may be repeated. Error(kNotFound) means that
// the parts are lost, and that the object must be written anew under another key: the store has dropped them, as it may
// after a long pause, or has left one unanswered.
class Upload {
 public:
  // Of every part but the last.
  static constexpr size_t kLeastPartBytes = 5 * kMiB;

  virtual ~Upload() = default;
  // Parts start at the next multiple of this after the one before. What lies between them reads as zeros.
  virtual size_t alignment() const { return 1; }
  virtual void append(ByteView part) = 0;
  // Not 0 if it also takes parts side by side, which must then all have this size but the last.
  virtual size_t evenPartBytes() const { return 0; }
  // In place of append(). Numbers start at 0, and `pieces` are the part's bytes, end to end.
  virtual void putPart(size_t /*number*/, std::span<const ByteView> /*pieces*/) { SHEAF_ASSERT(evenPartBytes() > 0); }
  // Durable on return, like Store::put().
  virtual void commit() = 0;
  // Frees the parts, in place of commit(), unless a request may still be on its way. Store::dropUpload() frees the
  // rest.
  virtual void abort() {}
};

inline uint64_t roundUp(uint64_t size, uint64_t multiple) { return (size + multiple - 1) / multiple * multiple; }

}  // namespace sheaf
