#include "backup/night/long_rescan.h"

#include <algorithm>

#include "backup/night/order.h"
#include "backup/night/reread.h"
#include "backup/night/unconfirmed.h"
#include "backup/night/wind_down.h"
#include "backup/run/way_rights.h"
#include "backup/walk/paths.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/rescan_entries.h"
#include "backup/walk/scans.h"
#include "backup/walk/waiting.h"
#include "backup/walk/write.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// The lead checks them by itself.
constexpr size_t kMostNamesGivenBack = 1 << 18;

Partitioning continuingRescan(size_t width) { return {BackupTask::kContinueRescan, 1024, kIdBytes, shareOf(width, 8)}; }
Partitioning leavingOutstandingDamaged(size_t width) {
  return {BackupTask::kLeaveOutstandingDamaged, 4096, kIdBytes, shareOf(width, 8)};
}
Partitioning findingOutstanding(size_t width) { return {BackupTask::kFindOutstanding, 512, 0, shareOf(width, 8)}; }
Partitioning findingSlipped(size_t width) { return {BackupTask::kFindSlipped, 4096, 0, shareOf(width, 8)}; }

// What earlier nights of the rescan have read there may have been removed since, in order to open the directory.
bool keepsFirstRights(Walk& walk, const DirectoryTask& task, const ObjectRecord& saved, const Attributes& now) {
  return task.takes != Node::kAll && !saved.old && isWider(now, saved.attributes) &&
         walk.catalog.objects.scan(partRange(task.id, ObjectPart::kRecord)).row()->stamp >
             walk.state.wind_down.rescan_progress.stamp &&
         !hasRow(walk, kLastNotesTable, noteKey({.reason = Note::kClosed, .id = task.id}));
}

void takeDirectory(Walk& walk, const DirectoryTask& task, Step& step) {
  const std::optional<Previous> previous = walk.previous(task.id);
  const std::optional<Bytes> path = walk.catalog.path(task.id);
  if (!previous) return;
  // One above it has lost its name in an earlier batch, and may get that back.
  if (!path) return leaveListing(walk, {.handle = {task.id}, .takes = task.takes}, step);
  PathFinder finder(walk, PathFinder::kRemembering);
  const bool found = finder.goTo(*path).name.empty() && finder.directory().handle.id == task.id;
  Node node = found ? finder.directory() : Node{{task.id}};
  node.policy = kRescan;
  node.takes = task.takes;
  node.urgency = task.urgency;
  Capture capture;
  const Outcome outcome =
      found ? walk.source.capture(node.handle, FileType::kDirectory, {}, capture) : Outcome{Outcome::kAbsent};
  if (!walk.source.allows(WindDownSource::Calls::kAll)) {
    putUnlisted(step, task.id, kPostponed.error);
    return leaveListing(walk, node, step);
  }
  if (!found && !finder.failure().ok()) return putUnlisted(step, task.id, finder.failure().error);
  if (outcome.gone() || (outcome.ok() && capture.handle.id && capture.handle.id != task.id)) {
    // To be moved or removed is no error. The rescan is unproved for it.
    putNote(step, {.reason = Note::kUnlisted, .id = task.id, .error = ENOENT, .is_error = false});
    // That note does not hold if only names in it were outstanding, and theirs end here.
    if (walk.catalog.fullyListed(task.id)) putNote(step, {.reason = Note::kUnproved, .id = task.id});
    // If only an error or a mount was in the way, no list will name it.
    if (walk.state.list.in_rescan) leaveOutstandingRescan(step, *path);
    return loseInRescan(walk, task.id, step);
  }
  if (outcome.ok() && keepsFirstRights(walk, task, previous->record, capture.attributes)) {
    capture.attributes = previous->record.attributes;
    capture.settled = previous->record.settled;
    putNote(step, {.reason = Note::kStillChanging, .id = task.id});
  }
  takeObject(walk, {std::move(node), FileType::kDirectory}, outcome, capture, previous, step);
}

void continueRescan(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(kLastUnscannedTable);
  if (spawnPartitions(table, range, continuingRescan(walk.source.info().width), step)) return;
  for (Cursor rows = table.scan(range); rows.row();) {
    const ObjectId id = keyId(rows.row()->key);
    const Node::Takes takes = rows.row()->key.size() == kIdBytes ? Node::kAll : Node::kUnscanned;
    const Urgency urgency = urgencyOf(walk, id);
    urgency.any() ? spawnDirectory(walk, {id, takes, urgency}, step) : waitForTurn(walk, id, takes, step);
    const Bytes end = prefixRange(idKey(id)).to;
    if (end.empty()) break;
    rows.seek(end);
  }
}

