#include "backup/run/tables.h"

namespace sheaf {

void putUnlisted(Step& step, ObjectId id, int error) {
  step.put(kObjectsTable, listedKey(id, UINT64_MAX, UINT64_MAX), {});
  leaveOutstandingVisit(step, id, FileType::kDirectory);
  step.put(kUnlistedTable, idKey(id), {});
  putNote(step, {.reason = Note::kUnlisted, .id = id, .error = error});
  if (error != kPostponed.error) step.put(kFailedListingsTable, idKey(id), encode(error));
  step.count(error == kPostponed.error ? kPendingNamesCounter : kFailedNamesCounter);
}

void leaveTreePending(ObjectId root, Step& step) {
  putNote(step, {.reason = Note::kPending, .id = root});
  step.count(kTreePendingCounter);
}

void giveUpContents(Step& step, ObjectId id, const ObjectRecord& record) {
  step.put(kObjectsTable, recordKey(id),
           encodeRecord({.attributes = record.attributes, .data = ObjectRecord::kMissing}));
  putNote(step, {.reason = Note::kUnreadable, .id = id, .error = Note::kDamagedCopyErrno});
  leaveOutstandingVisit(step, id, record.attributes.type);
}

void putLookupFailed(Step& step, const Place& place, int error) {
  putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = error});
  step.count(error == kPostponed.error ? kPendingNamesCounter : kFailedNamesCounter);
}

std::optional<Note> reasonToSkip(TableReader& notes, ObjectId id, uint64_t base_stamp) {
  std::optional<Note> latest;
  std::pair<bool, uint64_t> highest;
  for (Cursor rows = notes.scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
    Note note = decode<Note>(rows.row()->value);
    // A directory is also noted as hidden for some of its entries, which must not cover up its own error.
    const std::pair rank(rows.row()->stamp > base_stamp && note.reason != Note::kHidden, rows.row()->stamp);
    if (!lackOf(note).explains_skip || rank < highest) continue;
    highest = rank;
    latest = std::move(note);
  }
  return latest;
}

Place placeWithIdSuffix(CatalogView& catalog, const Place& wanted, ObjectId id) {
  constexpr size_t kLongestName = 255;
  for (Bytes suffix = '~' + formatId(id);; suffix.insert(0, "~")) {
    Place place{wanted.parent, wanted.name.substr(0, kLongestName - suffix.size()) + suffix};
    const std::optional<NameRow> holder = catalog.name(place);
    if (!holder || holder->excluded) return place;
  }
}

void hideEntries(ObjectId directory, Outcome outcome, Step& step) {
  putNote(step, {.reason = Note::kHidden, .id = directory, .error = outcome.error});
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
