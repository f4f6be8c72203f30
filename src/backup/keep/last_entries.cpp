#include "backup/keep/last_entries.h"

#include <ranges>

#include "backup/keep/new_ids.h"
#include "backup/walk/absences.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/scans.h"

namespace sheaf {
namespace {

constexpr size_t kAtOnce = 16;
constexpr size_t kNamesPerTask = 1024;

struct Inheritance {
  Node heir;
  KeyRange names;  // of the last snapshot, in one directory
  int error = 0;   // if it is one name, why that could not be looked up
};

Partitioning finding(size_t width) { return {BackupTask::kFindHeirs, 512, 0, shareOf(width, 3)}; }
Partitioning givingBack(size_t width) { return {BackupTask::kGiveBackNames, kNamesPerTask, 0, shareOf(width, 3)}; }

// It is the same for all links of one file.
ObjectId idOfCopy(Walk& walk, const Place& before, ObjectId former) {
  if (walk.state.base && isStandIn(former)) return former;
  // By the id of its top, the source notices that a mount is away.
  const bool may_stay = walk.state.base || (!isStandIn(former) && isTopOfMount(former, before.parent));
  return may_stay && !walk.catalog.record(former) ? former : newStandIn(walk, idKey(former));
}

void spawnInheritance(Walk& walk, const Inheritance& task, Step& step) {
  step.spawn(makeTask(BackupTask::kInherit, task, walk.weighRequests(kAtOnce)));
}

// False if it is not needed there, or has no copy.
bool inheritEntry(Walk& walk, const Inheritance& task, const Place& before, const NameRow& row, Step& step) {
  const Node& heir = task.heir;
  const Place place{heir.handle.id, before.name};
  if (row.excluded || walk.catalog.name(place) || walk.filter.match(heir, place.name, row.type, row.id)) return false;
  Predecessors predecessors(walk);
  std::optional<ObjectRecord> copy = predecessors.copyOf(row.id);
  if (!copy || predecessors.hasMoved(row.id, before)) return false;
  const ObjectId id = idOfCopy(walk, before, row.id);
  putName(step, place, {id, row.type});
  step.put(kUnseenTable, idKey(place.parent), {});
  if (id == row.id && walk.catalog.record(id)) return true;  // another link has kept the stand-in
  // Other links show the file as it is tonight.
  copy->old |= task.error != 0 || (walk.state.base && id != row.id);
  if (copy->old)
    putNote(step, {.reason = task.error != 0 ? Note::kUnreadable : Note::kHidden, .id = id, .error = task.error});
  if (task.error != 0) step.erase(kNotesTable, noteKey({.reason = Note::kLookupFailed, .place = place}));
  predecessors.put(id, row.id, std::move(*copy), step);
  if (row.type != FileType::kDirectory) return true;
  step.put(kObjectsTable, listedKey(id, 0, UINT64_MAX), {});
  step.put(kUnseenTable, idKey(id), {});
  const Node below{{id}, kRescan, walk.filter.rules().descend(heir.rules, place.name)};
  spawnInheritance(walk, {below, prefixRange(idKey(row.id))}, step);
  return true;
}

void inherit(Walk& walk, const Inheritance& task, Step& step) {
  std::vector<std::pair<Place, NameRow>> names;
  for (Cursor rows = walk.last().names.scan(task.names); rows.row(); rows.next()) {
    if (names.size() == kNamesPerTask) {
      spawnInheritance(walk, {task.heir, {Bytes(rows.row()->key), task.names.to}}, step);
      break;
    }
    names.emplace_back(parseNameKey(rows.row()->key), decodeName(rows.row()->value));
  }
  parallelFor(names.size(), kAtOnce,
              [&](size_t i) { inheritEntry(walk, task, names[i].first, names[i].second, step); });
}

// Whether the note says that entries of a directory were not seen.
bool hidesEntries(Walk& walk, const Note& note) {
  if (note.reason == Note::kUnlisted) return !walk.catalog.fullyListed(note.id);
  if (note.reason == Note::kLookupFailed) return !note.place.name.empty() && !walk.catalog.name(note.place);
  if (!note.id || (note.reason != Note::kHidden && note.reason != Note::kMountPoint)) return false;
  const std::optional<ObjectRecord> record = walk.catalog.record(note.id);
  if (!record || record->attributes.type != FileType::kDirectory) return false;
  return note.reason == Note::kMountPoint || record->old || walk.table(kUnlistedTable).get(idKey(note.id));
}

// A subvolume that a view lacks is noted only by its name. To its heir it is a mount point like any other.
Note byId(Walk& walk, const Note& note) {
  if (!lackOf(note).not_in_view) return note;
  return {.reason = Note::kMountPoint, .id = walk.catalog.name(note.place).value_or(NameRow{}).id};
}

void findHeir(Walk& walk, Predecessors& predecessors, const Note& note, Step& step) {
  if (!hidesEntries(walk, note)) return;
  const bool one_name = note.reason == Note::kLookupFailed;
  const ObjectId id = one_name ? note.place.parent : note.id;
  if (walk.state.base && walk.base().record(id)) return;
  const ObjectId former = predecessors.directoryFor(id);
  // One that lives on elsewhere has its entries there.
  if (!former || (walk.state.base && walk.catalog.record(former))) return;
  // What a short night has not come to waits in `~lost`, if its id may still turn up (backup/keep/lost.h).
  if (lackOf(note).isPending() && walk.state.base && !isStandIn(former)) return;
  const Bytes from = one_name ? nameKey(former, note.place.name) : idKey(former);
  const KeyRange names = one_name ? KeyRange{from, from + '\0'} : prefixRange(from);
  if (walk.last().names.scan(names).row() == nullptr) return;
  if (note.reason == Note::kMountPoint) {
    step.erase(kNotesTable, noteKey(note));
    putNote(step, {.reason = Note::kHidden, .id = id, .error = kCovered.error});
  }
  if (walk.state.logged) leaveOutstandingVisit(step, id, FileType::kDirectory);
  // A name that is pending stays so, since no later night could look for a stand-in.
  const int error = one_name && !lackOf(note).isPending() ? note.error : 0;
  inherit(walk, {{{id}, kRescan, walk.filter.stateAt(*walk.catalog.path(id))}, names, error}, step);
}

void findHeirs(Walk& walk, const KeyRange& range, Step& step) {
  TableReader table(walk.cache, tonightsNotes(walk.tables, walk.state));
  if (spawnPartitions(table, range, finding(walk.source.info().width), step)) return;
  std::vector<Note> notes;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    if (isTonights(walk, *rows.row())) notes.push_back(decode<Note>(rows.row()->value));
  }
  Predecessors predecessors(walk);
  parallelFor(notes.size(), kAtOnce, [&](size_t i) { findHeir(walk, predecessors, byId(walk, notes[i]), step); });
}

Table tonightsNames(const Tables& tables, const BackupState& state) {
  return newerThan(tableOf(tables, kNamesTable), state.base_stamp);
}

// Each directory on a mount that denies names is its own heir, for those that the run has taken from it.
void giveBackNames(Walk& walk, const KeyRange& range, Step& step) {
  TableReader names(walk.cache, tonightsNames(walk.tables, walk.state));
  if (spawnPartitions(names, range, givingBack(walk.source.info().width), step)) return;
  std::vector<Place> taken;
  for (Cursor rows = names.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    if (rows.row()->deleted && isTonights(walk, *rows.row())) taken.push_back(parseNameKey(rows.row()->key));
  }
  parallelFor(taken.size(), kAtOnce, [&](size_t i) {
    const ObjectId id = taken[i].parent;
    if (!walk.table(kDenyingMountsTable).get(mountKey(id)) || !walk.catalog.record(id)) return;
    const std::optional<NameRow> row = walk.base().name(taken[i]);
    const std::optional<Bytes> path = row ? walk.catalog.path(id) : std::nullopt;
    if (path && inheritEntry(walk, {{{id}, kRescan, walk.filter.stateAt(*path)}}, taken[i], *row, step))
      doubtNames(walk, id, step);
  });
}

// A server that is down also has files that were never saved, in any directory. So no project there is saved tonight.
void doubtMounts(Walk& walk, const KeyRange& range, Step& step) {
  for (Cursor rows = walk.table(kDenyingMountsTable).scan(range); rows.row(); rows.next()) {
    if (rows.row()->value.empty()) continue;
    ObjectId top = keyId(rows.row()->value);
    for (const Place& place : walk.catalog.wayUp(top).value_or(std::vector<Place>{{walk.catalog.root}})) {
      if (mountKey(place.parent) == rows.row()->key) top = place.parent;
    }
    doubtNames(walk, top, step);
  }
}

// The directory that has the path which `former` had in the last snapshot, or zero.
ObjectId heirOf(Walk& walk, ObjectId former) {
  ObjectId heir = walk.catalog.root;
  const Bytes path = walk.base().path(former).value();
  for (const auto name : std::views::split(path, '/')) {
    const std::optional<NameRow> row = walk.catalog.name({heir, Bytes(name.begin(), name.end())});
    if (!row || row->excluded || row->type != FileType::kDirectory) return {};
    heir = row->id;
  }
  return heir;
}

}  // namespace

