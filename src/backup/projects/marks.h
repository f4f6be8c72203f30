#pragma once

// What a night can say of its projects, and the marks that take that away from some of them (docs/projects.md).

#include "backup/projects/sums.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// It holds for each project that has no mark against it.
struct NightClaim {
  std::optional<Time> saved;  // unless something in it is pending
  Time tonight;               // that of a project which a rescan has only come to tonight
  bool by_instant = false;    // it is then proved unless it is still changing,
  bool by_stillness = false;  // or unless it is disturbed,
  bool by_pin = false;        // or if it has had an instant of its own, and no directory has moved
};

// `tonight` is the time of the snapshot's own night.
NightClaim claimOf(Planner& run, Time tonight);

// Note::earlier_nights, for a note of this night.
uint32_t earlierSkips(Walk& walk, const Note& note, const ObjectRecord& record);
// What a note of the snapshot means for the project that it lies in.
Marks marksOf(Walk& walk, const Note& note);
// Posts that to each directory that the note concerns. `record` is that of its object.
void postNote(Walk& walk, const Note& note, const std::optional<ObjectRecord>& record, Postings& postings);

// Beside the audit: tasks that post the marks which are no notes.
void planMarks(Planner& run);
void addMarkTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
