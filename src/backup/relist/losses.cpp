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
  const std::vector<Place> places = walk.catalog.places(directory, 1);
  return places.empty() ? ObjectId{} : places[0].parent;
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

void readOwedFile(Walk& walk, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  const Bytes owed = lossKey(id, LossRow::kOwedFile);
  if (!record || (!record->old && record->data != ObjectRecord::kMissing)) return step.erase(kLossesTable, owed);
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    auto [handle, directory_lost] = findAt(walk, id, place);
    // A directory that this pass has not come to was lost before, and not again.
    if (directory_lost && ancestorsOf(walk, place.parent).reach_root) noteLoss(walk, place.parent, step);
    if (!handle) continue;
    step.erase(kLossesTable, owed);
    const Attributes& attributes = record->attributes;
    return spawnFile(
        walk, {.node = {std::move(*handle), kPass}, .type = attributes.type, .size = attributes.size, .alone = true},
        step);
  }
}

LossRow kindOf(const OwnedRow& row) { return static_cast<LossRow>(row.key[kIdBytes]); }

// The note for a row that shows something to be alive and not saved.
std::optional<Note> alarmOf(Walk& walk, const OwnedRow& row) {
  const ObjectId id = keyId(row.key);
  if (kindOf(row) == LossRow::kUncaught) {
    return Note{.reason = Note::kUnlisted, .id = decode<Uncaught>(row.value).parent, .error = EAGAIN};
  }
  if (kindOf(row) == LossRow::kOwedListing && lives(walk, id)) {
    return Note{.reason = Note::kUnlisted, .id = id, .error = EAGAIN};
  }
  if (kindOf(row) != LossRow::kOwedFile) return std::nullopt;
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    if (lives(walk, place.parent)) return Note{.reason = Note::kLookupFailed, .place = place, .error = EAGAIN};
  }
  return std::nullopt;
}

void forEachLoss(Walk& walk, RelistTask kind, const KeyRange& range, Step& step,
                 const std::function<void(const OwnedRow&)>& body) {
  forEachId(walk, walk.table(kLossesTable), kind, range, step, [&](ObjectId, auto rows) {
    for (const OwnedRow& row : rows) body(row);
  });
}

}  // namespace

void runOwedFiles(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, RelistTask::kOwedFiles, range, step, [&](const OwnedRow& row) {
    if (kindOf(row) == LossRow::kOwedFile) readOwedFile(walk, keyId(row.key), step);
  });
}

void runJudge(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, RelistTask::kJudge, range, step, [&](const OwnedRow& row) {
    if (alarmOf(walk, row)) step.count(kAlarmsCounter);
  });
}

void runReport(Walk& walk, const KeyRange& range, Step& step) {
  forEachLoss(walk, RelistTask::kReport, range, step, [&](const OwnedRow& row) {
    const std::optional<Note> alarm = walk.state.relist.alarm ? alarmOf(walk, row) : std::nullopt;
    if (alarm && alarm->reason == Note::kLookupFailed) return putNote(step, *alarm);
    if (alarm && walk.catalog.record(alarm->id)) return putUnlisted(step, alarm->id, alarm->error);
    if (kindOf(row) != LossRow::kOwedListing) return;
    for (const Place& place : walk.catalog.places(keyId(row.key), 1)) {
      putNote(step, {.reason = Note::kSlipped, .place = place});
    }
  });
}

}  // namespace sheaf
