#pragma once

// A run that follows a list of changes. It is the walk, started from each path of the list: that name is mended and its
// object looked at. Then each directory among them is listed again. A directory that is new, or has a new name, is
// rescanned with all that lies below it.
//
// A night that has followed its whole list before it winds down has saved or listed all that this names, so the next
// list starts from its snapshot. The later nights of a long rescan (backup/night/long_rescan.h) follow their lists too,
// for what changes behind the look. If each has, the night after the look needs no rescan.

#include "backup/walk/plan.h"

namespace sheaf {

// Whether a hint has this directory or one above it rescanned. `seek` is given rising keys, and returns the first of
// the hints' keys that is no lower.
bool isHintedBelow(ByteView directory, const std::function<std::optional<ByteView>(ByteView)>& seek);

// Whether its list is neither older nor newer than the frozen view that it reads.
bool hasExactList(const Planner& run);
// Why the run cannot follow its list from the base snapshot, if so.
std::optional<std::string> flawOfList(Planner& run);
// The hints of a list that has no flaw, as segments of the run.
Table adoptHints(Planner& run);

// Unless it is exact, a list for a view may end later than the view was made, and then names changes that only the next
// view holds. So the next runs follow it again, until one has had a newer view. If it covers no time at all, as a first
// one, that run is a rescan.
void keepLateHints(Planner& run);
// Once the view is dated. Those of earlier lists stay too, until a view is newer than the end of the last run.
void handOnOlderHints(Planner& run);
// For a list that may stand for any file: a task's part, and then the lead's. A rescan leaves it to another rescan.
void hintEverything(const Walk& walk, Step& step);
void distrustList(Planner& run, std::string reason);
// Once the snapshot says what is pending.
void handOnList(const Planner& run, const SnapshotInfo& info, Handover& next);

// The rows in the table of stages, in their order.
// Adds to the hints what the last run skipped, could not read or was unsure of, and what was found damaged since.
void planCarriedHints(Planner& run);
// In a night that orders its work, what earlier nights have left and what is damaged follow the day's changes.
bool hasBacklogOfHints(Planner& run);
void planBacklogOfHints(Planner& run);
void planResolvingHints(Planner& run);
void planHintedNames(Planner& run);
void planHintedDirectories(Planner& run);
// The rescan may list a part of a directory that has just failed, and its note then lapses. So it gets a late hint.
bool failedInRescan(Planner& run);
void planFailedHints(Planner& run);
void endHints(Planner& run);

void addFollowingTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
