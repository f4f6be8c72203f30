#pragma once

// Requests of a client that keeps what it has been told, as a Lustre client does for as long as it holds a lock.
//
// simfs calls no lock back. So such a client asks all the same, and the server charges nothing if it would repeat the
// answer that this holder got a moment ago. Answers are as coherent as under locks, and cost what they would there.

#include "simfs/client/protocol.h"

namespace sheaf::simfs {

// With a holder of 0 these are Plain and Named.
template <Op op>
struct CachedRequest {
  static constexpr Op kOp = op;
  Id id = 0;
  uint64_t holder = 0;
};

// For a holder, the Entry in the reply is followed by the Inode if that server has all of it.
struct CachedLookUp {
  static constexpr Op kOp = Op::kLookUp;
  Id directory = 0;
  ByteView name;
  uint64_t holder = 0;
};

}  // namespace sheaf::simfs
