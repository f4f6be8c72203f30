#pragma once

// Telling a machine's lack of memory from other failures.

#include <cstdint>

namespace sheaf {

constexpr const char* kNoMemory = "this machine gives too little memory (see `ulimit -v` and `ulimit -d`)";

// UINT64_MAX if there is none.
uint64_t addressSpaceLimit();
// The system refuses a thread in the same words if it has no process id, and if it has no room for a stack.
bool lacksRoomForThread();

}  // namespace sheaf
