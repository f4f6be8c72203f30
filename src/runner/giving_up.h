#pragma once

#include "runner/runner.h"

namespace sheaf {

// A change log that may go on keeping records for a backup that was given up.
struct UnreleasedLog {
  std::string location;
  std::string source;
  std::string cause;
};

struct GivenUp {
  std::optional<RunReport> finished;  // it had done all of its work, and was finished instead
  std::optional<UnreleasedLog> log;
};

// Ends an open run of any kind, and lets go of what it holds. Throws if the run stays open, or has ended by itself.
GivenUp giveUpRun(Repository& repository, Runner& runner, const Run& run);

}  // namespace sheaf
