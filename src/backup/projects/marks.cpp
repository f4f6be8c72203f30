#include "backup/projects/marks.h"

#include "backup/night/long_rescan.h"
#include "backup/night/unconfirmed.h"
#include "backup/night/unplaced_mounts.h"
#include "backup/night/wind_down.h"
#include "backup/relist/proof.h"
#include "backup/run/change_signs.h"
#include "backup/walk/plan.h"
#include "backup/walk/rescan_entries.h"
#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

constexpr size_t kLookupsAtOnce = 16;

struct MarkTask {
  TableId table = 0;
  KeyRange range;
  uint64_t pass_stamp = 0;  // of the pass that proves
};

Partitioning marking(const MarkTask& task, size_t width) {
  const auto state = [task](const KeyRange& part) { return encode(MarkTask{task.table, part, task.pass_stamp}); };
  return {.kind = BackupTask::kPostMarks,
          .rows = 16384,
          .group_bytes = kIdBytes,
          .weight = shareOf(width, 8),
          .state = state};
}

// A pass that finds all directories of one project still is a proof for that one, whatever the others do.
// By path it also takes the ways to them.
bool provesByPass(const Planner& run) {
  const RelistState& relist = run.state.relist;
  const bool has_ways = !goesByPath(run) || (relist.checked_ways && !droppedTasks(run));
  return !run.state.logged && relist.pass > 1 && !relist.proved && has_ways;
}

void postToHolders(Walk& walk, ObjectId id, const std::optional<ObjectRecord>& record, const Marks& marks,
                   Postings& postings) {
  if (!record) return;
  if (record->attributes.type == FileType::kDirectory) return postings.add(id, {.marks = marks});
  for (const Place& place : walk.catalog.places(id, SIZE_MAX)) postings.add(place.parent, {.marks = marks});
}

// Those that the pass has listed again, or has not met.
void postStillChanging(Walk& walk, const MarkTask& task, Postings& postings) {
  Cursor still = walk.table(kStillTable).scan(task.range);
  for (Cursor visits = walk.table(kVisitsTable).scan(task.range); visits.row(); visits.next()) {
    const ByteView key = visits.row()->key.substr(0, kIdBytes);
    still.seek(key);
    const bool was_met = still.row() && still.row()->key == key && still.row()->stamp >= task.pass_stamp;
    if (!was_met || visits.row()->stamp >= task.pass_stamp) postings.add(keyId(key), {.marks = {.still_changing = 1}});
  }
}

Marks marksOfRow(TableId table, ByteView key) {
  if (table == kUnseenTable) return {.pending = 1};
  if (table == kChangeSignsTable) {
    const auto how = static_cast<ChangeSign>(key[kIdBytes]);
    if (how == ChangeSign::kEarlier) return {.earlier = 1};
    return how == ChangeSign::kSinceRescan ? Marks{.disturbed = 1}
                                           : Marks{.still_changing = 1, .disturbed = 1, .moved = 1};
  }
  const auto loss = static_cast<LossRow>(key[kIdBytes]);
  return {.still_changing = loss == LossRow::kOutstandingListing || loss == LossRow::kOutstandingFile};
}

void postRows(Walk& walk, const MarkTask& task, Postings& postings) {
  std::vector<std::pair<ObjectId, Marks>> marked;
  for (Cursor rows = walk.table(task.table).scan(task.range); rows.row(); rows.next()) {
    const ByteView key = rows.row()->key;
    const Marks marks = marksOfRow(task.table, key);
    // That is a directory's.
    if (key.size() == kIdBytes) {
      postings.add(keyId(key), {.marks = marks});
    } else if (marks != Marks{}) {
      marked.emplace_back(keyId(key), marks);
    }
  }
  parallelFor(marked.size(), kLookupsAtOnce, [&](size_t i) {
    const auto& [id, marks] = marked[i];
    postToHolders(walk, id, walk.catalog.record(id), marks, postings);
  });
}

void runMarks(Walk& walk, const MarkTask& task, Step& step) {
  if (spawnPartitions(walk.table(task.table), task.range, marking(task, walk.source.info().width), step)) return;
  Postings postings(walk.catalog.root);
  (task.table == kVisitsTable ? postStillChanging : postRows)(walk, task, postings);
  postings.write("marks" + encode(task), step);
}

bool mayHaveOtherNames(Walk& walk, ObjectId id) {
  const std::optional<ObjectRecord> record = id ? walk.catalog.record(id) : std::nullopt;
  if (!record || record->attributes.type == FileType::kDirectory) return false;
  return record->attributes.links != 1 || walk.catalog.places(id, 2).size() > 1;
}

}  // namespace

