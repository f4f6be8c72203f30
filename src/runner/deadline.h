#pragma once

// Ending a backup with a snapshot before its work is done (docs/nights.md), and the runs that a night finds open.

#include "backup/run/parameters.h"
#include "runner/runner.h"

namespace sheaf {

// Whether the open run of a backup will look no further at the source: it is winding down, or has come to its seal.
bool isEnding(Workspace& workspace, const Run& run);

// Whether a backup began too long before a command to stand for that command's own. A repeat after Ctrl-C is in time.
bool isOlderThanCommand(const Run& run, Time command_began);

// An ending run cannot be the night's own, which must see the source as it is now. If it was stopped, this publishes
// it: one that was winding down also without the source, if that is not as it was. It has then done the --full or
// --rescan that `wanted` may repeat. It also ends a stopped run that its own user has twice been unable to resume.
void finishEndingRun(Caller& caller, Runner& runner, BackupParameters& wanted);

// If a run that reads less than `wanted` is at work, waits until it is not, and returns true.
bool outwaitLesserRun(Workspace& workspace, const BackupParameters& wanted);

// Concludes a decided run of any kind, with no call to a backup's source.
RunReport finishWithoutSource(Runner& runner, const Run& run);

// Closes an open backup at once, with no call to its source.
RunReport closeWithoutSource(Caller& caller, Runner& runner, const Run& run);

}  // namespace sheaf
