#pragma once

// A log without cheap seeks is read by one stream, which can take longer than the night (journal/long-logs.md). So the
// lead copies a long one into the store, and clears it as it goes. The tasks then read the copies side by side.
//
// Before a deadline it stops in time to save what the copies name. A log that is still long then is *behind*: the
// catch-up does without its rest (silent_logs.h), and the next run goes on from there.

#include "backup/run/planner.h"

namespace sheaf {

// For the table of stages.
bool mayHaveLongLogs(Planner& run);
void copyLongLogs(Planner& run);

}  // namespace sheaf