NightClaim claimOf(Planner& run, Time tonight) {
  const BackupState& state = run.state;
  const RescanProgress& rescan_progress = state.wind_down.rescan_progress;
  const bool follows = state.mode == BackupMode::kLog || state.mode == BackupMode::kList;
  // No notes tell what these have left.
  if (state.missesRecords() || (follows ? droppedTasks(run) : cutRescanShort(run) && rescansById(run)))
    return {.tonight = tonight};
  if (hasUnplacedMounts(run)) return {.tonight = tonight};
  // A hint that has not led to its object may be a link of a file in any project.
  if (state.mode == BackupMode::kList && (!state.list.followed || counter(run.stage.counters, kTreePendingCounter) > 0))
    return {.tonight = tonight};
  NightClaim claim{state.wind_down.goes_on ? rescan_progress.date : tonight, tonight};
  if (state.rolling.is_late) return claim;
  if (state.logged) {
    // What it has not looked at may have moved to where it has, so the log does not bring that up to its cut.
    if (!follows && (cutRescanShort(run) || droppedTasks(run))) return {rescan_progress.date, tonight};
    claim.by_instant = true;
    return claim;
  }
  const bool is_one_view = run.context.source.info().trust.frozen() && !state.wind_down.goes_on;
  claim.by_instant = is_one_view || state.relist.proved || provesByPass(run);
  claim.by_pin = state.relist.project_tries > 0 && !droppedTasks(run);
  claim.by_stillness = keepsPlace(state) && !rescan_progress.followed_log && !(goesByPath(run) && isDisturbed(run)) &&
                       !awaitsConfirmation(run);
  return claim;
}

uint32_t earlierSkips(Walk& walk, const Note& note, const ObjectRecord& record) {
  if (note.reason == Note::kClosed) return note.earlier_nights;  // night/older_rights.cpp counts these
  const bool is_skipped = record.old || record.data == ObjectRecord::kMissing;
  if (!is_skipped || !lackOf(note).explains_skip || !walk.state.base) return 0;
  TableReader notes(walk.cache, tableOf(walk.baseSnapshot().tables, kNotesTable));
  std::optional<Note> last = reasonToSkip(notes, note.id, 0);
  // It may be made anew each day.
  const std::optional<Place> place = last || lackOf(note).isPending() ? std::nullopt : walk.catalog.placeOf(note.id);
  if (const auto held = place ? walk.base().name(*place) : std::nullopt; held && !held->excluded)
    last = reasonToSkip(notes, held->id, 0);
  // A night that did not come to it neither counts nor ends the count.
  return last ? last->earlier_nights + (lackOf(*last).isPending() ? 0 : 1) : 0;
}

Marks marksOf(Walk& walk, const Note& note) {
  const Lack lack = lackOf(note);
  // The night's claim answers for these.
  if (note.id == walk.catalog.root && lack.extent == Lack::kAnywhere) return {};
  if (lack.is_lost) return {.kept = 1};
  if (lack.isPending()) return {.pending = 1};
  // A pass is a proof whatever came before it. A rescan is not (backup/night/long_rescan.cpp).
  if (lack.why == Lack::kUnproved || note.reason == Note::kSlipped) return {.disturbed = 1};
  // It was sought under one name. Only passes that have their time try the others, which may have stood still.
  const bool tried_all = walk.state.logged || (walk.relists && walk.source.allows(WindDownSource::Calls::kAll));
  if (note.reason == Note::kVanished && !tried_all && mayHaveOtherNames(walk, note.id)) return {.pending = 1};
  return {.errors = lack.why != Lack::kSkipped, .skipped = lack.is_lasting};
}

void postNote(Walk& walk, const Note& note, const std::optional<ObjectRecord>& record, Postings& postings) {
  const Marks marks = marksOf(walk, note);
  if (marks == Marks{}) return;
  if (record) return postToHolders(walk, note.id, record, marks, postings);
  postings.add(note.place.parent ? note.place.parent : walk.catalog.root, {.marks = marks});
}

void planMarks(Planner& run) {
  const RelistState& relist = run.state.relist;
  // One that was cut short has not met them all.
  const uint64_t pass_stamp = droppedTasks(run) && relist.pass > 2 ? relist.last_pass_stamp : relist.pass_stamp;
  const auto plan = [&](TableId table) { run.partition(table, marking({table, {}, pass_stamp}, run.width)); };
  plan(kChangeSignsTable);
  if (run.state.wind_down.rescan_progress.marked) plan(kUnseenTable);
  if (!provesByPass(run)) return;
  plan(kVisitsTable);
  plan(kLossesTable);
}

void addMarkTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kPostMarks, walk, runMarks); }

}  // namespace sheaf
