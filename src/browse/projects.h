#pragma once

// A snapshot's projects (docs/projects.md).

#include <set>

#include "base/fiber.h"
#include "browse/snapshot_reader.h"
#include "format/projects.h"
#include "repository/repository.h"

namespace sheaf {

struct Project {
  Bytes path;  // empty for all that lies in no project
  ProjectRow row;
};

// One that was last saved longer ago than this is late, unless the user gives another age.
constexpr int kUsualMaxAgeHours = 36;
inline Time usualDueTime() { return {wallClock().seconds - int64_t{kUsualMaxAgeHours} * 3600}; }

// In the order of their paths. Of a snapshot of an older release, all lies in no project.
std::vector<Project> readProjects(SnapshotReader& snapshot);
std::vector<Project> readProjects(Repository& repository, const SnapshotInfo& info);

// The paths of those that are unfinished, and of which `~lost` has files. If those have only been renamed, the
// project lacks them until a night has come to their new names.
std::set<Bytes> projectsWaitingInLost(Repository& repository, const SnapshotInfo& info,
                                      const std::vector<Project>& projects);

// The project that the path is, or lies in. A directory above the projects lies in none.
std::optional<Project> projectAt(SnapshotReader& snapshot, ByteView path);

// By its path, or else by the last part of that. Throws an Error if that fits none, or several.
const Project& projectNamed(const std::vector<Project>& projects, ByteView name);

// The worst state first, and within one the longest unsaved.
void sortWorstFirst(std::vector<Project>& projects, Time due);
ProjectCounts countProjects(const std::vector<Project>& projects, Time due);

}  // namespace sheaf
