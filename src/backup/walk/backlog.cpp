#include "backup/walk/backlog.h"

#include "backup/walk/rescan_entries.h"
#include "backup/walk/sightings.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

bool takesAll(const Node& directory) {
  return directory.policy.enter_known && !directory.policy.skip_held && directory.takes == Node::kAll;
}

// It lists the directory as a whole, and relies on the look or the list for most entries.
bool takesSome(const Node& directory) { return directory.takes != Node::kAll || directory.policy == kListAgain; }

bool hasListingError(Walk& walk, ObjectId directory) {
  const std::optional<Bytes> note = walk.table(kNotesTable).get(noteKey({.reason = Note::kUnlisted, .id = directory}));
  return note && lackOf(decode<Note>(*note)).is_error;
}

// Whether the next night goes by the log. What a rescan's walk leaves is marked as unseen after that walk.
bool leavesToLog(const Walk& walk, const Node& directory) {
  const BackupState& state = walk.state;
  return directory.policy == kRescan && state.logged && !keepsPlace(state) && state.during(kCatchUpPhase);
}

void leaveUnlisted(Walk& walk, const Node& directory, Outcome outcome, Step& step) {
  putUnlisted(step, directory.handle.id, outcome.error);
  leaveOutstandingListingIfCut(walk, directory, outcome, step);
}

}  // namespace

void settleListing(Walk& walk, const Node& directory, bool is_first_part, const std::optional<Outcome>& failure,
                   Step& step) {
  const ObjectId id = directory.handle.id;
  if (failure) {
    leaveUnlisted(walk, directory, *failure, step);
    if (!isPostponed(*failure) || directory.policy != kRescan) return;
    leaveListing(walk, directory, step);
    if (leavesToLog(walk, directory) && hasListingError(walk, id)) step.put(kUnseenTable, idKey(id), {});
    return;
  }
  if (!is_first_part || !hasRows(walk.tables, kFailedListingsTable)) return;
  const std::optional<Bytes> error = walk.table(kFailedListingsTable).get(idKey(id));
  if (error && takesAll(directory)) step.erase(kFailedListingsTable, idKey(id));
  if (error && takesSome(directory)) putUnlisted(step, id, decode<int>(*error));
}

void leaveBatch(Walk& walk, const BatchTask& batch, Outcome outcome, Step& step) {
  const Node& directory = batch.directory;
  leaveUnlisted(walk, directory, outcome, step);
  if (!isPostponed(outcome)) {
    // Its listing has counted it as seen.
    if (leavesToLog(walk, directory)) step.put(kUnseenTable, idKey(directory.handle.id), {});
    return;
  }
  for (const Entry& entry : batch.entries) {
    if (!entry.held || leaveOutIfExcluded(walk, directory, entry, step)) continue;
    leavesToLog(walk, directory) ? failEntry(walk, directory, entry, outcome, step)
                                 : leaveEntry(walk, directory, entry, step);
  }
}

}  // namespace sheaf
