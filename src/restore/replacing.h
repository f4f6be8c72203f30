#pragma once

#include "restore/worker.h"

namespace sheaf::restoring {

// Moves `temporary` over `holder`, which was as `seen`. No rename has a condition, so a write may reach the holder
// in the instant before. Then the name gets that work back, and the result is EEXIST. Throws TargetError.
int replaceUnlessWritten(Context& context, OpenDirectory& directory, ByteView name, TargetObject& holder,
                         const LastLook& seen, TargetObject& staging, ByteView temporary);

}  // namespace sheaf::restoring
