#pragma once

// The verdict of a restore. Both print the summary, and return the exit code.

#include "cli/output/restore_output.h"

namespace sheaf {

Exit concludeRestore(Session& session, Target& target, const RestoreParameters& parameters, RestoreSummary summary);
// For a restore in order that has ended without its command. That may be long ago, and this a call for a new one, of
// the snapshot `asked`. It cannot tell, so it changes nothing, but it is complete only if the target is.
Exit concludeLate(Session& session, Target& target, const RestoreParameters& parameters, const std::string& asked,
                  Counters counters);

}  // namespace sheaf
