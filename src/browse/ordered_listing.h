#pragma once

#include "browse/tree_walk.h"
#include "repository/repository.h"

namespace sheaf {

// Appends an entry's line. Called on any thread.
using EntryFormat = std::function<void(const Bytes& path, const SnapshotEntry& entry, Bytes& out)>;

// Writes a line for each entry, in the order of walkTree(). A large tree is read and formatted on many cores.
void listInOrder(const RepositoryAccess& access, SnapshotReader& snapshot, ObjectId directory, const Bytes& path,
                 WalkOptions options, const EntryFormat& format, const std::function<void(ByteView)>& write);

}  // namespace sheaf
