#include "backup/night/older_rights.h"

#include "backup/night/wind_down.h"
#include "backup/run/way_rights.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/write.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 1024;
constexpr size_t kAtOnce = 32;

Partitioning keeping(size_t width) { return {BackupTask::kKeepOlderRights, 4096, 0, shareOf(width, 8)}; }

// The directories in which a pending note stands for entries of an earlier night. A later stage may have outdated it.
std::vector<ObjectId> holdersOf(Walk& walk, const Note& note) {
  if (!note.id) {
    const std::optional<NameRow> row = walk.catalog.name(note.place);
    return row && row == walk.base().name(note.place) ? std::vector{note.place.parent} : std::vector<ObjectId>{};
  }
  const std::optional<ObjectRecord> record = walk.catalog.record(note.id);
  if (!record) return {};
  if (record->attributes.type == FileType::kDirectory) {
    const bool has_older =
        !walk.catalog.fullyListed(note.id) && walk.base().names.scan(prefixRange(idKey(note.id))).row();
    return has_older ? std::vector{note.id} : std::vector<ObjectId>{};
  }
  std::vector<ObjectId> parents;
  if (!record->old) return parents;
  for (const Place& place : walk.catalog.places(note.id, kMostLinks)) parents.push_back(place.parent);
  return parents;
}

void keepIfNarrower(Walk& walk, ObjectId directory, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(directory);
  const std::optional<ObjectRecord> older = walk.base().record(directory);
  if (!record || !older || !isWider(record->attributes, older->attributes)) return;
  // Those are no rights that it had, but stand for some that were never read, or that release 0.6.0 took away.
  const std::optional<Bytes> closed = TableReader(walk.cache, tableOf(walk.baseSnapshot().tables, kNotesTable))
                                          .get(noteKey({.reason = Note::kClosed, .id = directory}));
  if (older->attributes.ctime == Time{} || (closed && decode<Note>(*closed).error != Note::kOlderRightsErrno)) return;
  step.put(kObjectsTable, recordKey(directory), encodeRecord(withRightsOf(*record, older->attributes)));
  putNote(step, {.reason = Note::kClosed, .id = directory, .error = Note::kOlderRightsErrno});
  leaveOutstandingVisit(step, directory, FileType::kDirectory);
}

void keepOlderRights(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& notes = walk.table(kNotesTable);
  if (spawnPartitions(notes, range, keeping(walk.source.info().width), step)) return;
  std::vector<Note> pending;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    if (auto note = decode<Note>(rows.row()->value); lackOf(note).isPending()) pending.push_back(std::move(note));
  }
  std::set<ObjectId> met;
  parallelFor(pending.size(), kAtOnce, [&](size_t i) {
    for (std::vector open = holdersOf(walk, pending[i]); !open.empty();) {
      const ObjectId directory = open.back();
      open.pop_back();
      if (!met.insert(directory).second) continue;
      keepIfNarrower(walk, directory, step);
      for (const Place& place : walk.catalog.places(directory, kMostLinks)) open.push_back(place.parent);
    }
  });
}

}  // namespace

bool mayShowOlderEntries(Planner& run) {
  return run.state.base && isWindingDown(run) && counter(run.stage.counters, kWidenedCounter) > 0;
}

void planKeepingOlderRights(Planner& run) { run.partition(kNotesTable, keeping(run.width)); }

void addOlderRightsTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kKeepOlderRights, walk, keepOlderRights);
}

}  // namespace sheaf
