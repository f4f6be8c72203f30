#include "backup/list/lost_links.h"

#include <algorithm>
#include <set>

#include "backup/run/summaries.h"
#include "backup/walk/deferred.h"
#include "backup/walk/paths.h"
#include "backup/walk/scans.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 65536;
constexpr size_t kFilesAtOnce = 8;

Partitioning partitioning(size_t width) { return {BackupTask::kFindLostLinks, 2048, kIdBytes, shareOf(width, 8)}; }
Partitioning scanning(size_t width) { return {BackupTask::kFindPartlySaved, 32768, kIdBytes, shareOf(width, 8)}; }

void askAgain(Walk& walk, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  if (!record || record->attributes.type == FileType::kDirectory || record->attributes.links < 2) return;
  FileTask file{{{id}, kAddUnknown}, record->attributes.type};
  PathFinder finder(walk);
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    std::optional<Handle> handle = finder.find(id, place);
    if (!handle) continue;
    file.node.handle = std::move(*handle);
    return deferFile(file, step);
  }
  if (!finder.failure().ok()) return skipObject(walk, file, finder.failure(), {}, step);
  // It is hidden, or has moved since the list was made.
  leaveOutstandingVisit(step, id, file.type);
}

void runFind(Walk& walk, const KeyRange& range, Step& step) {
  TableReader changed(walk.cache, newerThan(tableOf(walk.tables, kObjectsTable), walk.state.base_stamp));
  if (spawnPartitions(changed, range, partitioning(walk.source.info().width), step)) return;
  std::set<ObjectId> unlinked;
  std::set<ObjectId> written;
  for (Cursor rows = changed.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    if (!isTonights(walk, *rows.row())) continue;
    const ObjectPart part = parseObjectKey(rows.row()->key).part;
    if (part == ObjectPart::kRecord) written.insert(keyId(rows.row()->key));
    if (part == ObjectPart::kBacklink && rows.row()->deleted) unlinked.insert(keyId(rows.row()->key));
  }
  std::vector<ObjectId> files;
  std::ranges::set_difference(unlinked, written, std::back_inserter(files));
  parallelFor(files.size(), kFilesAtOnce, [&](size_t i) { askAgain(walk, files[i], step); });
}

void runFindPartlySaved(Walk& walk, const KeyRange& range, Step& step) {
  if (!walk.source.allows(WindDownSource::Calls::kAll)) return leaveTreePending(walk.catalog.root, step);
  if (spawnPartitions(walk.catalog.objects, range, scanning(walk.source.info().width), step)) return;
  std::vector<ObjectId> files;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row();) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord || rows.row()->stamp > walk.state.base_stamp) {
      rows.next();
      continue;
    }
    const ObjectSummary file = readSummary(rows, decodeRecord(rows.row()->value));
    if (file.type != FileType::kDirectory && !file.places.empty() && file.places.size() < file.links)
      files.push_back(key.id);
  }
  parallelFor(files.size(), kFilesAtOnce, [&](size_t i) { askAgain(walk, files[i], step); });
}

}  // namespace

void planPartlySavedFiles(Planner& run) { run.partition(kObjectsTable, scanning(run.width)); }

void planLostLinks(Planner& run) {
  const Table changed = newerThan(run.stage.tables[kObjectsTable], run.state.base_stamp);
  planPartitions(run.cache, changed, partitioning(run.width), run.stage.tasks);
}

void addLostLinkTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindPartlySaved, walk, runFindPartlySaved);
  kinds.add(BackupTask::kFindLostLinks, walk, runFind);
}

}  // namespace sheaf
