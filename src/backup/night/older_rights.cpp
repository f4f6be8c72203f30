#include "backup/night/older_rights.h"

#include "backup/night/wind_down.h"
#include "backup/run/way_rights.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/scans.h"
#include "backup/walk/write.h"
#include "base/fiber.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 1024;
constexpr size_t kAtOnce = 32;
// What is withheld must be read again, and may fill every night. So the directory then gets its new rights, and the
// older copies are withheld instead.
constexpr uint32_t kMostWithholdingNights = 3;
// With Note::kClosed: the older rights admit somebody whom the new ones shut out. Such a note's `earlier_nights` counts
// the nights that have withheld files for it.
constexpr int kOtherRightsErrno = EREMCHG;
constexpr std::string_view kOtherRightsCounter = "other_rights";
constexpr std::string_view kWithheldCounter = "withheld";
constexpr std::string_view kOverdueCounter = "other_rights_overdue";
constexpr std::string_view kWithdrawnCounter = "withdrawn";

Partitioning keeping(size_t width) { return {BackupTask::kKeepOlderRights, 4096, 0, shareOf(width, 8)}; }
Partitioning withholding(size_t width) { return {BackupTask::kWithhold, 16384, kIdBytes, shareOf(width, 8)}; }
Partitioning withdrawing(size_t width) { return {BackupTask::kWithdrawCopies, 4096, 0, shareOf(width, 8)}; }

Table tonightsObjects(const Tables& tables, const BackupState& state) {
  return newerThan(tableOf(tables, kObjectsTable), state.base_stamp);
}

Bytes closedKey(ObjectId directory) { return noteKey({.reason = Note::kClosed, .id = directory}); }

std::optional<Note> lastClosedNote(Walk& walk, ObjectId directory) {
  TableReader notes(walk.cache, tableOf(walk.baseSnapshot().tables, kNotesTable));
  const std::optional<Bytes> row = notes.get(closedKey(directory));
  return row ? std::optional(decode<Note>(*row)) : std::nullopt;
}

bool isOfOlderRights(const Note& note) {
  return note.error == Note::kOlderRightsErrno || note.error == kOtherRightsErrno;
}

uint32_t withholdingNights(Walk& walk, ObjectId directory) {
  return lastClosedNote(walk, directory).value_or(Note{}).earlier_nights;
}

Note otherRights(ObjectId directory, uint32_t nights) {
  return {.reason = Note::kClosed, .id = directory, .error = kOtherRightsErrno, .earlier_nights = nights};
}

// Whether that row of the notes calls for withholding. An earlier night's does until its directory is read again.
bool withholds(Walk& walk, const Row& row) {
  const auto note = decode<Note>(row.value);
  if (note.reason != Note::kClosed || note.error != kOtherRightsErrno) return false;
  if (isTonights(walk, row)) return true;
  const std::optional<ObjectRecord> record = walk.catalog.record(note.id);
  return record && isStillClosed(walk, note.id, *record);
}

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

void keepIfOpened(Walk& walk, ObjectId directory, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(directory);
  const std::optional<ObjectRecord> older = walk.base().record(directory);
  if (!record || !older || !admitsMore(record->attributes, older->attributes)) return;
  // Those are no rights that it had, but stand for some that were never read, or that release 0.6.0 took away.
  const std::optional<Note> closed = lastClosedNote(walk, directory);
  if (older->attributes.ctime == Time{} || (closed && !isOfOlderRights(*closed))) return;
  if (admitsMore(older->attributes, record->attributes)) {
    const uint32_t nights = closed ? closed->earlier_nights : 0;
    if (nights >= kMostWithholdingNights) return step.count(kOverdueCounter);
    putNote(step, otherRights(directory, nights));
    step.count(kOtherRightsCounter);
  } else {
    putNote(step, {.reason = Note::kClosed, .id = directory, .error = Note::kOlderRightsErrno});
  }
  step.put(kObjectsTable, recordKey(directory), encodeRecord(withRightsOf(*record, older->attributes)));
  leaveOutstandingVisit(step, directory, FileType::kDirectory);
}

