#pragma once

// How a machine that only lends itself finds its next run. All of these outlast an outage of the ledger.

#include "runner/runner.h"

namespace sheaf {

constexpr Duration kWaitPoll = 250ms;

// Until `find` gives one.
Run awaitRun(const std::function<std::optional<Run>()>& find);
// Any open run but `left`, an id. One that is at work comes first: a command that takes its sources in turn comes to a
// stopped run by itself, and is to be helped meanwhile.
Run awaitTurn(Workspace& workspace, const std::string& left);
// The run that takes this one's place within `gap`, as when a restore starts anew.
std::optional<Run> findReplacement(Workspace& workspace, const Run& run, Duration gap);

// A backup whose run another command's deadline cuts short goes on with a new one. It notes that for those who wait.
void noteSequel(Workspace& workspace, const Run& run);
bool hasSequel(Workspace& workspace, const Run& run);

}  // namespace sheaf
