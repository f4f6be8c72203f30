#pragma once

// The places that a restore keeps its own data in: what they hold of it, and where they lie in its target.

#include "cli/session.h"
#include "restore/restore.h"
#include "runner/options.h"

namespace sheaf {

struct OpenRestore {
  std::string name;
  std::string run;
  std::string target;
  std::string snapshot;
};

// The last run of the same restore.
struct EarlierRun {
  bool open = false;
  bool aborted = false;
  std::optional<RestoreParameters> parameters;  // of an open one that this release can take up
  std::vector<OpenRestore> others;              // in that scratch
  std::string overtaken;  // the id of an open one whose files another restore may have replaced since
};
// It makes no scratch where the user has named none.
EarlierRun findEarlierRun(Session& session, const RunnerOptions& options, const std::string& name);

// Whether one of the targets holds the other.
bool targetsOverlap(const std::string& one, const std::string& other);
// Before a restore changes anything: has those of `others` whose work it may replace start anew when they are resumed.
void overtake(Session& session, const RunnerOptions& options, const RestoreParameters& parameters,
              const std::vector<OpenRestore>& others);

// The paths from the target to the repository, its ledger, the scratch and the cache. Throws Error(kUsage) if the
// target is part of one.
std::vector<Bytes> sparedPaths(Session& session, const RunnerOptions& options, const std::string& target);

}  // namespace sheaf
