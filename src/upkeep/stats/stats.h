#pragma once

// Counts the contents that the kept snapshots refer to, by project (docs/space.md). Each stored byte counts once, for
// the project that has it in the newest of them.

#include "engine/program.h"
#include "repository/repository.h"

namespace sheaf {

constexpr const char* kStatsKind = "stats";

struct StatsParameters {
  std::vector<SnapshotInfo> snapshots;  // extracts first, and then by their sequence
  std::string location;                 // sets apart the runs of two copies of one repository
  Time listed;
};
// Of all that are kept now.
StatsParameters statsParameters(Repository& repository);

// Before compression, and without holes.
struct ProjectBytes {
  uint64_t kept = 0;
  uint64_t newest = 0;  // the part of that which its source's newest snapshot has, outside `~lost`
};
// By source, and the project's path. The empty one stands for all that lies in no project.
using BytesByProject = std::map<std::pair<std::string, Bytes>, ProjectBytes>;
// `scratch` is of the workspace of the run that had this result.
BytesByProject bytesByProject(SegmentCache& scratch, ByteView result);

// `parameters` is an encoded StatsParameters. The run's workspace may be anywhere.
std::unique_ptr<Program> makeStats(Repository& repository, ByteView parameters, Services& services);

}  // namespace sheaf
