#include "catalog/reach.h"

#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr size_t kMostRemembered = 250'000;
// Dropping leaves is a scan, but following parents looks single rows up, each in every layer.
constexpr size_t kFollowedDepth = 4;
// Of a table that a walker keeps whole.
constexpr size_t kCachedDepth = 16;
constexpr uint64_t kScannedInTask = 196608;
constexpr uint64_t kFollowedInTask = 65536;
constexpr char kHasEntries = '\2';

// The keys of kParentsTable. A row of the second kind holds the id's own parent.
Bytes isParentKey(ObjectId id) { return idKey(id) + '\0'; }
Bytes parentKey(ObjectId id) { return idKey(id) + '\1'; }
Bytes hasEntriesKey(ObjectId id) { return idKey(id) + kHasEntries; }

}  // namespace

Partitioning reachPartitioning(AuditTask kind) {
  return {kind, kind == AuditTask::kDropLeaves ? kScannedInTask : kFollowedInTask, kIdBytes, UINT16_MAX};
}

void CycleFinder::follow(ObjectId from, Step& step) {
  std::set<ObjectId> passed;
  for (std::optional<ObjectId> at = from; at && !sound_.contains(*at); at = parent_of_(*at)) {
    if (!passed.insert(*at).second) return step.count(kCutOffCounter);
  }
  if (sound_.size() > kMostRemembered) sound_.clear();
  sound_.merge(passed);
}

std::optional<ObjectId> onlyParent(TableReader& objects, ObjectId directory) {
  Cursor rows = objects.scan(partRange(directory, ObjectPart::kBacklink));
  if (!rows.row()) return std::nullopt;
  const ObjectId parent = parseObjectKey(rows.row()->key).parent;
  rows.next();
  return rows.row() ? std::nullopt : std::optional(parent);
}

void noteParent(Step& step, ObjectId directory, ObjectId parent) {
  step.put(kParentsTable, parentKey(directory), idKey(parent));
  step.put(kParentsTable, isParentKey(parent), {});
}

void noteHasEntries(Step& step, ObjectId directory) { step.put(kParentsTable, hasEntriesKey(directory), {}); }

bool planReach(SegmentCache& cache, Stage& stage, uint64_t most_followed) {
  const uint64_t before = rowCount(tableOf(stage.tables, kParentsInput));
  const uint64_t rows = rowCount(tableOf(stage.tables, kParentsTable));
  // Long chains hardly shrink.
  const bool drop_leaves = rows > most_followed && (before == 0 || 2 * rows < before);
  const size_t scanned_depth = inputDepth(cache, tableOf(stage.tables, kParentsTable));
  const size_t followed_depth = rows <= most_followed ? std::min(scanned_depth, kCachedDepth) : kFollowedDepth;
  if (planMerges(stage, {kParentsTable}, drop_leaves ? scanned_depth : followed_depth)) return true;
  stage.tables.erase(kParentsInput);
  if (!hasRows(stage.tables, kParentsTable)) return false;
  moveTable(stage.tables, kParentsTable, kParentsInput);
  const Table& input = stage.tables[kParentsInput];
  planPartitions(cache, input, reachPartitioning(drop_leaves ? AuditTask::kDropLeaves : AuditTask::kFollowParents),
                 stage.tasks);
  return true;
}

Reach::Reach(SegmentCache& cache, const Tables& tables)
    : parents_(cache, tableOf(tables, kParentsInput)), finder_([this](ObjectId id) {
        const std::optional<Bytes> parent = parents_.get(parentKey(id));
        return parent ? std::optional(keyId(*parent)) : std::nullopt;
      }) {}

bool Reach::runs(const Task& task) {
  const auto kind = static_cast<AuditTask>(task.kind);
  return kind == AuditTask::kDropLeaves || kind == AuditTask::kFollowParents;
}

void Reach::run(const Task& task, Step& step) {
  const auto kind = static_cast<AuditTask>(task.kind);
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(parents_, range, reachPartitioning(kind), step)) return;
  std::optional<ObjectId> last_parent;
  std::optional<ObjectId> last_directory;
  for (Cursor rows = parents_.scanWhole(range, Deletions::kHide); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    if (!rows.row()->value.empty()) last_directory = id;
    if (rows.row()->key.ends_with(kHasEntries)) {
      if (id != last_directory) step.count(kStrayEntriesCounter);
    } else if (rows.row()->value.empty()) {
      last_parent = id;
    } else if (id == last_parent && kind == AuditTask::kDropLeaves) {
      noteParent(step, id, keyId(rows.row()->value));
    } else if (id == last_parent) {
      finder_.follow(keyId(rows.row()->value), step);
    }
  }
}

}  // namespace sheaf
