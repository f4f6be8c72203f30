#include "backup/keep/kept.h"

#include <algorithm>
#include <set>

#include "backup/night/closing.h"
#include "backup/night/look.h"
#include "backup/walk/scans.h"
#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

constexpr size_t kChunksPerTask = 16384;
constexpr size_t kMostLinks = 4096;

// Nothing has looked for what moved behind the walk.
bool hadNoPasses(const Walk& walk) { return walk.state.closing.goes_on || walk.state.closing.lost_log; }

uint32_t nightsKept(Walk& walk, ObjectId directory) {
  const std::optional<Bytes> row = walk.table(inputOf(kKeptTable)).get(idKey(directory));
  return row ? decode<uint32_t>(*row) : 0;
}

void runChunks(Walk& walk, const KeyRange& range, Step& step) {
  size_t count = 0;
  for (Cursor rows = walk.base().objects.scan(range); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if (++count > kChunksPerTask)
      return step.spawn(makeTask(BackupTask::kKeepChunks, KeyRange{Bytes(row.key), range.to}));
    step.put(kObjectsTable, row.key, row.value);
  }
}

void keepFile(Walk& walk, ObjectId id, ObjectRecord record, const Place& place, Step& step) {
  if (record.data == ObjectRecord::kMissing || walk.isDamaged(id)) return;
  // A new row would pass for one that has been read again.
  if (walk.state.reread.until > 0 && record.attributes.type == FileType::kRegular) record.old = true;
  if (walk.state.reread.holes_until > 0 && record.content.size < record.attributes.size) record.old = true;
  if (record.old) putNote(step, {.reason = Note::kVanished, .id = id});
  putBackFile(id, record, place, step);
}

// False once its nights are used up. `is_top` unless it is kept along with the directory above it.
bool keepEntries(Walk& walk, ObjectId id, Bytes rules, bool is_top, Step& step) {
  const uint32_t nights = nightsKept(walk, id);
  if (nights >= kMostKeptNights) return false;
  if (is_top || nights > 0) step.put(kKeptTable, idKey(id), encode(nights + 1));
  if (is_top) putNote(step, {.reason = Note::kUnproved, .id = id, .error = ENOENT});
  const NamesTask entries{{{id}, {}, std::move(rules)}, prefixRange(idKey(id))};
  step.spawn(makeTask(BackupTask::kKeepEntries, entries, walk.weighRequests(kRelistConcurrency)));
  return true;
}

void keepDirectory(Walk& walk, ObjectId id, const Place& place, Bytes rules, bool is_top, Step& step) {
  if (!keepEntries(walk, id, std::move(rules), is_top, step)) return;
  putBackDirectory(id, {.attributes = walk.base().record(id)->attributes}, place, step);
}

// Whether a file that the run has met elsewhere may still have this old name. Its links that were not met go to its old
// names in one order for all tasks, so that it never gets too many: first those whose directory has not been listed.
bool mayStillBeLinked(Walk& walk, ObjectId id, const ObjectRecord& record, const Place& place) {
  const size_t links = record.attributes.links;
  if (record.attributes.type == FileType::kDirectory || links < 2) return false;
  // What it has got since may never have been under this name, and its guards.
  const ObjectRecord before = *walk.base().record(id);
  if (record.version != before.version || record.attributes.ctime != before.attributes.ctime) return false;
  const std::vector<Place> met = walk.catalog.places(id, kMostLinks);
  if (met.size() >= std::min(links, kMostLinks)) return false;
  const std::set<Place> has(met.begin(), met.end());
  std::vector<Place> lost = walk.base().places(id, kMostLinks);
  std::erase_if(lost, [&](const Place& each) { return has.contains(each); });
  if (lost.size() > links - met.size()) {
    std::ranges::partition(lost, [&](const Place& each) { return !walk.catalog.fullyListed(each.parent); });
    lost.resize(links - met.size());
  }
  return std::ranges::count(lost, place) > 0;
}

void runEntries(Walk& walk, const NamesTask& task, Step& step) {
  std::vector<std::pair<Place, NameRow>> names;
  takeSomeNames(walk, walk.base().names, task, BackupTask::kKeepEntries, step, [&](const Row& row) {
    names.emplace_back(parseNameKey(row.key), decodeName(row.value));
    return true;
  });
  const bool stays = walk.catalog.record(task.directory.handle.id).has_value();
  parallelFor(names.size(), kRelistConcurrency, [&](size_t i) {
    const auto& [place, row] = names[i];
    if (row.excluded || walk.filter.match(task.directory, place.name, row.type, row.id)) return;
    // What a directory that is still there has lost is kept only if its name is free, and a subdirectory by itself.
    if (stays && (row.type == FileType::kDirectory || walk.catalog.name(place))) return;
    if (const std::optional<ObjectRecord> met = walk.catalog.record(row.id)) {
      if (met->attributes.type == row.type && mayStillBeLinked(walk, row.id, *met, place)) putName(step, place, row);
      return;
    }
    if (row.type != FileType::kDirectory) return keepFile(walk, row.id, *walk.base().record(row.id), place, step);
    keepDirectory(walk, row.id, place, walk.filter.rules().descend(task.directory.rules, place.name), false, step);
  });
}