void keepOlderRights(Walk& walk, bool has_opened, const KeyRange& range, Step& step) {
  TableReader& notes = walk.table(kNotesTable);
  if (spawnPartitions(notes, range, keeping(walk.source.info().width), step)) return;
  std::vector<Note> pending;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    if (auto note = decode<Note>(rows.row()->value); lackOf(note).isPending()) pending.push_back(std::move(note));
    if (withholds(walk, *rows.row())) step.count(kOtherRightsCounter);
  }
  if (!has_opened) return;
  std::set<ObjectId> met;
  parallelFor(pending.size(), kAtOnce, [&](size_t i) {
    for (std::vector open = holdersOf(walk, pending[i]); !open.empty();) {
      const ObjectId directory = open.back();
      open.pop_back();
      if (!met.insert(directory).second) continue;
      keepIfOpened(walk, directory, step);
      for (const Place& place : walk.catalog.places(directory, kMostLinks)) open.push_back(place.parent);
    }
  });
}

// Finds the directories above a file that pass a test. Each is looked up once.
class Ancestors {
 public:
  Ancestors(Walk& walk, bool (*test)(Walk&, ObjectId)) : walk_(walk), test_(test) {}

  std::vector<ObjectId> above(ObjectId file) {
    std::vector<ObjectId> found;
    std::set<ObjectId> met;
    for (std::vector open = parentsOf(file); !open.empty();) {
      const ObjectId id = open.back();
      open.pop_back();
      if (!met.insert(id).second) continue;
      const Ancestor& ancestor = ancestorAt(id);
      if (ancestor.passes) found.push_back(id);
      open.insert(open.end(), ancestor.parents.begin(), ancestor.parents.end());
    }
    return found;
  }

 private:
  struct Ancestor {
    bool passes = false;
    std::vector<ObjectId> parents;
  };

  std::vector<ObjectId> parentsOf(ObjectId id) {
    std::vector<ObjectId> parents;
    for (const Place& place : walk_.catalog.places(id, SIZE_MAX)) parents.push_back(place.parent);
    return parents;
  }

  const Ancestor& ancestorAt(ObjectId id) {
    if (const auto known = ancestors_.find(id); known != ancestors_.end()) return known->second;
    Ancestor ancestor{test_(walk_, id), parentsOf(id)};
    return ancestors_.try_emplace(id, std::move(ancestor)).first->second;
  }

  Walk& walk_;
  bool (*test_)(Walk&, ObjectId);
  std::map<ObjectId, Ancestor> ancestors_;
};

bool hidesNewerFiles(Walk& walk, ObjectId directory) {
  const Cursor note = walk.table(kNotesTable).scan(prefixRange(closedKey(directory)));
  return note.row() != nullptr && withholds(walk, *note.row());
}

bool hidesOlderCopies(Walk& walk, ObjectId directory) {
  return withholdingNights(walk, directory) >= kMostWithholdingNights &&
         admitsMore(walk.catalog.record(directory).value_or(ObjectRecord{}).attributes,
                    walk.base().record(directory).value_or(ObjectRecord{}).attributes);
}

// Whether it shows what the last snapshot did not. To a damaged copy there is no way back.
bool isNewer(Walk& walk, Predecessors& predecessors, ObjectId id, const ObjectRecord& record) {
  const std::optional<ObjectRecord> copy = predecessors.copyOf(id);
  if (!copy) return true;
  const auto version = [](const Attributes& file) { return std::tie(file.size, file.mtime, file.link_target); };
  const bool digests_differ = !copy->digest.empty() && !record.digest.empty() && copy->digest != record.digest;
  return (digests_differ || version(copy->attributes) != version(record.attributes)) && !walk.isDamaged(id);
}

void withholdFile(Predecessors& predecessors, ObjectId id, const ObjectRecord& record, Step& step) {
  std::optional<Unfinished> read = record.unfinished;
  // The night that saves a large file goes on from these chunks.
  if (record.data == ObjectRecord::kChunked && !read)
    read = {record.attempt, record.attributes.size, record.settled ? std::optional(record.version) : std::nullopt};
  predecessors.keepLastVersion(id, record, step, read);
  putNote(step, {.reason = reasonFor(kPostponed), .id = id, .error = kPostponed.error});
  step.count(kWithheldCounter);
}

