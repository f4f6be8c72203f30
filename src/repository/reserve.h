#pragma once

// Some room that backups may not use, so that abort, forget and prune can still write once a disk is full.

#include "store/store.h"

namespace sheaf {

// The objects that it consists of.
std::vector<std::string> reserveKeys();
// Sets it aside, unless that is done. Throws Error(kNoSpace).
void keepReserve(Store& store);
// As much of it as fits, in a directory. For the end of a command that may have used it, before others take the room.
void regainReserve(Store& store);
void releaseReserve(Store& store);
// Runs `write`, which must bear repeating. If there is no space, gives the reserve up and runs it again.
void withReserve(Store& store, const std::function<void()>& write);

}  // namespace sheaf
