#pragma once

#include "backup/run/stand_ins.h"
#include "backup/walk/walk.h"

namespace sheaf {

// Equal within a run, and unlike any that an earlier night has made up. The sequence alone would not do, since a copy
// numbers its snapshots anew.
inline ObjectId newStandIn(Walk& walk, ByteView what) {
  const BackupState& state = walk.state;
  return standInFor(what, state.result.sequence + (state.base ? state.base_stamp << 32 : 0));
}

}  // namespace sheaf
