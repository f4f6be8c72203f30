#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/network.h"

namespace sheaf {

// A child process with a socket to its parent. Destroying it kills and reaps it.
class Process {
 public:
  virtual ~Process() = default;
  virtual Stream& stream() = 0;
  // Kills it unless it has ended. True if it had crashed by itself, as on a bad address or abort().
  virtual bool stop() = 0;
  // What it shares with its parent (base/shared_memory.h), if anything.
  virtual const Descriptor* sharedMemory() { return nullptr; }
};

// Runs this program again with `arguments`. The child dies with its parent. Throws Error(kUnavailable) if
// there is no process id to be had, or this process would be left with too few descriptors for its own work.
std::unique_ptr<Process> spawnSelf(const std::vector<std::string>& arguments, Descriptor shared_memory = {});

// Names the limits that a process or a thread can run into.
constexpr const char* kNoProcessIds = "out of process ids (see `ulimit -u`, and the cgroup's pids.max)";

// In a child of spawnSelf(): the socket to the parent. Elsewhere it throws Error(kUsage).
std::unique_ptr<Stream> parentStream();
// Likewise, the memory that the parent shares with it. Empty if there is none.
Descriptor parentMemory();
// For a child that was given a pipe in its place: makes that the standard output, and keeps the socket from any program
// that it starts.
void takeParentsPipeAsOutput();
// Writes a byte to that socket, from any thread.
void tellParent(char byte);

// Calls `kill_children`, and waits until all children and their own have gone, so that none holds a mount any more.
// It gives up after a few seconds on one that hangs in the kernel.
void awaitDescendants(const std::function<void()>& kill_children);

// The cores that this process may use, by its affinity and its control groups' quota.
unsigned usableCores();
std::string hostName();

}  // namespace sheaf
