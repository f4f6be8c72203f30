#pragma once

// Files whose stored contents `sheaf check` found damaged. A rescan meets them anyway; a run from the
// log has to go to them.

#include "backup/walk/plan.h"

namespace sheaf {

void planStoreAgain(Planner& run);
// A report names files by their ids. But a file that has replaced another shares its unchanged contents, so first
// each file is added that refers to anything which a reported one has referred to lately.
bool hasDamageAndBase(Planner& run);
void planSuspectContents(Planner& run);
void planFindingSharers(Planner& run);
// What has been reported since the run opened is an error of its snapshot. The next run stores it again.
void planListingNewDamage(Planner& run);
// Whether more has been reported since that.
bool hasUnlistedDamage(Planner& run);
// From now on, none of the present reports counts as more.
void acceptReports(Planner& run);

void addDamageTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
