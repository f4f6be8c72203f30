// A rescan in the order of the catalog, not of the tree: each object is captured by its id, and each
// directory is listed for its names alone. The catalog is read once, in order, whatever the tree's shape.

#include <algorithm>
#include <random>

#include "backup/walk/walk.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// An object has two or three rows.
constexpr uint64_t kRowsPerTask = 1024;
constexpr size_t kMostRecordBytes = 1 * kMiB;

Partitioning sweeping(size_t width) {
  return {BackupTask::kSweep, kRowsPerTask, kIdBytes, static_cast<uint32_t>(std::min(kBatchLanes, (width + 1) / 2))};
}

Partitioning finding(size_t width) { return {BackupTask::kFindUnlisted, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

void spawnSweepBelow(const Walk& walk, const Node& directory, Step& step) {
  const NamesTask all{directory, prefixRange(idKey(directory.handle.id))};
  step.spawn(makeTask(BackupTask::kSweepBelow, all, walk.weighRequests(kBatchLanes)));
}

size_t sweepObject(Walk& walk, ObjectId id, ByteView stored, Step& step) {
  const std::optional<Previous> previous = walk.asPrevious(id, decodeRecord(stored));
  FileTask file{{{id}, Way::kSweep}, previous->record.attributes.type};
  Capture capture;
  const Outcome outcome =
      walk.source.capture(file.node.handle, file.type, requestFor(previous, kInlineFileBytes), capture);
  if (file.type != FileType::kDirectory) step.count("files");
  if (!outcome.gone()) return takeObject(walk, std::move(file), outcome, capture, previous, step);
  if (id == walk.catalog.root) fail(Fault::kNotFound, "the source's root is gone");
  // Its directory may have been listed while it was still there.
  skipObject(walk, file, outcome, {}, step);
  return stored.size();
}

}  // namespace

bool canSweep(const SourceInfo& source, const BackupParameters& parameters) {
  return source.trust.opensById() && source.lists_ids && !ExcludeRules(parameters.excludes).dependsOnPath();
}

void planSweep(SegmentCache& cache, Stage& stage, size_t width) {
  planPartitions(cache, stage.tables[kObjectsTable], sweeping(width), stage.tasks);
  // Neighbouring ids share a metadata server, and in order they would keep one busy at a time.
  std::ranges::shuffle(stage.tasks, std::mt19937_64(randomNumber()));
}

void salvageSweep(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.objects, range, sweeping(walk.source.info().width), step)) return;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    spawnFile(walk, {{{key.id}, Way::kSweep}, decodeRecord(rows.row()->value).attributes.type}, step);
  }
}

void runSweep(Walk& walk, const KeyRange& range, Step& step) {
  const Partitioning how = sweeping(walk.source.info().width);
  if (spawnPartitions(walk.catalog.objects, range, how, step)) return;
  std::vector<std::pair<ObjectId, Bytes>> records;
  size_t bytes = 0;
  std::optional<ObjectId> rest;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row() && !rest; rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    if (bytes > kMostRecordBytes) {
      rest = key.id;
    } else {
      bytes += records.emplace_back(key.id, rows.row()->value).second.size();
    }
  }
  const size_t done = takeSome(walk, records.size(),
                               [&](size_t i) { return sweepObject(walk, records[i].first, records[i].second, step); });
  if (done < records.size()) rest = records[done].first;
  if (rest) step.spawn(makeTask(how.kind.value, KeyRange{idKey(*rest), range.to}, how.weight));
}

void planSweepBelowUnlisted(SegmentCache& cache, Stage& stage, size_t width) {
  planPartitions(cache, stage.tables[kUnlistedTable], finding(width), stage.tasks);
}

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.unlisted, range, finding(walk.source.info().width), step)) return;
  for (Cursor rows = walk.unlisted.scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    spawnSweepBelow(walk, {{id}, Way::kSweep, walk.filter.stateAt(walk.catalog.path(id).value_or(""))}, step);
  }
}

void runSweepBelow(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.catalog.names, BackupTask::kSweepBelow, task, kRowsPerTask, step)) return;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.excluded) continue;
    Node node{{row.id}, Way::kSweep};
    if (row.type == FileType::kDirectory) {
      // With a second name the walk has met it. So the way down has no cycle.
      if (walk.catalog.places(row.id, 2).size() > 1) continue;
      node.rules = walk.filter.rules().descend(task.directory.rules, parseNameKey(rows.row()->key).name);
      if (!walk.unlisted.get(idKey(row.id))) spawnSweepBelow(walk, node, step);
    }
    spawnFile(walk, {std::move(node), row.type}, step);
  }
}

}  // namespace sheaf
