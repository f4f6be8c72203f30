#include "backup/projects/part.h"

#include "backup/projects/rows.h"

namespace sheaf {

// clang-format off
BackupRows fetchingTops() {
  return {
    {.id = "seal/tops", .shown = "seal", .due = hasScatteredTops, .reads = {kNewSumsTable},
     .consults = {kCatalog, kNotesTable, kStirsTable}, .writes = {kTopSumsTable}, .plan = planFetchingTops},
  };
}
// clang-format on

void addProjectTasks(TaskKinds& kinds, const TaskContext& task) { addProjectRowTasks(kinds, task.context, task.walk); }

}  // namespace sheaf
