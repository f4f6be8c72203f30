#pragma once

#include "browse/sequencer.h"

namespace sheaf {

// Writes what is at the normal `path`, and all below, as a pax archive with hard links, holes, xattrs
// and ACLs. Members are named by their paths in the snapshot. `left_out` is told of sockets, which
// the format cannot hold, on any thread. After an error the archive has no end mark.
// Returns how many members have a layout or a project id, which it cannot hold either.
uint64_t writeTar(const Origin& origin, Readers& readers, const Bytes& path, const Write& write,
                  const std::function<void(const Bytes& path)>& left_out);

}  // namespace sheaf
