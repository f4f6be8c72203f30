#include "backup/tables.h"

namespace sheaf {

void putUnlisted(Step& step, ObjectId id, int error) {
  step.put(kObjectsTable, listedKey(id, UINT64_MAX, UINT64_MAX), {});
  step.put(kRevisitTable, idKey(id), encode(FileType::kDirectory));
  step.put(kUnlistedTable, idKey(id), {});
  putNote(step, {.reason = Note::kUnlisted, .id = id, .error = error});
}

}  // namespace sheaf
