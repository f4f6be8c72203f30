#pragma once

#include "base/time.h"

namespace sheaf {

// For how long the oldest call of this thread's fibers to offload() has been out. One to a mount whose server is gone
// never returns, and cannot be cancelled.
Duration longestBlockingCall();

}  // namespace sheaf
