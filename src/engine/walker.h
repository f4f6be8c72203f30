#pragma once

#include "base/network.h"
#include "engine/program.h"

namespace sheaf {

// A walker's life: runs the tasks that its daemon sends over `stream`, and streams back what they
// write. It only reads `store`. Returns when the daemon has gone, or after telling it of an error. Whatever is put
// into `warning` meanwhile is taken from there, and shown to the user.
void runWalker(Stream& stream, Store& store, Sealer& sealer, const ProgramFactory& factory,
               std::string* warning = nullptr, const Descriptor& shared_memory = {});

}  // namespace sheaf
