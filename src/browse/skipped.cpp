#include "browse/skipped.h"

#include <algorithm>
#include <array>
#include <set>
#include <system_error>

#include "base/codec.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// Each takes several lookups in turn, and in a large catalog each of those is a request to the store.
constexpr size_t kNotesAtOnce = 64;
constexpr size_t kNotesInBatch = 256;

std::string_view keptName(const std::optional<ObjectRecord>& record) {
  if (!record || record->data == ObjectRecord::kMissing) return "none";
  return record->old ? "old" : "current";
}

bool hasNothingSaved(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record) {
  if (record.attributes.type != FileType::kDirectory) return record.data == ObjectRecord::kMissing;
  return record.old && snapshot.names().scan(prefixRange(idKey(id))).row() == nullptr;
}

bool hasCopyAt(SnapshotReader& snapshot, const Place& place) {
  const std::optional<NameRow> row = snapshot.lookUp(place.parent, place.name);
  const std::optional<ObjectRecord> record = row ? snapshot.record(row->id) : std::nullopt;
  return record && !hasNothingSaved(snapshot, row->id, *record);
}

// One for each name that the note is about.
std::vector<SkippedName> namesOf(SnapshotReader& snapshot, Note note) {
  const bool awaits_server = note.reason == Note::kPending && note.error == EHOSTDOWN;
  if (lackOf(note).isPending() && !awaits_server)
    note = {.reason = Note::kPending, .id = note.id, .place = note.place, .path = note.path};
  const Lack lack = lackOf(note);
  std::string_view meaning = lack.meaning;
  const std::optional<ObjectRecord> record = note.id ? snapshot.record(note.id) : std::nullopt;
  std::string_view kept = keptName(record);
  if (record && hasNothingSaved(snapshot, note.id, *record)) {
    if (note.reason == Note::kHidden && lack.why != Lack::kOutOfReach) meaning = "is hidden behind a mount";
    kept = keptName(std::nullopt);
  }
  if (lack.kept_unproved || (!note.id && lack.leaves_name_open && hasCopyAt(snapshot, note.place))) kept = "old";
  const bool never_got =
      !note.id ? lack.leaves_name_open && !snapshot.lookUp(note.place.parent, note.place.name)
               : record && (record->attributes.type == FileType::kDirectory ? lack.leaves_directory_open
                                                                            : record->data == ObjectRecord::kMissing);
  std::vector<SkippedName> names;
  const auto add = [&](const Place& place) {
    Bytes path = place.parent ? snapshot.pathOf(place) : snapshot.pathOf(note.id);
    if (path.starts_with('<') && !note.path.empty()) path = note.path;
    names.push_back({note, place, std::move(path), lack.word, meaning, kept, never_got || lack.isPending()});
    return true;
  };
  if (!note.place.parent && note.id) snapshot.forEachPlace(note.id, add);
  if (names.empty()) add(note.place);
  return names;
}

Cursor notesOn(SnapshotReader& snapshot, ObjectId id, const Place& place) {
  return snapshot.notes().scan(prefixRange(id ? idKey(id) : idKey(id) + nameKey(place.parent, place.name) + '\0'));
}

// On the object, or on that name of it.
std::optional<Note> findNote(SnapshotReader& snapshot, ObjectId id, const Place& place, bool (*wanted)(const Note&)) {
  const auto search = [&](Cursor notes) -> std::optional<Note> {
    for (; notes.row() != nullptr; notes.next()) {
      if (Note note = decode<Note>(notes.row()->value); wanted(note)) return note;
    }
    return std::nullopt;
  };
  const std::optional<Note> note = search(notesOn(snapshot, id, {}));
  return note || !place.parent ? note : search(notesOn(snapshot, {}, place));
}

std::optional<Note> nearestNoteAbove(SnapshotReader& snapshot, ObjectId directory, bool (*wanted)(const Note&)) {
  for (std::set<ObjectId> seen; directory && seen.insert(directory).second;) {
    Place place;
    snapshot.forEachPlace(directory, [&](const Place& first) {
      place = first;
      return false;
    });
    if (std::optional<Note> note = findNote(snapshot, directory, place, wanted)) return note;
    directory = place.parent;
  }
  return std::nullopt;
}

}  // namespace

bool isPending(SnapshotReader& snapshot, ObjectId id, const Place& place) {
  return findNote(snapshot, id, place, [](const Note& note) { return lackOf(note).isPending(); }).has_value();
}

bool isInPendingTree(SnapshotReader& snapshot, ObjectId directory) {
  return nearestNoteAbove(snapshot, directory, [](const Note& note) { return lackOf(note).isPending(); }).has_value();
}

std::optional<Note> staleNoteAbove(SnapshotReader& snapshot, ObjectId directory) {
  return nearestNoteAbove(snapshot, directory, [](const Note& note) { return lackOf(note).leaves_tree_stale; });
}

std::optional<SkippedName> firstNoteOn(SnapshotReader& snapshot, ObjectId id, const Place& place) {
  Cursor cursor = notesOn(snapshot, id, place);
  if (cursor.row() == nullptr) return std::nullopt;
  return namesOf(snapshot, decode<Note>(cursor.row()->value)).front();
}

void forEachSkipped(SnapshotReader& snapshot, const std::function<bool(const SkippedName&)>& visit) {
  for (Cursor cursor = snapshot.notes().scan({}); cursor.row() != nullptr;) {
    std::vector<Note> notes;
    for (; cursor.row() != nullptr && notes.size() < kNotesInBatch; cursor.next()) {
      notes.push_back(decode<Note>(cursor.row()->value));
    }
    std::vector<std::vector<SkippedName>> names(notes.size());
    parallelFor(notes.size(), kNotesAtOnce, [&](size_t i) { names[i] = namesOf(snapshot, notes[i]); });
    for (const std::vector<SkippedName>& each : names) {
      if (!std::ranges::all_of(each, visit)) return;
    }
  }
}

}  // namespace sheaf
