#pragma once

// What the projects' rows mean for forgetting. The snapshots are those of one source, oldest first.

#include "upkeep/forget/forget.h"

namespace sheaf {

// The latest time since which every project has been saved, and then saved again.
Settled twoRoundsAgo(Repository& repository, const std::vector<SnapshotInfo>& snapshots);

// A snapshot has all that its base had saved. But after a damaged catalog, or a new filesystem, a project has no time
// until a night has got to it. Nor has what cannot be read a last version. So the last snapshot that has it saved stays
// until a night has read all of it.
void keepLastSavedOfEachProject(Repository& repository, std::vector<ForgetReport::Decision>& decisions);

// Tells if a project has lost most of its files since the newest snapshot that is to be forgotten.
void warnOfFallenProjects(Repository& repository, const std::vector<ForgetReport::Decision>& decisions,
                          ForgetReport& report);

}  // namespace sheaf