// The last snapshot's notes tell which directories have outstanding work. What else they say is true for the whole
// rescan.
void findOutstanding(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& notes = walk.table(kLastNotesTable);
  if (spawnPartitions(notes, range, findingOutstanding(walk.source.info().width), step)) return;
  const auto leaveOutstanding = [&](ObjectId directory) {
    if (!directory || hasRow(walk, kLastUnscannedTable, idKey(directory))) return;
    const std::optional<Bytes> unlisted = notes.get(noteKey({.reason = Note::kUnlisted, .id = directory}));
    // An error has kept the rescan from what lies below, and a listing would end the note that says so.
    if (unlisted && lackOf(decode<Note>(*unlisted)).is_error)
      return step.put(kLastUnscannedTable, idKey(directory), {});
    leaveOutstandingListing(directory, std::nullopt, step);
  };
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    const auto note = decode<Note>(rows.row()->value);
    const Lack lack = lackOf(note);
    if (!note.id && (lack.isPending() || note.reason == Note::kSlipped)) {
      // A name that was given up for another may be a true one.
      leaveOutstanding(note.place.parent);
      // A directory that left it before its listing is stored empty, and its parent's listing passes over known names.
      const std::optional<NameRow> name = note.reason == Note::kSlipped ? walk.catalog.name(note.place) : std::nullopt;
      if (name && name->type == FileType::kDirectory && !name->excluded) leaveOutstanding(name->id);
    } else if (note.reason == Note::kClosed) {
      // The seal keeps the note until the true rights have been read.
      if (isStandIn(note.id)) continue;  // The source has no such id to read.
      if (walk.catalog.record(note.id).value_or(ObjectRecord{}).attributes.type == FileType::kDirectory)
        leaveOutstanding(note.id);
    } else if (note.reason == Note::kLookupFailed) {
      putLookupFailed(step, note.place, note.error);
    } else if (!lack.isPending()) {
      if (!note.id || !lack.explains_skip || note.reason == Note::kHidden) putNote(step, note);
    } else if (const auto record = lack.extent == Lack::kAnywhere ? std::nullopt : walk.catalog.record(note.id)) {
      if (isTakenAlone(walk, note.id, *record)) {
        leaveOutstanding(note.id);
      } else {
        for (const Place& place : walk.catalog.places(note.id, 1)) leaveOutstanding(place.parent);
      }
    }
  }
}

// The rescan may have passed them before the damage was found.
void leaveOutstandingDamaged(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& damaged = walk.table(kDamagedTable);
  if (spawnPartitions(damaged, range, leavingOutstandingDamaged(walk.source.info().width), step)) return;
  for (Cursor rows = damaged.scan(range); rows.row(); rows.next())
    leaveOutstandingListing(keyId(rows.row()->key), std::nullopt, step);
}

void markRescan(Walk& walk, bool is_late, Step& step) {
  putNote(step, {.reason = Note::kUnproved, .id = walk.catalog.root, .error = is_late ? Note::kLateRescanErrno : 0});
}

// A name that was given up for another may be some other file's by now, and no night is left to find that out.
void findSlipped(Walk& walk, const KeyRange& range, Step& step) {
  TableReader notes(walk.cache, tonightsNotes(walk.tables, walk.state));
  if (spawnPartitions(notes, range, findingSlipped(walk.source.info().width), step)) return;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    const auto note = decode<Note>(rows.row()->value);
    if (note.reason != Note::kSlipped || !isTonights(walk, *rows.row())) continue;
    noteDisturbed(walk, note.place.parent, step);
    return markRescan(walk, false, step);
  }
}

// The passes and the catch-up put in what has happened since the rescan began. The catch-up also takes away each name
// whose lookup was cut, and gives it back.
bool hasFollowedChanges(const Planner& run) {
  const Table written = newerThan(tableOf(run.stage.tables, kNamesTable), run.state.wind_down.walk_stamp);
  if (written.empty() || !run.state.logged) return !written.empty();
  TableReader names(run.cache, written);
  TableReader before(run.cache, tableOf(run.context.base(run.state).tables, kNamesTable));
  TableReader notes(run.cache, tonightsNotes(run.stage.tables, run.state));
  size_t count = 0;
  for (Cursor rows = names.scan({}, Deletions::kShow); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if (++count > kMostNamesGivenBack) return true;
    if (row.stamp <= run.state.wind_down.walk_stamp) continue;
    const Note cut{.reason = Note::kLookupFailed, .place = parseNameKey(row.key)};
    if (row.deleted || before.get(row.key) != row.value || !notes.get(noteKey(cut))) return true;
  }
  return false;
}

