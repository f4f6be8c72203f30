#pragma once

#include "browse/sequencer.h"
#include "browse/tree_walk.h"

namespace sheaf {

struct ListedEntry {
  Bytes path;
  ObjectId parent;
  ListedName listed;
};

// Appends the output for some entries that follow each other. Called on any thread.
using Render = std::function<void(Readers& readers, std::vector<ListedEntry> entries, std::vector<Part>& out)>;

// The work of rendering all below `directory`, in the order of walkTree(). `render` must outlive it.
Part listingWork(ObjectId directory, const Bytes& path, WalkOptions options, const Render& render);

// Appends an entry's line. Called on any thread.
using EntryFormat = std::function<void(const Bytes& path, const SnapshotEntry& entry, Bytes& out)>;

// Writes a line for each entry, in the order of walkTree(). A large tree is read and formatted on many cores.
void listInOrder(const Origin& origin, Readers& readers, ObjectId directory, const Bytes& path, WalkOptions options,
                 const EntryFormat& format, const Write& write);

}  // namespace sheaf
