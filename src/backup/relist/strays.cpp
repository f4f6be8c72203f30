// Directories of the last snapshot that no listing of this run has led to. Most have been removed. But one that keeps
// moving can still be opened by its id, and `..` tells whether it is inside the source.

#include <set>

#include "backup/relist/tasks.h"
#include "backup/walk/observe.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr size_t kDeepest = 4096;

// The directory and those above it, up to the root. Empty if that leads outside, or to one that is gone.
std::vector<ObjectId> wayToRoot(Walk& walk, ObjectId directory) {
  std::vector<ObjectId> way{directory};
  while (way.back() != walk.catalog.root) {
    ObjectId parent;
    if (way.size() > kDeepest || !walk.source.parentOf({way.back()}, parent).ok()) return {};
    way.push_back(parent);
  }
  return way;
}

void noteIfInside(Walk& walk, ObjectId directory, Step& step) {
  std::vector<ObjectId> way = wayToRoot(walk, directory);
  // It may have moved on from a parent that then left the source.
  if (way.empty()) way = wayToRoot(walk, directory);
  for (size_t i = 0; i + 1 < way.size(); ++i) {
    if (!walk.catalog.record(way[i])) step.put(kStraysTable, idKey(way[i + 1]) + idKey(way[i]), {});
  }
}

// The subdirectories that the rules leave out. Nothing if one cannot be identified.
std::optional<std::set<ObjectId>> excludedIn(Walk& walk, const Handle& parent) {
  std::unique_ptr<Directory> directory;
  if (!walk.source.openDirectory(parent, directory).ok()) return std::nullopt;
  std::set<ObjectId> excluded;
  for (Cursor rows = walk.catalog.names.scan(prefixRange(idKey(parent.id))); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (!row.excluded || row.type != FileType::kDirectory) continue;
    Handle handle{row.id};
    FileType type = FileType::kUnknown;
    if (directory->lookUp(parseNameKey(rows.row()->key).name, handle, type).code == Outcome::kFailed)
      return std::nullopt;
    excluded.insert({row.id, handle.id});
  }
  return excluded;
}

void takeStray(Walk& walk, const Node& parent, ObjectId id, Step& step) {
  Capture capture;
  const Outcome outcome = walk.source.capture({id}, FileType::kDirectory, {}, capture);
  if (!outcome.ok()) return;
  const std::vector<Place> before = walk.base().places(id, 1);
  const Bytes name = before.empty() ? Bytes() : before[0].name;
  if (!name.empty() && walk.filter.match(parent, name, FileType::kDirectory, id)) return;
  putName(step, placeWithIdSuffix(walk.catalog, {parent.handle.id, name}, id), {id, FileType::kDirectory});
  putNote(step, {.reason = Note::kRenamed, .id = id});
  markContested(id, 0, step);
  step.count(kStraysCounter);
  const Node node{capture.handle, kPass, walk.filter.rules().descend(parent.rules, name)};
  takeObject(walk, {node, FileType::kDirectory}, outcome, capture, std::nullopt, step);
}

}  // namespace

void runFindStrays(Walk& walk, const KeyRange& range, Step& step) {
  const std::vector<ObjectId> dropped = droppedObjects(walk, range, BackupTask::kFindStrays, /*files_too=*/false, step);
  parallelFor(dropped.size(), kRelistConcurrency, [&](size_t i) { noteIfInside(walk, dropped[i], step); });
}

// The rows are (parent, child). A child waits for a later stage until its parent has been walked.
void runTakeStrays(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& strays = walk.table(inputOf(kStraysTable));
  forEachId(walk, strays, BackupTask::kTakeStrays, range, step, [&](ObjectId parent, auto rows) {
    const std::vector<DirectoryVisit> visits = visitsOf(walk, parent);
    if (visits.empty() || !walk.catalog.record(parent)) {
      for (const OwnedRow& row : rows) step.put(kStraysTable, row.key, {});
      return;
    }
    const std::optional<std::set<ObjectId>> excluded = excludedIn(walk, visits.back().node.handle);
    for (const OwnedRow& row : rows) {
      const ObjectId id = keyId(ByteView(row.key).substr(kIdBytes));
      if (excluded && !excluded->contains(id) && !walk.catalog.record(id))
        takeStray(walk, visits.back().node, id, step);
    }
  });
}

}  // namespace sheaf
