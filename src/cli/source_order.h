#pragma once

#include "cli/configuration.h"
#include "cli/session.h"

namespace sheaf {

// The order of a night. A source that has no whole snapshot yet, owes work or has an open run may take all of it. So
// the others go before it, and those of its kind go first in turn.
std::vector<const ConfiguredSource*> quickOnesFirst(Session& session,
                                                    const std::vector<const ConfiguredSource*>& sources);

}  // namespace sheaf
