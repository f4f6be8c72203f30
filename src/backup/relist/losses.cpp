// What left its path before the run had saved it. One loss is taken for a removal. A second, in another pass, of the
// directory itself or of one above it, shows that it lives.

#include <set>

#include "backup/relist/tasks.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 65536;

// The way up from a directory, for as long as each was in the last listing of the one above.
struct Ancestors {
  bool reach_root = false;
  std::set<Bytes> lost_in;  // the passes in which one of them left its path
};

ObjectId shownBy(Walk& walk, ObjectId directory) {
  if (const auto row = walk.table(kLossesTable).get(lossKey(directory, LossRow::kParent))) {
    return row->empty() ? ObjectId{} : keyId(*row);
  }
  return walk.catalog.placeOf(directory).value_or(Place{}).parent;
}

Ancestors ancestorsOf(Walk& walk, ObjectId directory) {
  Ancestors found;
  for (std::set<ObjectId> passed; directory && passed.insert(directory).second; directory = shownBy(walk, directory)) {
    found.reach_root = directory == walk.catalog.root;
    if (found.reach_root) break;
    const Bytes prefix = lossKey(directory, LossRow::kLost);
    for (Cursor rows = walk.table(kLossesTable).scan(prefixRange(prefix)); rows.row(); rows.next()) {
      found.lost_in.emplace(rows.row()->key.substr(prefix.size()));
    }
  }
  return found;
}

bool lives(Walk& walk, ObjectId directory) { return ancestorsOf(walk, directory).lost_in.size() > 1; }

void readOutstandingFile(Walk& walk, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  const Bytes outstanding = lossKey(id, LossRow::kOutstandingFile);
  if (!record || (!record->old && record->data != ObjectRecord::kMissing)) return step.erase(kLossesTable, outstanding);
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    Found found = findAt(walk, id, place);
    if (found.failed) step.count(kChangesCounter);
    // A directory that this pass has not come to was lost before, and not again.
    if (found.directory_lost && ancestorsOf(walk, place.parent).reach_root) noteLoss(walk, place.parent, step);
    if (!found.handle) continue;
    step.erase(kLossesTable, outstanding);
    const Attributes& attributes = record->attributes;
    return spawnFile(
        walk,
        {.node = {std::move(*found.handle), kPass}, .type = attributes.type, .size = attributes.size, .alone = true},
        step);
  }
}

LossRow kindOf(const OwnedRow& row) { return static_cast<LossRow>(row.key[kIdBytes]); }

// The directory that holds what the row shows to be alive and not saved.
ObjectId alarmOf(Walk& walk, const OwnedRow& row) {
  const ObjectId id = keyId(row.key);
  if (kindOf(row) == LossRow::kUncaught) return decode<Uncaught>(row.value).parent;
  if (kindOf(row) == LossRow::kOutstandingListing && lives(walk, id)) return id;
  if (kindOf(row) != LossRow::kOutstandingFile) return {};
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    if (lives(walk, place.parent)) return place.parent;
  }
  return {};
}

void forEachLoss(Walk& walk, BackupTask kind, const KeyRange& range, Step& step,
                 const std::function<void(const OwnedRow&)>& body) {
  forEachId(walk, walk.table(kLossesTable), kind, range, step, [&](ObjectId, auto rows) {
    for (const OwnedRow& row : rows) body(row);
  });
}

}  // namespace

void runOutstandingFiles(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, BackupTask::kOutstandingFiles, range, step, [&](const OwnedRow& row) {
    if (kindOf(row) == LossRow::kOutstandingFile) readOutstandingFile(walk, keyId(row.key), step);
  });
}

void runJudge(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, BackupTask::kJudgeLosses, range, step, [&](const OwnedRow& row) {
    if (alarmOf(walk, row)) step.count(kAlarmsCounter);
  });
}

void runReport(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, BackupTask::kReportLosses, range, step, [&](const OwnedRow& row) {
    const ObjectId alarm = walk.state.relist.alarm ? alarmOf(walk, row) : ObjectId{};
    if (alarm) putNote(step, {.reason = Note::kUnproved, .id = alarm});
    if (kindOf(row) != LossRow::kOutstandingListing) return;
    if (const std::optional<Place> place = walk.catalog.placeOf(keyId(row.key))) {
      putNote(step, {.reason = Note::kSlipped, .place = *place});
    }
  });
}

}  // namespace sheaf
