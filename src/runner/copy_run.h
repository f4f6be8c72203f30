#pragma once

// One pull: holding the origin's snapshots, driving the copy's run, and finding what it has left out.

#include "runner/runner.h"

namespace sheaf {

struct CopyOutcome {
  RunReport report;
  // The rest is known only if the run has finished.
  size_t holds = 0;                             // that the copy has taken over
  std::vector<Listed> passed_over;              // the copy never had them, and has a later one
  std::map<std::string, std::string> refusals;  // by source: why nothing of it was taken
};

// `origin` does without its ledger. An empty `source` means all.
CopyOutcome runCopy(Repository& origin, Caller& destination, const std::string& source, const RunnerOptions& options);

}  // namespace sheaf
