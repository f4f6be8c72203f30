#include "backup/keep/last_entries.h"

#include <ranges>

#include "backup/keep/new_ids.h"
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

void inheritEntry(Walk& walk, const Inheritance& task, const Place& before, const NameRow& row, Step& step) {
  const Node& heir = task.heir;
  const Place place{heir.handle.id, before.name};
  if (row.excluded || walk.catalog.name(place) || walk.filter.match(heir, place.name, row.type, row.id)) return;
  Predecessors predecessors(walk);
  std::optional<ObjectRecord> copy = predecessors.copyOf(row.id);
  if (!copy || predecessors.hasMoved(row.id, before)) return;
  const ObjectId id = idOfCopy(walk, before, row.id);
  putName(step, place, {id, row.type});
  step.put(kUnseenTable, idKey(place.parent), {});
  if (id == row.id && walk.catalog.record(id)) return;  // another link has kept the stand-in
  // Other links show the file as it is tonight.
  copy->old |= task.error != 0 || (walk.state.base && id != row.id);
  if (copy->old)
    putNote(step, {.reason = task.error != 0 ? Note::kUnreadable : Note::kHidden, .id = id, .error = task.error});
  if (task.error != 0) step.erase(kNotesTable, noteKey({.reason = Note::kLookupFailed, .place = place}));
  predecessors.put(id, row.id, std::move(*copy), step);
  if (row.type != FileType::kDirectory) return;
  step.put(kObjectsTable, listedKey(id, 0, UINT64_MAX), {});
  step.put(kUnseenTable, idKey(id), {});
  const Node below{{id}, kRescan, walk.filter.rules().descend(heir.rules, place.name)};
  spawnInheritance(walk, {below, prefixRange(idKey(row.id))}, step);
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
  if (walk.state.logged) oweVisit(step, id, FileType::kDirectory);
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
}

void addLastEntryTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindHeirs, walk, findHeirs);
  kinds.add(BackupTask::kInherit, walk, inherit);
}

}  // namespace sheaf
