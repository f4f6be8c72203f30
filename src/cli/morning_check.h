#pragma once

// All that needs attention in a repository, for `status --check` and the report (docs/morning-check.md).

#include "browse/projects.h"
#include "cli/session.h"
#include "monitor/space.h"

namespace sheaf {

struct Concern {
  const char* kind;    // for scripts
  std::string source;  // empty if it concerns the whole repository
  std::string message;
  std::string next_step;
};

struct CheckedSource {
  SourceStanding standing;
  bool is_retired = false;  // then it has no concerns, and none of the following
  ProjectCounts projects;
  std::optional<DrillRecord> drill;
};

struct MorningCheck {
  std::vector<Concern> concerns;  // the repository's first, and then those of each source
  std::vector<CheckedSource> sources;
  SourceNights nights;
  Space space;
  std::optional<CheckRecord> check;
};

// A project is late if it was last saved before `due`, and so is a copy that has had no pull since.
MorningCheck checkRepository(Session& session, Time due);

// "All is well", or "2 things need attention"
std::string headline(const MorningCheck& check);

}  // namespace sheaf
