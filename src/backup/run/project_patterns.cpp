#include "backup/run/project_patterns.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {

std::vector<Bytes> projectPatterns(const std::vector<Bytes>& given) {
  return given.empty() ? std::vector<Bytes>{"/*"} : given;
}

ExcludeRules projectRules(const std::vector<Bytes>& given) {
  for (const Bytes& pattern : given) {
    if (std::ranges::count(globsOf(pattern), "**") == 0) continue;
    fail(Fault::kUsage,
         "the pattern {:?} for projects must start at the source's root and have no '**', as in '/home/*'", pattern);
  }
  return ExcludeRules(projectPatterns(given));
}

}  // namespace sheaf
