#pragma once

#include "repository/repository.h"

namespace sheaf {

// By --time, or by the view that it has read. Any other has later contents than all that were made before it.
bool isDatedByItself(const Snapshot& snapshot);
bool isDatedByItself(Repository& repository, const SnapshotInfo& info);

}  // namespace sheaf
