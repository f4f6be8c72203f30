#include "upkeep/filter/history.h"

#include "engine/partition.h"
#include "format/projects.h"

namespace sheaf::filter {
namespace {

constexpr size_t kManifestsAtOnce = 8;
constexpr size_t kMostRemembered = 100'000;

}  // namespace

ObjectVersions::ObjectVersions(VersionCursor& objects, ObjectId id, const std::function<void(const Row&)>& visit) {
  const auto pass = [&] {
    if (visit) visit(*objects.row());
    objects.next();
  };
  const Bytes record = recordKey(id);
  for (objects.seek(record); objects.isAt(record); pass())
    records.emplace_back(decodeRecord(objects.row()->value), objects.won());
  for (const Bytes prefix = partRange(id, ObjectPart::kBacklink).from; objects.isAt(prefix); pass())
    backlinks.emplace_back(objects.row()->key, objects.won());
}

SnapshotSet ObjectVersions::asDirectory() const {
  SnapshotSet all;
  for (const auto& [record, snapshots] : records) {
    if (record.attributes.type == FileType::kDirectory) all.add(snapshots);
  }
  return all;
}

History::History(Repository& repository, SegmentCache& cache, const std::vector<Subject>& snapshots) {
  std::map<TableId, SharedSegments> shared;
  parallelFor(snapshots.size(), kManifestsAtOnce, [&](size_t place) {
    const Snapshot snapshot = withLost(repository.load(snapshots[place].info));
    for (const TableId table : {kNamesTable, kObjectsTable, kProjectsTable}) {
      for (const Segment& entry : tableOf(snapshot.tables, table)) shared[table].holdersOf(entry).add(place);
    }
  });
  names_.emplace(cache, shared[kNamesTable].shares());
  objects_.emplace(cache, shared[kObjectsTable].shares());
  project_rows_.emplace(cache, shared[kProjectsTable].shares());
}

Versions<ObjectId> History::parentsOf(ObjectId directory) {
  if (const auto known = parents_.find(directory); known != parents_.end()) return known->second;
  Versions<ObjectId> parents;
  for (VersionCursor rows = objects_->scan(partRange(directory, ObjectPart::kBacklink)); rows.row(); rows.next())
    parents.emplace_back(parseObjectKey(rows.row()->key).parent, rows.won());
  if (parents_.size() > kMostRemembered) parents_.clear();
  return parents_[directory] = parents;
}

void History::climb(ObjectId directory, const SnapshotSet& snapshots,
                    const std::function<SnapshotSet(ObjectId, const SnapshotSet&)>& visit) {
  std::map<ObjectId, SnapshotSet> passed;
  for (Versions<ObjectId> open{{directory, snapshots}}; !open.empty(); yieldIfBusy()) {
    const auto [id, come] = std::move(open.back());
    open.pop_back();
    if (passed[id].meets(come)) fail(Fault::kDamaged, "directory {} lies below itself", formatId(id));
    passed[id].add(come);
    const SnapshotSet going = visit(id, come);
    if (going.empty()) continue;
    for (const auto& [parent, within] : parentsOf(id)) {
      if (within.meets(going)) open.emplace_back(parent, within & going);
    }
  }
}

SnapshotSet History::asProject(ObjectId directory) {
  if (const Budget::Lease turn = reading_projects_.take(); !projects_) {
    std::map<ObjectId, SnapshotSet> read;
    for (VersionCursor rows = project_rows_->scan({}); rows.row(); rows.next(), yieldIfBusy())
      read[decode<ProjectRow>(rows.row()->value).id].add(rows.won());
    projects_ = std::move(read);
  }
  const auto found = projects_->find(directory);
  return found == projects_->end() ? SnapshotSet() : found->second;
}

}  // namespace sheaf::filter
