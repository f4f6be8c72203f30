#include "backup/run/closed.h"

#include "model/rights.h"

namespace sheaf {

Attributes closedTo(ClosedTo whom, Attributes attributes) {
  closeToOthers(attributes);
  if (whom == ClosedTo::kOwnerToo) {
    attributes.uid = 0;
    attributes.mode &= 0700;
  }
  return attributes;
}

bool closeAndList(Step& step, ObjectId id, ObjectRecord record, ClosedTo whom) {
  const Attributes open = std::exchange(record.attributes, closedTo(whom, record.attributes));
  if (record.attributes == open || record.data == ObjectRecord::kMissing) return false;
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  putNote(step, {.reason = Note::kClosed, .id = id, .error = whom == ClosedTo::kOwnerToo ? EACCES : 0});
  oweVisit(step, id, record.attributes.type);
  return true;
}

}  // namespace sheaf
