#pragma once

// Where a snapshot's path to an entry may be more open than the place at which it was read, the entry is saved readable
// by its owner alone (docs/churn.md).

#include "backup/run/tables.h"

namespace sheaf {

// The second makes it root's.
enum class ClosedTo : uint8_t { kOthers, kOwnerToo };

// Also lists it, and has the next night read its true rights. Does nothing to an entry that admits no others anyway.
void closeAndList(Step& step, ObjectId id, ObjectRecord record, ClosedTo whom = ClosedTo::kOthers);

}  // namespace sheaf
