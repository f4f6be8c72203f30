#pragma once

// A snapshot's projects (docs/projects.md).

#include <map>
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
// No command may take a stored row as it is: these functions add what else the snapshot says of the project.
std::vector<Project> readProjects(SnapshotReader& snapshot);
std::vector<Project> readProjects(Repository& repository, const SnapshotInfo& info);

// That step alone. It changes only the rest, and rows without files: those may stand for a project of which nothing is
// saved.
void judgeEmpty(SnapshotReader& snapshot, std::span<Project> projects);

// The same for a verdict on their safety. In a source's newest snapshot, each file that a check or a drill has found
// damaged counts as an error of its project.
std::vector<Project> readProjectsWithDamage(Repository& repository, const SnapshotInfo& info);

// By a project's path: the directories of `~lost` that its restore brings back with it. Only a proof that lacks nothing
// shows that their files have left the project, and have not just been renamed in it.
using LostParts = std::map<Bytes, std::set<Bytes>>;
LostParts lostPartsOf(SnapshotReader& saved, std::vector<Project> projects);
LostParts lostPartsOf(Repository& repository, const SnapshotInfo& info, std::vector<Project> projects);

// Those of `last` that have no successor among `now`, by id or by path, and whose tops `objects` lacks.
std::vector<Project> vanishedOf(std::vector<Project> last, const std::vector<Project>& now, TableReader& objects);

struct Vanished {
  Vanishing night;             // without those that have come back, or have been erased
  std::vector<Project> named;  // their last rows; none if that snapshot is no longer kept
};
// What nights since that time have missed. `projects` are the snapshot's.
std::vector<Vanished> vanishedSince(Repository& repository, const SnapshotInfo& info,
                                    const std::vector<Project>& projects, Time since);

// The project that the path is, or lies in. A directory above the projects lies in none.
std::optional<Project> projectAt(SnapshotReader& snapshot, ByteView path);

// Whether doubts about the whole tree do not concern that path, since it lies in a proved project.
bool isProvedAt(SnapshotReader& snapshot, ByteView path);

// By its path, or else by the last part of that. Throws an Error if that fits none, or several.
const Project& projectNamed(const std::vector<Project>& projects, ByteView name);

// The worst state first, and within one the longest unsaved.
void sortWorstFirst(std::vector<Project>& projects, Time due);
ProjectCounts countProjects(const std::vector<Project>& projects, const std::vector<Vanished>& vanished, Time due);

}  // namespace sheaf
