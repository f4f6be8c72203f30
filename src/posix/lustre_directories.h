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

// Whether this is one stripe of a directory, which only its FID leads to. Needs root.
bool isStripe(const Node& directory);
// The FIDs of a directory's stripes; none if it is not striped.
std::vector<ObjectId> stripesOf(const Node& directory);
// The path from `top` to a FID. A stripe has that of its directory. Nothing if it is gone or lies elsewhere.
std::optional<Bytes> pathOf(const Node& top, ObjectId id);

// What follows the part of `native` that readStriping() has set.
ByteView afterStriping(ByteView native);

}  // namespace sheaf::posix::lustre
