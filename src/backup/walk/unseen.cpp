#include "backup/walk/unseen.h"

#include "backup/walk/plan.h"
#include "backup/walk/postpone.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr uint64_t kRowsPerTask = 4096;

Partitioning finding(size_t width) { return {BackupTask::kFindUnlisted, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

Partitioning takingPassed(size_t width) { return {BackupTask::kTakePassed, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }
Partitioning marking(size_t width) { return {BackupTask::kMarkAll, 65536, 0, shareOf(width, 8)}; }

void markUnseen(const Walk& walk, const Node& directory, Step& step) {
  step.put(kUnseenTable, idKey(directory.handle.id), {});
  const NamesTask all{directory, prefixRange(idKey(directory.handle.id))};
  step.spawn(makeTask(BackupTask::kBelowUnlisted, all, walk.weighRequests(2)));
}

bool isMarkedElsewhere(Walk& walk, ObjectId directory) {
  // With a second name the walk has met it. So the way down has no cycle.
  return walk.catalog.places(directory, 2).size() > 1 || walk.table(kWalkedTable).get(idKey(directory)) ||
         walk.table(kUnlistedTable).get(idKey(directory));
}

}  // namespace

void forgetUnseenObject(Walk& walk, ObjectId id, Step& step) {
  if (hasRows(walk.tables, kUnseenTable) && walk.table(kUnseenTable).get(unseenObjectKey(id)))
    step.erase(kUnseenTable, unseenObjectKey(id));
}

void forgetUnseen(Walk& walk, ObjectId directory, const Policy& policy, Step& step) {
  if (policy.visit_known && policy.enter_known && walk.hasUnseenEntries(directory))
    step.erase(kUnseenTable, idKey(directory));
}

bool isUnlooked(Walk& walk, ObjectId id) {
  return walk.state.closing.look.marked && (walk.hasUnseenEntries(id) || walk.mayBeUnseen(id));
}

bool marksAllUnseen(Planner& run) { return run.state.closing.marks_all; }

void planMarkingAll(Planner& run) {
  run.partition(kNamesTable, marking(run.width));
  run.stage.tasks.push_back(makeTask(BackupTask::kMarkRoot, true));
}

void runMarkRoot(Walk& walk, bool /*nothing*/, Step& step) {
  const ObjectId root = walk.catalog.root;
  step.put(kUnseenTable, idKey(root), {});
  // As putUnlisted(), but this leaves no name pending unless the night ends before the listing.
  step.put(kObjectsTable, listedKey(root, UINT64_MAX, UINT64_MAX), {});
  putNote(step, {.reason = Note::kUnlisted, .id = root, .error = kPostponed.error});
  oweListing(root, std::nullopt, step);
}

void runMarkAll(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.names, range, marking(walk.source.info().width), step)) return;
  for (Cursor rows = walk.catalog.names.scan(range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.type == FileType::kDirectory && !row.excluded) step.put(kUnseenTable, idKey(row.id), {});
  }
}

void planTakingPassed(Planner& run) { run.partition(kUnseenTable, takingPassed(run.width)); }

void runTakePassed(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kUnseenTable), range, takingPassed(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kUnseenTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    if (rows.row()->key != idKey(id) || walk.mayBeUnseen(id) || walk.table(kUnlistedTable).get(idKey(id))) continue;
    // One that is hidden or cannot be read is listed as such.
    const std::optional<ObjectRecord> record = walk.catalog.record(id);
    const std::optional<Bytes> path = record && !record->old ? walk.catalog.path(id) : std::nullopt;
    if (path) spawnFile(walk, {{{id}, kAddUnknown, walk.filter.stateAt(*path)}, FileType::kDirectory}, step);
  }
}

bool leftSubtreesUnseen(Planner& run) {
  if (!run.state.walksOverRows() || run.state.mode == BackupMode::kLog || !run.has(kUnlistedTable)) return false;
  return run.state.mode == BackupMode::kList || !rescansById(run);
}

void planBelowUnlisted(Planner& run) { run.partition(kUnlistedTable, finding(run.width)); }

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kUnlistedTable), range, finding(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kUnlistedTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    markUnseen(walk, {{id}, kRescan, walk.filter.stateAt(walk.catalog.path(id).value_or(""))}, step);
  }
}

void runBelowUnlisted(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.catalog.names, BackupTask::kBelowUnlisted, task, kRowsPerTask, step)) return;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.excluded) continue;
    const Place place = parseNameKey(rows.row()->key);
    if (const std::optional<size_t> rule = walk.filter.match(task.directory, place.name, row.type, row.id)) {
      if (*rule < kCountedRules) step.count(ruleCounter(*rule));
      removeName(kRescan, place, row, step);
      putName(step, place, {row.id, row.type, true});
    } else if (row.type == FileType::kDirectory && !isMarkedElsewhere(walk, row.id)) {
      markUnseen(walk, {{row.id}, kRescan, walk.filter.rules().descend(task.directory.rules, place.name)}, step);
    }
  }
}

}  // namespace sheaf
