#pragma once

#include <functional>

namespace sheaf::simfs {

// Runs body(0) to body(count - 1), each as a fiber on a thread of its own, and rethrows the first
// exception once all have ended. It blocks the caller's thread.
void runOnThreads(unsigned count, const std::function<void(unsigned)>& body);

}  // namespace sheaf::simfs
