#pragma once

#include "cli/output/output.h"
#include "monitor/space.h"

namespace sheaf {

struct SpaceLine {
  const char* name;    // "Stored"
  std::string value;   // "1.5 TiB"
  std::string remark;  // may be empty
};
std::vector<SpaceLine> spaceLines(const Space& space);
Json spaceJson(const Space& space);

}  // namespace sheaf
