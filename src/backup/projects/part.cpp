#include "backup/projects/part.h"

#include "backup/projects/rows.h"

namespace sheaf {

// clang-format off
BackupRows fetchingTops() {
  return {
    {.id = "seal/tops", .shown = "seal", .due = hasScatteredTops, .reads = {kNewSumsTable, kPostingsTable},
     .consults = {kCatalog, kNotesTable, kChangeSignsTable}, .writes = {kTopSumsTable}, .plan = planFetchingTops},
  };
}
// clang-format on

void addProjectTasks(TaskKinds& kinds, const TaskContext& task) { addProjectRowTasks(kinds, task.context, task.walk); }

}  // namespace sheaf
