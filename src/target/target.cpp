#include "target/target.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

namespace sheaf {

bool replaces(Overwrite rule, const Rivalry& rivalry) {
  return rule == Overwrite::kAlways || (rule == Overwrite::kIfChanged && !rivalry.alike) ||
         (rule == Overwrite::kIfNewer && rivalry.saved > rivalry.found);
}

Bytes yardName(const TargetOptions& options) {
  return fmt::format("{}{:016x}", kYardPrefix, XXH3_64bits(options.restore.data(), options.restore.size()));
}

Bytes workshopName(const TargetOptions& options, Workshop workshop) {
  return options.attempt + (workshop == Workshop::kFiles ? "-files" : "-links");
}

bool isWorkshopOf(const std::string& attempt, ByteView name) { return name.starts_with(attempt + "-"); }

bool keepsOwnTime(const TargetOptions& options, uint32_t root_mode) {
  return options.overwrite == Overwrite::kNever && (root_mode & ALLPERMS & ~S_ISGID) != kUnfinishedMode;
}

}  // namespace sheaf