// Where ids can be opened, one that lives in the tree has been found by now (strays.cpp), unless no pass has run.
bool mayBeHiding(Walk& walk, ObjectId id, FileType type) {
  if (!walk.source.info().trust.opensById()) return true;
  Capture now;
  const Outcome outcome = walk.source.capture({id}, type, {.status_only = true}, now);
  return (!outcome.ok() || hadNoPasses(walk)) && outcome.code != Outcome::kDeleted;
}

// Where no id tells that it lives, it is kept only once, and not if a new file has its name: most such are deleted.
void keepMovedFile(Walk& walk, ObjectId id, const Place& place, const std::optional<NameRow>& holder, Step& step) {
  const ObjectRecord record = *walk.base().record(id);
  const bool can_ask = walk.source.info().trust.opensById();
  const uint32_t nights = nightsKept(walk, id);
  const bool saved_over = holder && !can_ask && !walk.base().record(holder->id);
  if (saved_over || nights >= (can_ask ? kMostKeptNights : 1) || !mayBeHiding(walk, id, record.attributes.type)) return;
  step.put(kKeptTable, idKey(id), encode(nights + 1));
  putNote(step, {.reason = Note::kUnproved, .id = id, .error = ENOENT});
  keepFile(walk, id, record, holder ? placeWithIdSuffix(walk.catalog, place, id) : place, step);
}

void keepIfTop(Walk& walk, ObjectId id, Step& step) {
  const std::vector<Place> before = walk.base().places(id, 1);
  if (before.empty()) return;
  const FileType type = walk.base().record(id)->attributes.type;
  const Place& place = before[0];
  const std::optional<ObjectRecord> above = walk.catalog.record(place.parent);
  const std::optional<Bytes> path = above ? walk.catalog.path(place.parent) : std::nullopt;
  if (!path || above->attributes.type != FileType::kDirectory) return;
  const Node parent{{place.parent}, {}, walk.filter.stateAt(*path)};
  const std::optional<NameRow> holder = walk.catalog.name(place);
  // A stand-in is only for its path.
  if (holder && isStandIn(id)) return;
  if ((holder && holder->excluded) || walk.filter.match(parent, place.name, type, id)) return;
  if (type != FileType::kDirectory) return keepMovedFile(walk, id, place, holder, step);
  // What has left one that is deleted needs its place, and its guard.
  const bool had_entries = walk.base().names.scan(prefixRange(idKey(id))).row() != nullptr;
  if (!(hadNoPasses(walk) && had_entries) && !mayBeHiding(walk, id, type)) return;
  keepDirectory(walk, id, holder ? placeWithIdSuffix(walk.catalog, place, id) : place,
                walk.filter.rules().descend(parent.rules, place.name), true, step);
}

void runFind(Walk& walk, const KeyRange& range, Step& step) {
  const std::vector<ObjectId> dropped =
      droppedObjects(walk, range, BackupTask::kKeepDropped, /*files_too=*/hadNoPasses(walk), step);
  parallelFor(dropped.size(), kRelistConcurrency, [&](size_t i) { keepIfTop(walk, dropped[i], step); });
}

// Directories that were met, and left their paths before they were listed.
void runFindLost(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kLossesTable), BackupTask::kKeepLost, range, step, [&](ObjectId id, auto rows) {
    if (rows[0].key != lossKey(id, LossRow::kOwedListing) || !walk.catalog.record(id)) return;
    const std::optional<Bytes> path = walk.catalog.path(id);
    const bool had_entries = walk.base().names.scan(prefixRange(idKey(id))).row() != nullptr;
    if (path && had_entries) keepEntries(walk, id, walk.filter.stateAt(*path), true, step);
  });
}

}  // namespace

void putBackFile(ObjectId id, const ObjectRecord& record, const Place& place, Step& step) {
  if (record.data == ObjectRecord::kChunked || record.unfinished) {
    step.spawn(makeTask(BackupTask::kKeepChunks, partRange(id, ObjectPart::kChunk)));
  }
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  putName(step, place, {id, record.attributes.type});
}

void putBackDirectory(ObjectId id, ObjectRecord record, const Place& place, Step& step) {
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  step.put(kObjectsTable, listedKey(id, 0, kLastCookie), {});
  putName(step, place, {id, FileType::kDirectory});
}

bool mayKeepSubtrees(Planner& run) {
  // A walk by id drops what is deleted, and a run that has closed in it could not ask again.
  const bool cannot_ask = cutRescanShort(run) && !keepsPlace(run.state) && run.context.source.info().trust.opensById();
  return run.state.base && !run.state.relist.proved && !cannot_ask && !closesAfterStillLook(run);
}

void planKeeping(Planner& run) {
  run.stage.tables[inputOf(kKeptTable)] = run.handover().tables.kept;
  planOverChangedObjects(run, BackupTask::kKeepDropped);
  run.partition(kLossesTable, partitioningOf(BackupTask::kKeepLost, run.width));
}

void addKeepingTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kKeepDropped, walk, runFind);
  kinds.add(BackupTask::kKeepLost, walk, runFindLost);
  kinds.add(BackupTask::kKeepEntries, walk, runEntries);
  kinds.add(BackupTask::kKeepChunks, walk, runChunks);
}

}  // namespace sheaf
