#pragma once

// The catch-up after a first walk looks up all that has changed meanwhile, which would read the catalog once more. So
// the records that have been copied by then are read ahead, and the merge that flattens the catalog makes an excerpt of
// what they name (engine/excerpt.h). Nothing rests on that reading: the catch-up reads the same records again.

#include "backup/run/part.h"
#include "engine/excerpt.h"

namespace sheaf {

constexpr ExcerptTables kExcerptOfNames{kNamesTable, 0, kWantedNames, kCoveredNames, kCopiedNames};
constexpr ExcerptTables kExcerptOfObjects{kObjectsTable, kIdBytes, kWantedObjects, kCoveredObjects, kCopiedObjects};

bool wantsExcerpts(Planner& run);
// Reads those records, beside the first pass of a merge that needs two.
void thinCatalog(Planner& run);
// Merges a first walk's layers into one. Layers of equal size would all be rewritten by the first night that merges.
void flattenCatalog(Planner& run);

void addFlattenTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