void withhold(Walk& walk, const KeyRange& range, Step& step) {
  TableReader written(walk.cache, tonightsObjects(walk.tables, walk.state));
  if (spawnPartitions(written, range, withholding(walk.source.info().width), step)) return;
  std::vector<ObjectId> files;
  for (Cursor rows = written.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord || !isTonights(walk, *rows.row())) continue;
    const ObjectRecord record = decodeRecord(rows.row()->value);
    if (record.attributes.type != FileType::kDirectory && record.data != ObjectRecord::kMissing &&
        !isCopyOfAnother(record))
      files.push_back(key.id);
  }
  Ancestors withholders(walk, hidesNewerFiles);
  Predecessors predecessors(walk);
  std::set<ObjectId> counted;
  parallelFor(files.size(), kAtOnce, [&](size_t i) {
    const std::vector<ObjectId> directories = withholders.above(files[i]);
    const std::optional<ObjectRecord> record = directories.empty() ? std::nullopt : walk.catalog.record(files[i]);
    if (!record || !isNewer(walk, predecessors, files[i], *record)) return;
    withholdFile(predecessors, files[i], *record, step);
    for (const ObjectId id : directories) {
      if (!counted.insert(id).second) continue;
      putNote(step, otherRights(id, withholdingNights(walk, id) + 1));
      leaveOutstandingVisit(step, id, FileType::kDirectory);
    }
  });
}

void withdrawCopies(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& notes = walk.table(kNotesTable);
  if (spawnPartitions(notes, range, withdrawing(walk.source.info().width), step)) return;
  std::vector<ObjectId> pending;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    if (const auto note = decode<Note>(rows.row()->value); note.id && lackOf(note).isPending())
      pending.push_back(note.id);
  }
  Ancestors opened(walk, hidesOlderCopies);
  parallelFor(pending.size(), kAtOnce, [&](size_t i) {
    const std::optional<ObjectRecord> record = walk.catalog.record(pending[i]);
    if (!record || !record->old || record->attributes.type != FileType::kRegular || opened.above(pending[i]).empty())
      return;
    const ObjectRecord unread{
        .attributes = record->attributes, .data = ObjectRecord::kMissing, .unfinished = record->unfinished};
    step.put(kObjectsTable, recordKey(pending[i]), encodeRecord(unread));
    // To leave that to a repair would call for the next, since each gives the file its last copy again.
    eraseChunks(walk, pending[i], *record, step);
    step.count(kWithdrawnCounter);
  });
}

}  // namespace

bool isStillClosed(Walk& walk, ObjectId id, const ObjectRecord& record) {
  const Attributes last = walk.base().record(id).value_or(ObjectRecord{}).attributes;
  return admitTheSame(record.attributes, last) && record.attributes.ctime == last.ctime;
}

bool mayShowOlderEntries(Planner& run) {
  if (!run.state.base || !isWindingDown(run)) return false;
  // The base may have such a directory, which tonight has not come to.
  return counter(run.stage.counters, kWidenedCounter) > 0 ||
         (run.state.base->pending > 0 && run.state.base->skipped > 0);
}

void planKeepingOlderRights(Planner& run) { run.partition(kNotesTable, keeping(run.width)); }

bool mayShowNewerFiles(Planner& run) { return counter(run.stage.counters, kOtherRightsCounter) > 0; }

void planWithholding(Planner& run) {
  planPartitions(run.cache, tonightsObjects(run.stage.tables, run.state), withholding(run.width), run.stage.tasks);
}

bool hasWithheldFiles(Planner& run) { return run.added(kWithheldCounter) > 0; }

bool mayShowOlderCopies(Planner& run) { return counter(run.stage.counters, kOverdueCounter) > 0; }

void planWithdrawingCopies(Planner& run) { run.partition(kNotesTable, withdrawing(run.width)); }

bool hasWithdrawnCopies(const Counters& counters) { return counter(counters, kWithdrawnCounter) > 0; }

void addOlderRightsTasks(TaskKinds& kinds, const Stage& stage, Walk& walk) {
  const bool has_opened = counter(stage.counters, kWidenedCounter) > 0;
  kinds.add(BackupTask::kKeepOlderRights, [&walk, has_opened](const Task& task, Step& step) {
    keepOlderRights(walk, has_opened, decode<KeyRange>(task.state), step);
  });
  kinds.add(BackupTask::kWithhold, walk, withhold);
  kinds.add(BackupTask::kWithdrawCopies, walk, withdrawCopies);
}

}  // namespace sheaf
