#pragma once

// Taking a name from a file. A write may reach that in the instant before, and is kept (limbo.h). Calls return 0 or an
// errno, and throw TargetError.

#include "restore/worker.h"

namespace sheaf::restoring {

struct Holder {
  ByteView name;
  TargetObject& object;
  const LastLook& seen;
  bool goes_as_original = false;  // and so must still be one at the last moment
};

// A file that is whole, in a staging directory.
struct Heir {
  TargetObject& object;
  TargetObject& staging;
  ByteView temporary;
};

// EEXIST if the name holds anything but `old`, as it was seen. The heir may be gone then. ENOTSUP if the target
// can neither exchange the two nor link `old`, which must then be removed first.
int replaceUnlessWritten(Context& context, OpenDirectory& directory, const Holder& old, const Heir& heir);
// Likewise ENOENT.
int removeUnlessWritten(Context& context, OpenDirectory& directory, const Holder& old);

}  // namespace sheaf::restoring
