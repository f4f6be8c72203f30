#include "backup/tables.h"

namespace sheaf {

void putUnlisted(Step& step, ObjectId id, int error) {
  step.put(kObjectsTable, listedKey(id, UINT64_MAX, UINT64_MAX), {});
  step.put(kRevisitTable, idKey(id), encode(FileType::kDirectory));
  step.put(kUnlistedTable, idKey(id), {});
  putNote(step, {.reason = Note::kUnlisted, .id = id, .error = error});
}

void hideEntries(ObjectId directory, Step& step) {
  putNote(step, {.reason = Note::kHidden, .id = directory});
  keepUnseenEntries(directory, step);
}

std::optional<Arrival> arrivalOf(TableReader& arrivals, ObjectId id) {
  const std::optional<Bytes> row = arrivals.get(idKey(id));
  return row ? std::optional(decode<Arrival>(*row)) : std::nullopt;
}

std::optional<FileType> arrivedKnown(TableReader& arrivals, ObjectId id) {
  return arrivalOf(arrivals, id).value_or(Arrival{}).known;
}

}  // namespace sheaf
