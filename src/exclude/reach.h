#pragma once

// Nothing below an excluded directory is looked at, so a ! pattern can take nothing back there. This finds such
// patterns from the rules alone.

#include <string>
#include <vector>

namespace sheaf {

struct BlockedException {
  size_t exception = 0;   // the index of the ! pattern
  size_t blocker = 0;     // of an earlier one, which excludes a directory on its way
  std::string directory;  // as a pattern
  bool wholly = false;    // otherwise it still has an effect in some directories
};

// The patterns must be valid. A later pattern that overrules an exception is taken to be meant.
std::vector<BlockedException> findBlockedExceptions(const std::vector<std::string>& patterns);

// The ! patterns that take back a directory by its name, while an earlier pattern still excludes each file in it.
std::vector<BlockedException> findEmptiedExceptions(const std::vector<std::string>& patterns);

}  // namespace sheaf
