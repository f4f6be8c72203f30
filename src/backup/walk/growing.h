#pragma once

// The instant of a file that grows (attempts.h has the proof). One task reads the first chunk and what is new at the
// end, until a size shows nothing unread, and then reads those two again: they are what a writer is likely to change.

#include "backup/walk/attempts.h"

namespace sheaf {

// Every byte below the attempt's size must have had its first reading, in an earlier stage.
void spawnInstant(Walk& walk, const Attempt& attempt, Step& step);
void runInstant(Walk& walk, Attempt attempt, Step& step);
void salvageInstant(Walk& walk, const Attempt& attempt, Step& step);

}  // namespace sheaf
