// The remarks on what the snapshot itself lacks (browse/gaps.h).

#include "restore/entering.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// Without the notes, nothing tells whether the snapshot lacks something here.
void remarkIfUnknown(std::optional<RestoreRemark> trouble, Step& step) {
  if (!trouble) return;
  trouble->cause = "the list of what the snapshot lacks here: " + trouble->cause;
  remark(step, *trouble);
}

std::optional<RestoreRemark> forEachNote(JoinCursor& notes, const Bytes& prefix, const Place& place,
                                         const std::function<void(const Note&)>& visit) {
  return notes.at(prefix, place, [&](Cursor& rows) {
    for (; rows.row() != nullptr && rows.row()->key.starts_with(prefix); rows.next()) {
      visit(decode<Note>(rows.row()->value));
    }
  });
}

// Returns what kept it from telling.
std::optional<RestoreRemark> remarkOnDirectory(Context& context, const DirectoryTask& directory, JoinCursor& cursor,
                                               Step& step) {
  std::vector<Note> notes;
  const auto unread = forEachNote(cursor, idKey(directory.id), directory.place, [&](const Note& note) {
    // Up to release 0.4.0, a marker gave the same note as a mount.
    if (note.reason != Note::kHidden || substituteFor(context.snapshot, directory.id) == Substitute::kEarlier)
      notes.push_back(note);
  });
  const auto trouble = catchTrouble(directory.place, [&] {
    const RestoreParameters& parameters = context.parameters;
    const bool is_top = directory.id == parameters.places.top;
    const bool may_matter = directory.whole && parameters.snapshot.skipped + parameters.snapshot.unproved > 0;
    const bool was_asked_for =
        is_top || (may_matter && context.table(kChosen).get(nameKey(directory.place.parent, directory.place.name)));
    const SelectedDirectory selected{
        directory.id, directory.place, directory.whole, is_top, parameters.places.is_proved, was_asked_for};
    for (const Gap& gap : gapsOfDirectory(context.snapshot, selected, notes)) remarkOnGap(step, directory.place, gap);
  });
  return unread ? unread : trouble;
}

void remarkOnName(Context& context, const DirectoryTask& directory, const Note& note, Step& step) {
  const Bytes key = nameKey(directory.id, note.place.name);
  if (!context.scope.leavesOut(directory.state, key, {}) && (directory.whole || context.table(kChosen).get(key)))
    remarkOnGap(step, note.place, gapOfName(context.snapshot, note));
}

}  // namespace

void remarkOnGap(Step& step, const Place& place, const std::optional<Gap>& gap) {
  constexpr std::array kKinds{RestoreRemark::kOld, RestoreRemark::kPending, RestoreRemark::kMissing,
                              RestoreRemark::kInexact};
  if (gap) remark(step, {kKinds.at(gap->kind), place, gap->cause});
}

void remarkOnNotes(JoinCursor& notes, ObjectId file, ByteView record, const Place& place, Step& step) {
  const auto visit = [&](const Note& note) { remarkOnGap(step, place, gapOfCopy(note, decodeRecord(record).old)); };
  remarkIfUnknown(forEachNote(notes, idKey(file), place, visit), step);
}

void remarkOnGaps(Context& context, const std::vector<DirectoryTask>& directories, Step& step) {
  if (directories.empty()) return;
  JoinCursor of_objects(context.snapshot.notes(), directories.back().id);
  JoinCursor of_names(context.snapshot.notes(), ObjectId());
  for (const DirectoryTask& directory : directories) {
    const auto trouble = remarkOnDirectory(context, directory, of_objects, step);
    const auto other = forEachNote(of_names, idKey({}) + idKey(directory.id), directory.place,
                                   [&](const Note& note) { remarkOnName(context, directory, note, step); });
    remarkIfUnknown(trouble ? trouble : other, step);
  }
}

}  // namespace sheaf::restoring
