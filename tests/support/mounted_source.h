#pragma once

#include "support/memory_source.h"

namespace sheaf {

struct MountQuirks {
  bool frozen = false;   // it says that it is a view
  bool coarse = false;   // as on sshfs, a directory has one time, in seconds, which its own renaming does not move
  Duration clock_lag{};  // by which, for all that it has shown, its clock may be behind
  std::function<void(ByteView path)> before_open = [](ByteView) {};
};

// The memory filesystem as a mount shows it: no log, and listings with inode numbers in place of ids. Unless ids can be
// opened, a handle holds a path, and fails once anything on that path has been renamed.
std::unique_ptr<Source> makeMountedSource(MemoryFilesystem& filesystem, Trust::Ids ids, const MountQuirks& quirks = {});

}  // namespace sheaf
