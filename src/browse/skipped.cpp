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

struct ReasonText {
  const char* name;
  const char* meaning;
};

constexpr std::array<ReasonText, 16> kReasons{{
    {"busy", "kept changing while it was read"},
    {"vanished", "was deleted or renamed before it was read"},
    {"offline", "is on tape"},
    {"mount_point", "is another filesystem"},
    {"renamed", "is stored under this name, since its own was taken"},
    {"still_changing", "was still changing at the end"},
    {"unreadable", "could not be read"},
    {"unlisted", "could not be listed in full"},
    {"lookup_failed", "could not be looked up"},
    {"slipped", "left this name during the run"},
    {"hidden", "was saved before, and is hidden now"},
    {"prefix", "kept growing, so only its start is saved"},
    {"lacks_attributes", "is saved without some of its attributes"},
    {"pending", "was not read before the run stopped"},
    {"written_in_view", "was written while the view was made, so its copy may be of no one instant"},
    {"unproved", "did not hold still, so what moved during the run may be missing"},
}};

std::string_view keptName(const std::optional<ObjectRecord>& record) {
  if (!record || record->data == ObjectRecord::kMissing) return "none";
  return record->old ? "old" : "current";
}

bool hasNothingSaved(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record) {
  if (record.attributes.type != FileType::kDirectory) return record.data == ObjectRecord::kMissing;
  return record.old && snapshot.names().scan(prefixRange(idKey(id))).row() == nullptr;
}

// One for each name that the note is about.
std::vector<SkippedName> namesOf(SnapshotReader& snapshot, Note note) {
  if (note.isPending()) note = {.reason = Note::kPending, .id = note.id, .place = note.place, .path = note.path};
  ReasonText text = note.reason < kReasons.size() ? kReasons[note.reason] : ReasonText{"unknown", "was skipped"};
  const std::optional<ObjectRecord> record = note.id ? snapshot.record(note.id) : std::nullopt;
  std::string_view kept = keptName(record);
  if (note.reason == Note::kHidden && record && hasNothingSaved(snapshot, note.id, *record)) {
    text.meaning = "is hidden behind a mount";
    kept = keptName(std::nullopt);
  }
  if (note.isOutOfReach() && note.reason != Note::kOffline)
    text.meaning = note.reason == Note::kHidden ? "is locked" : "is held by another program's lease";
  if (note.isBehindMount()) text.meaning = "is hidden behind a mount now; exclude it, or give --cross-mounts";
  if (note.isNotInView()) text.meaning = "is a subvolume that the view lacks; --cross-mounts reads it live";
  if (note.wasCovered()) text.meaning = "was covered by a mount during the run";
  if (note.hasUnprovedHoles())
    text = {"unproved_holes", "is saved, but has more blocks than data, and its holes are too large to read"};
  if (note.sharesId()) {
    text = {"shared_id", note.reason == Note::kRenamed
                             ? "is saved, but another object has the same inode number"
                             : "could not be saved, since another object has the same inode number"};
  }
  if (note.keepsUnseenTree()) {
    text.meaning = "was not found, and is kept as it was, since it may only have moved";
    kept = "old";
  }
  const bool never_got =
      !note.id ? leavesNameOpen(note) && !snapshot.lookUp(note.place.parent, note.place.name)
               : record && (record->attributes.type == FileType::kDirectory ? leavesDirectoryOpen(note)
                                                                            : record->data == ObjectRecord::kMissing);
  std::vector<SkippedName> names;
  const auto add = [&](const Place& place) {
    Bytes path = place.parent ? snapshot.pathOf(place) : snapshot.pathOf(note.id);
    if (path.starts_with('<') && !note.path.empty()) path = note.path;
    names.push_back({note, place, std::move(path), text.name, text.meaning, kept, never_got || note.isPending()});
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

std::string causeOf(const Note& note) {
  if (note.error == 0 || note.reason == Note::kUnproved || note.isOutOfReach() || note.sharesId()) return {};
  if (note.reason == Note::kLacksAttributes && note.error == EOVERFLOW)
    return "its owner may not be mapped on the machine, or in the user namespace, that read it";
  return std::generic_category().message(note.error);
}

bool isPending(SnapshotReader& snapshot, ObjectId id, const Place& place) {
  return findNote(snapshot, id, place, [](const Note& note) { return note.isPending(); }).has_value();
}

bool isInPendingTree(SnapshotReader& snapshot, ObjectId directory) {
  return nearestNoteAbove(snapshot, directory, [](const Note& note) { return note.isPending(); }).has_value();
}

bool leavesTreeStale(const Note& note) {
  return leavesDirectoryOpen(note) || note.isPending() || note.reason == Note::kLookupFailed ||
         note.reason == Note::kHidden || note.keepsUnseenTree();
}

std::optional<Note> staleNoteAbove(SnapshotReader& snapshot, ObjectId directory) {
  return nearestNoteAbove(snapshot, directory, leavesTreeStale);
}

bool leavesDirectoryOpen(const Note& note) {
  return note.reason == Note::kUnlisted || note.reason == Note::kUnreadable || note.reason == Note::kPending;
}

bool leavesNameOpen(const Note& note) {
  return leavesDirectoryOpen(note) || note.reason == Note::kLookupFailed || note.reason == Note::kBusy;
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
