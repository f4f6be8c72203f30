#pragma once

// The one rule by which a command opens a run, or takes up the open run of that name:
//
// 1. A run of another revision is refused, with the name of the release that began it.
// 2. One that has lost a part of what it stored is given up.
// 3. Otherwise Program::mayResume() decides, and a run that goes on keeps the parameters that it began with.
// 4. A run is given up only if it has not moved on since the program looked at it.
// 5. If another command opens a run first, the same rule is applied to that one.

#include "engine/run.h"

namespace sheaf {

struct NewRun {
  std::string id = randomName();
  Bytes parameters;
  Stage start;  // see openRun()
};

// The caps that a command was given.
struct LimitOptions {
  std::optional<uint64_t> operations;
  std::optional<uint64_t> bytes;
  std::optional<bool> greedy;

  bool operator==(const LimitOptions&) const = default;
  // `limits`, but for the caps that were given.
  Limits over(const Limits& limits) const {
    return {.operations_per_second = operations.value_or(limits.operations_per_second),
            .bytes_per_second = bytes.value_or(limits.bytes_per_second),
            .greed = !greedy   ? limits.greed
                     : *greedy ? Greed::kGreedy
                               : Greed::kNone};
  }
};

struct RunRequest {
  std::string name;
  std::string kind;
  Bytes parameters;
  // Called before a run is opened or given up: does what only a new run needs. An id is offered to the ledger only
  // once, so it is called again for each further attempt.
  std::function<void(NewRun&)> prepare;
  // Whether the run has work in the mount at this path below its directory. If unset, it may have.
  std::function<bool(ByteView)> works_in;
  // They hold from a new run's first moment. applyLimits() must still follow.
  LimitOptions limits;
  bool outlives_ledger = false;  // so it has a resume point by the time it is returned
  // Called for a new run that outlives its ledger, so that its first point has the deadline.
  std::function<void(const Run&)> set_deadline;
};

struct OpenedRun {
  Run run;  // with its parameters; other machines may have ended it already
  bool resumed = false;
  bool outdated = false;  // once it has ended, ask again
  std::string remark;     // for the user
  std::string replaced;   // the id of the run that was given up for it
};

// Throws if the open run may neither go on nor be replaced.
OpenedRun openOrResume(Workspace& workspace, const RunRequest& request, const ProgramFactory& factory);

// Changes only the caps that are given with another value than the run was last given. So neither the command that
// opened it nor one that is merely repeated undoes a `sheaf limit`. Returns the caps that now hold.
Limits applyLimits(Workspace& workspace, const OpenedRun& opened, LimitOptions given);

}  // namespace sheaf
