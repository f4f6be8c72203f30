#pragma once

// One check: what it reads, and the quick one that follows if it was resumed and has missed something.

#include "runner/scratch_run.h"

namespace sheaf {

struct CheckRequest {
  bool read_data = false;
  uint64_t instalments = 0;  // unless zero, it reads the next of so many parts
  bool repair = false;
  std::string copy;  // see CheckParameters
  bool skip_offline = false;
};

struct CheckOutcome {
  RunReport report;      // if it has finished, CheckFindings reads its result from the scratch
  bool repeats = false;  // the next instalment would read the same part, since the place could not be noted
};

CheckOutcome runCheck(Repository& repository, ScratchRun& scratch, const CheckRequest& request);

// For a caller that has mended records since the run's conclusion counted them.
void noteProblemsLeft(Repository& repository, uint64_t problems);

}  // namespace sheaf
