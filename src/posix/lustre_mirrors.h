#pragma once

#include "posix/node.h"

namespace sheaf::posix::lustre {

// A part of one mirror of a file that does not hold its latest contents.
struct StaleComponent {
  uint32_t id = 0;
  uint64_t start = 0;
  uint64_t end = 0;
};

// Copies the file's contents into those, as `lfs mirror resync` does. It blocks, and throws Refusal. The file must not
// be open anywhere else.
void resyncMirrors(const Node& path, const std::vector<StaleComponent>& stale);

}  // namespace sheaf::posix::lustre
