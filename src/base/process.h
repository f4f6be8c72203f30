#pragma once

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
};

// Runs this program again with `arguments`. The child dies with its parent.
std::unique_ptr<Process> spawnSelf(const std::vector<std::string>& arguments);

// In a child of spawnSelf(): the socket to the parent. Elsewhere it throws Error(kUsage).
std::unique_ptr<Stream> parentStream();

// The cores that this process may use.
unsigned usableCores();
std::string hostName();

}  // namespace sheaf
