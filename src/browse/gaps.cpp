#include "browse/gaps.h"

#include "browse/lacking.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

// `note` is one that leaves a tree stale.
Gap staleTree(const Note& note, const std::string& what) {
  if (lackOf(note).isPending()) return {Gap::kPending};
  if (note.reason == Note::kHidden) return {Gap::kOld, "a mount or a lock hid " + what};
  if (lackOf(note).kept_unproved) return {Gap::kOld, "the snapshot's run did not find " + what};
  return {Gap::kMissing, "some of " + what};
}

std::optional<Gap> stalenessByOwn(const SelectedDirectory& directory, const std::vector<Note>& notes) {
  std::optional<Gap> stale;
  for (const Note& note : notes) {
    // One that was deleted under the run has made-up attributes.
    if (directory.whole && note.reason == Note::kVanished && !stale) stale = {Gap::kOld};
    if (lackOf(note).leaves_tree_stale) stale = staleTree(note, "what is in this directory");
  }
  return stale;
}

std::optional<Note> staleNoteFor(SnapshotReader& snapshot, ObjectId directory, bool is_proved) {
  const std::optional<Note> note = staleNoteAbove(snapshot, directory);
  return note && is_proved && lackOf(*note).extent == Lack::kAnywhere ? std::nullopt : note;
}

std::optional<Gap> stalenessOf(SnapshotReader& snapshot, const SelectedDirectory& directory,
                               const std::vector<Note>& notes) {
  const SnapshotInfo& info = snapshot.snapshot().info;
  if (info.pending > 0 && isPending(snapshot, directory.id, directory.place)) return Gap{Gap::kPending};
  if (std::optional<Gap> own = stalenessByOwn(directory, notes)) return own;
  if (const auto above = directory.is_top ? staleNoteFor(snapshot, directory.id, directory.is_proved) : std::nullopt)
    return staleTree(*above, "what is in a directory above it");
  if (!directory.whole || !directory.was_asked_for) return std::nullopt;
  if (info.skipped > 0 && holdsOnlyMounts(snapshot, directory.id))
    return Gap{Gap::kMissing, "all in it: the backup did not cross the mount"};
  // What the run has missed may belong anywhere, so each tree that was asked for has the gap.
  if (!directory.is_proved && info.unproved > 0)
    return Gap{Gap::kMissing, "perhaps what moved during the run, whose tree is unproved"};
  return std::nullopt;
}

void add(std::vector<Gap>& gaps, std::optional<Gap> gap) {
  if (gap) gaps.push_back(std::move(*gap));
}

std::vector<Note> notesFrom(SnapshotReader& snapshot, const Bytes& prefix) {
  std::vector<Note> notes;
  for (Cursor rows = snapshot.notes().scan(prefixRange(prefix)); rows.row() != nullptr; rows.next())
    notes.push_back(decode<Note>(rows.row()->value));
  return notes;
}

}  // namespace

std::optional<Note> staleNoteFor(SnapshotReader& snapshot, ObjectId directory) {
  return staleNoteFor(snapshot, directory, isProvedAt(snapshot, snapshot.pathOf(directory)));
}

std::optional<Gap> gapOfFile(SnapshotReader& snapshot, ObjectId id, const Place& place, const ObjectRecord& record) {
  if (record.data == ObjectRecord::kMissing) return Gap{Gap::kMissing};
  if (snapshot.snapshot().info.pending > 0 && isPending(snapshot, id, place)) return Gap{Gap::kPending};
  return record.old ? std::optional(Gap{Gap::kOld}) : std::nullopt;
}

std::optional<Gap> gapOfCopy(const Note& note, bool is_old) {
  const Lack lack = lackOf(note);
  if (lack.copy != Lack::kFaithful)
    return Gap{lack.copy == Lack::kStartOnly ? Gap::kOld : Gap::kInexact, std::string(lack.flaw), lack.meaning};
  const bool is_harmless = lack.why == Lack::kSkipped && !lack.leaves_tree_stale;
  if (is_old || is_harmless || lack.isPending() || lack.extent == Lack::kAnywhere) return std::nullopt;
  return Gap{Gap::kOld, "it " + std::string(lack.meaning)};
}

// What could not be looked up has no name in the catalog, or keeps the one that it had.
std::optional<Gap> gapOfName(SnapshotReader& snapshot, const Note& note) {
  const Lack lack = lackOf(note);
  if (lack.not_in_view) return Gap{Gap::kMissing, "what is in this subvolume, which the view lacked"};
  if (lack.was_covered) return Gap{Gap::kMissing, "perhaps what a mount covered during the run"};
  if (!lack.leaves_name_open) return std::nullopt;
  if (!snapshot.lookUp(note.place.parent, note.place.name)) return Gap{Gap::kMissing};
  return lack.isPending() ? std::nullopt : std::optional(Gap{Gap::kOld, "its name could not be looked up"});
}

std::vector<Gap> gapsOfDirectory(SnapshotReader& snapshot, const SelectedDirectory& directory,
                                 const std::vector<Note>& notes) {
  // What lies above a project is none of its concern.
  if (directory.is_proved && !directory.whole && !isProvedAt(snapshot, snapshot.pathOf(directory.id))) return {};
  std::vector<Gap> gaps;
  add(gaps, stalenessOf(snapshot, directory, notes));
  for (const Note& note : notes) add(gaps, directory.whole ? gapOfCopy(note, !gaps.empty()) : std::nullopt);
  return gaps;
}

std::vector<Gap> gapsAt(SnapshotReader& snapshot, ByteView path) {
  std::vector<Gap> gaps;
  SelectedDirectory reached{.id = snapshot.root(), .whole = false, .is_proved = isProvedAt(snapshot, path)};
  const auto add_directory = [&] {
    std::ranges::move(gapsOfDirectory(snapshot, reached, notesFrom(snapshot, idKey(reached.id))),
                      std::back_inserter(gaps));
  };
  for (const ByteView name : splitPath(path)) {
    add_directory();
    reached.place = {reached.id, Bytes(name)};
    for (const Note& note : notesFrom(snapshot, idKey({}) + nameKey(reached.id, name) + '\0'))
      add(gaps, gapOfName(snapshot, note));
    reached.id = snapshot.lookUp(reached.id, name).value_or(NameRow{}).id;
  }
  const ObjectRecord record = snapshot.requireRecord(reached.id);
  if (record.attributes.type == FileType::kDirectory) {
    reached.whole = reached.was_asked_for = true;
    add_directory();
    return gaps;
  }
  add(gaps, gapOfFile(snapshot, reached.id, reached.place, record));
  for (const Note& note : notesFrom(snapshot, idKey(reached.id))) add(gaps, gapOfCopy(note, record.old));
  return gaps;
}

bool isGap(SnapshotReader& snapshot, const SkippedName& skipped) {
  const Note& note = skipped.note;
  if (lackOf(note).isPending()) return true;
  if (lackOf(note).extent == Lack::kAnywhere) return false;
  if (!note.id) return gapOfName(snapshot, note).has_value();
  const std::optional<ObjectRecord> record = snapshot.record(note.id);
  if (!record) return lackOf(note).is_error;
  if (record->attributes.type == FileType::kDirectory && record->data != ObjectRecord::kMissing)
    return !gapsOfDirectory(snapshot, {note.id, skipped.place}, {note}).empty();
  return gapOfCopy(note, record->old) || gapOfFile(snapshot, note.id, skipped.place, *record);
}

}  // namespace sheaf
