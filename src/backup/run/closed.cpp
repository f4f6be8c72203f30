#include "backup/run/closed.h"

#include "model/rights.h"

namespace sheaf {

void closeAndList(Step& step, ObjectId id, ObjectRecord record, ClosedTo whom) {
  const Attributes open = record.attributes;
  closeToOthers(record.attributes);
  if (whom == ClosedTo::kOwnerToo) {
    record.attributes.uid = 0;
    record.attributes.mode &= 0700;
  }
  if (record.attributes == open || record.data == ObjectRecord::kMissing) return;
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  putNote(step, {.reason = Note::kClosed, .id = id, .error = whom == ClosedTo::kOwnerToo ? EACCES : 0});
  oweVisit(step, id, record.attributes.type);
}

}  // namespace sheaf
