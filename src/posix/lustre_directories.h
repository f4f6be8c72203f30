#pragma once

// Which metadata servers hold a directory on Lustre, and its default for subdirectories. Calls block.

#include "posix/node.h"

namespace sheaf::posix::lustre {

// Sets the two counts of stripes, and what starts `native`.
void readStriping(const Node& directory, Layout& layout);
// These three return 0 or an errno.
int makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& layout);
int makeForeignDirectory(const Node& parent, const Bytes& name, uint32_t mode, ByteView description);
int writeDefaultStriping(const Node& directory, const Layout& layout);

// What follows the part of `native` that readStriping() has set.
ByteView afterStriping(ByteView native);

}  // namespace sheaf::posix::lustre