bool wasInherited(Walk& walk, ObjectId directory) {
  return isStandIn(directory) || std::ranges::any_of(walk.base().places(directory, 1), isStandIn, &Place::parent);
}

bool passOnToHeir(Walk& walk, ObjectId directory, Step& step) {
  const std::vector<Place> before = walk.base().places(directory, 1);
  if (before.empty()) return false;
  const Place place{heirOf(walk, before[0].parent), before[0].name};
  if (!place.parent || walk.catalog.name(place) || walk.catalog.fullyListed(place.parent)) return false;
  putName(step, place, {directory, FileType::kDirectory});
  step.put(kUnseenTable, idKey(place.parent), {});
  return true;
}

void planLastEntries(Planner& run) {
  planPartitions(run.cache, tonightsNotes(run.stage.tables, run.state), finding(run.width), run.stage.tasks);
  if (!run.has(kDenyingMountsTable)) return;
  planPartitions(run.cache, tonightsNames(run.stage.tables, run.state), givingBack(run.width), run.stage.tasks);
  run.stage.tasks.push_back(makeTask(BackupTask::kDoubtMounts, KeyRange{}));
}

void addLastEntryTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindHeirs, walk, findHeirs);
  kinds.add(BackupTask::kInherit, walk, inherit);
  kinds.add(BackupTask::kGiveBackNames, walk, giveBackNames);
  kinds.add(BackupTask::kDoubtMounts, walk, doubtMounts);
}

}  // namespace sheaf
