#pragma once

// The view of a backup lasts as long as its run, and so may outlast the command that made it.

#include "backup/state.h"
#include "engine/run.h"

namespace sheaf {

// Sets `parameters.view` and calls `back_up`. The view is the open run's, if that is still there, or else a new one.
// Afterwards it is released, unless an open run needs it. A failure to release it is only a warning.
void withView(Workspace& workspace, const ViewCommands& commands, BackupParameters& parameters,
              const std::function<void()>& back_up);

}  // namespace sheaf