// The root's note is then the only one that is pending.
bool lacksOnlyConfirmation(const Planner& run, const SnapshotInfo& info) {
  return info.pending == 1 && awaitsConfirmation(run);
}

// A whole night for what is outstanding has gained nothing, as when its paths are out of date. Another would do the
// same.
bool wasInVain(const Planner& run, const SnapshotInfo& info) {
  if (!run.state.wind_down.goes_on || goesOnWithTurns(run) || run.has(kUnscannedTable)) return false;
  if (info.pending == 1 && hasConfirmedAny(run)) return false;
  const SnapshotInfo& base = *run.state.base;
  return counter(run.stage.counters, "bytes_read") == 0 && info.pending == base.pending && info.files == base.files &&
         info.directories == base.directories;
}

bool isUndated(const Planner& run) {
  const SourceInfo& source = run.state.wind_down.source;
  return source.made ? isOfUnknownAge(run.context.parameters.view, source) : source.trust.frozen();
}

}  // namespace

int64_t millisecondsBetween(Time from, Time to) {
  return (to.seconds - from.seconds) * 1000 + (int64_t{to.nanoseconds} - int64_t{from.nanoseconds}) / 1'000'000;
}

bool isDisturbed(const Planner& run) {
  return run.state.wind_down.rescan_progress.disturbed || counter(run.stage.counters, kDisturbedRescanCounter) > 0;
}

bool goesOnWithTurns(const Planner& run) {
  return run.state.wind_down.goes_on && !run.handover().tables.unscanned.empty();
}

bool backlogHasNotShrunk(const RescanProgress& rescan_progress, const SnapshotInfo& info) {
  return rescan_progress.outstanding_before > 0 && info.pending >= rescan_progress.outstanding_before;
}

void resumeRescan(Planner& run) {
  WindDownState& wind_down = run.state.wind_down;
  wind_down.goes_on = true;
  wind_down.rescan_progress = run.handover().rescan_progress;
  if (!isUndated(run)) wind_down.tonight = wind_down.source.made.value_or(run.context.parameters.started);
}

void beginRescan(Planner& run) {
  BackupState& state = run.state;
  const BackupParameters& parameters = run.context.parameters;
  state.wind_down.goes_on = state.wind_down.marks_all = false;
  const Time began = state.wind_down.source.made.value_or(parameters.started);
  const uint32_t gaps = state.wind_down.rescan_progress.gaps + state.wind_down.rescan_progress.marked;
  state.wind_down.rescan_progress = {
      .began = began, .date = parameters.date.value_or(began), .stamp = state.base_stamp, .gaps = gaps};
  state.wind_down.rescan_progress.undated = isUndated(run);
  state.wind_down.rescan_progress.outstanding_before = state.base ? state.base->pending : 0;
  run.stage.tables.erase(kUnscannedTable);
}

bool goesOn(Planner& run) { return run.state.wind_down.goes_on; }

void planContinuingRescan(Planner& run) { run.partition(kLastUnscannedTable, continuingRescan(run.width)); }

void planFindingOutstanding(Planner& run) {
  const Tables& last = run.context.base(run.state).tables;
  run.stage.tables[kLastNotesTable] = tableOf(last, kNotesTable);
  run.partition(kLastNotesTable, findingOutstanding(run.width));
  run.partition(kDamagedTable, leavingOutstandingDamaged(run.width));
}

bool mayHavePassedUnseen(Planner& run) { return run.has(kUnseenTable) && !isWindingDown(run); }

// The stage that is being planned has its stamp already.
void endWalking(Planner& run) {
  run.state.wind_down.walk_stamp = run.stage.stamp - 1;
  run.state.wind_down.walk_ended = run.context.services.clock();
}

void endFollowingChanges(Planner& run) {
  if (!keepsPlace(run.state) || !hasFollowedChanges(run)) return;
  run.state.wind_down.rescan_progress.disturbed = true;
  run.state.wind_down.rescan_progress.followed_log |= run.state.logged;
}

bool goesOnDisturbed(Planner& run) { return goesOn(run) && isDisturbed(run); }

bool mayLeaveRescanUnproved(Planner& run) {
  if (run.state.rolling.is_late) return true;
  return goesOn(run) && !leftTreeUnproved(run) && (isDisturbed(run) || run.state.repairs > 0);
}

void planMarkingRescan(Planner& run) {
  const bool is_late = run.state.rolling.is_late;
  if (is_late || isDisturbed(run)) return run.stage.tasks.push_back(makeTask(BackupTask::kMarkRescan, is_late));
  planPartitions(run.cache, tonightsNotes(run.stage.tables, run.state), findingSlipped(run.width), run.stage.tasks);
}

void addRescanTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kMarkRescan, walk, markRescan);
  kinds.add(BackupTask::kFindSlipped, walk, findSlipped);
  kinds.add(BackupTask::kContinueRescan, walk, continueRescan);
  kinds.add(BackupTask::kLeaveOutstandingDamaged, walk, leaveOutstandingDamaged);
  kinds.add(BackupTask::kFindOutstanding, walk, findOutstanding);
  kinds.add(BackupTask::kLoseOutstanding, walk, loseOutstandingFiles);
  kinds.add(BackupTask::kCopyUnscanned, walk, copyUnscanned);
  const auto salvage = [](Walk& /*walk*/, const DirectoryTask& task, Step& step) {
    putUnlisted(step, task.id, kKilledWalker.error);
  };
  kinds.add(BackupTask::kTakeDirectory, walk, takeDirectory, +salvage);
}

void describeLongRescan(const Planner& run, Snapshot& snapshot) {
  const WindDownState& wind_down = run.state.wind_down;
  SnapshotInfo& info = snapshot.info;
  snapshot.facts.trust.all_xattrs &= !wind_down.rescan_progress.lacked_rights;
  if (wind_down.goes_on) {
    info.newest_time = info.time();
    info.contents_time = wind_down.rescan_progress.date;
  }
}

void handOnRescan(const Planner& run, const SnapshotInfo& info, Handover& next) {
  const WindDownState& wind_down = run.state.wind_down;
  const bool looked_at_all = !run.has(kUnscannedTable);
  if (wind_down.goes_on || (keepsPlace(run.state) && info.pending > 0))
    next.entries_in_a_night =
        std::max(wind_down.entries_in_turns, looked_at_all ? run.handover().entries_in_a_night : 0);
  if (info.pending == 0) return;
  RescanProgress& rescan_progress = next.rescan_progress = wind_down.rescan_progress;
  if (wind_down.scan) rescan_progress.marked = cutRescanShort(run);
  next.rescan_cut_short = rescan_progress.marked || cutRescanShort(run);
  next.first_round = !run.state.base || run.handover().first_round;
  if (!keepsPlace(run.state)) return;
  rescan_progress.disturbed = isDisturbed(run);
  if (!wind_down.goes_on && wind_down.source.trust.frozen()) rescan_progress.view_stamp = run.stage.stamp;
  rescan_progress.lost_reader |= wind_down.lost_log;
  rescan_progress.lacked_rights |= !run.context.source.info().trust.all_xattrs;
  const int64_t worked_ms = millisecondsBetween(wind_down.counted_until, run.context.services.clock());
  // After a clock has been set back, the shares count as even.
  rescan_progress.worked_ms = worked_ms >= 0 ? rescan_progress.worked_ms + worked_ms : rescan_progress.spent_ms;
  // The turns took more than their half, in a huge directory or before they came to what is outstanding.
  const bool is_behind = 2 * rescan_progress.worked_ms < rescan_progress.spent_ms;
  // One step of what is outstanding may need more than half of a night, since its path must be found first.
  const bool has_stalled = goesOnWithTurns(run) && backlogHasNotShrunk(rescan_progress, info);
  // What has never been saved goes before any rescan, for as long as the nights find more of it.
  const SnapshotInfo base = run.state.base.value_or(SnapshotInfo{});
  const bool explores = next.first_round && info.files + info.directories > base.files + base.directories;
  // What --full reads again comes after the passes, which may fill the first night of every look, or its last.
  // If they have left the backlog its half, the next night must not do without a look at the day's changes.
  const bool needs_rereads =
      (!wind_down.goes_on || hasConfirmedAny(run)) && leftFullUnfinished(run) && !run.state.reread.has_had_half;
  // The passes may fit no night, and the next can do without them.
  const bool lacks_only_passes =
      !wind_down.goes_on && !run.state.logged && droppedTasks(run) && !leftWork(run) && !rescan_progress.disturbed;
  rescan_progress.open = isWindingDown(run) && !wasInVain(run, info) &&
                         (!looked_at_all || explores || is_behind || has_stalled || needs_rereads ||
                          lacks_only_passes || lacksOnlyConfirmation(run, info));
  next.first_round &= rescan_progress.open;
  next.rescan_cut_short |= wind_down.goes_on || !looked_at_all;
}

void spawnDirectory(Walk& walk, const DirectoryTask& task, Step& step) {
  step.spawn(makeTask(BackupTask::kTakeDirectory, task, walk.weighRequests(kBatchConcurrency)));
}

}  // namespace sheaf
