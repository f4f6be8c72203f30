#pragma once

// Numbers that a command shares with all processes that it starts, so that what one has learnt serves the others.
// They are hints: a process may die between two changes, and one that gets no shared memory has numbers of its own.

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/descriptor.h"

namespace sheaf {

// 0 at first. It lasts as long as the process.
std::atomic<int64_t>& sharedNumber(std::string_view name);

// For base/process.cpp. A child finds the memory at kInheritedNumbers, and the parent keeps it above that.
constexpr int kInheritedNumbers = 5;
const Descriptor& sharedNumbersMemory();
// Before any other use.
void inheritSharedNumbers();

}  // namespace sheaf
