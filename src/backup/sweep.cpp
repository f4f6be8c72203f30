// A rescan in the order of the catalog, not of the tree: each object is captured by its id, and each
// directory is listed for its names alone. The catalog is read once, in order, whatever the tree's shape.

#include <algorithm>
#include <random>

#include "backup/partition.h"
#include "backup/walk.h"

namespace sheaf {
namespace {

constexpr size_t kRecordsPerTask = 512;
// An object has two or three rows.
constexpr uint64_t kLeastRangeRows = 1024;
constexpr uint64_t kMostRangeRows = 65536;
constexpr size_t kMostRecordBytes = 1 * kMiB;

Partitioning sweeping(uint64_t rows, size_t width) {
  return {BackupTask::kSweep, rows, kIdBytes, static_cast<uint32_t>(std::min(kBatchLanes, (width + 1) / 2))};
}

size_t sweepObject(Walk& walk, ObjectId id, ByteView stored, Step& step) {
  const std::optional<Previous> previous = walk.asPrevious(id, decodeRecord(stored));
  FileTask file{{{id}, Way::kSweep}, previous->record.attributes.type};
  Capture capture;
  const Outcome outcome = walk.source.capture(file.node.handle, file.type, requestFor(previous, kInlineFileBytes), capture);
  if (file.type != FileType::kDirectory) step.count("files");
  if (outcome.code != Outcome::kGone) return takeObject(walk, std::move(file), outcome, capture, previous, step);
  if (id == walk.catalog.root) fail(Fault::kNotFound, "the source's root is gone");
  // Its directory may have been listed while it was still there.
  skipObject(walk, file, outcome, {}, step);
  return stored.size();
}

}  // namespace

bool canSweep(const SourceInfo& source, const BackupParameters& parameters) {
  return source.opens_by_id && source.lists_ids && !ExcludeRules(parameters.excludes).dependsOnPath();
}

void planSweep(SegmentCache& cache, Stage& stage, BackupState& state, size_t width) {
  // A range spans a few pages of the catalog, and its tasks follow one another. If they all waited at
  // once, stealing would have many walkers fetch each page.
  const Table& objects = stage.tables[kObjectsTable];
  state.sweep_rows = joinRows(cache, objects, objects, 3 * kLeastRangeRows, 3 * kMostRangeRows) / 3;
  planPartitions(cache, objects, sweeping(state.sweep_rows, width), stage.tasks);
  // Neighbouring ids share a metadata server, and in order they would keep one busy at a time.
  std::ranges::shuffle(stage.tasks, std::mt19937_64(randomNumber()));
}

void salvageSweep(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.objects, range, sweeping(kLeastRangeRows, walk.source.info().width), step)) return;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    spawnFile(walk, {{{key.id}, Way::kSweep}, decodeRecord(rows.row()->value).attributes.type}, step);
  }
}

void runSweep(Walk& walk, const KeyRange& range, Step& step) {
  const Partitioning how = sweeping(walk.state.sweep_rows, walk.source.info().width);
  if (spawnPartitions(walk.catalog.objects, range, how, step)) return;
  std::vector<std::pair<ObjectId, Bytes>> records;
  size_t bytes = 0;
  std::optional<ObjectId> rest;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row() && !rest; rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    if (bytes > kMostRecordBytes || records.size() == kRecordsPerTask) {
      rest = key.id;
    } else {
      bytes += records.emplace_back(key.id, rows.row()->value).second.size();
    }
  }
  const auto leave = [&](ObjectId from, const Bytes& to) { step.spawn(makeTask(how.kind, KeyRange{idKey(from), to}, how.weight)); };
  // Spawned first, it runs after the listings that this task leads to.
  if (rest) leave(*rest, range.to);
  const size_t done =
      takeSome(walk, records.size(), [&](size_t i) { return sweepObject(walk, records[i].first, records[i].second, step); });
  if (done < records.size()) leave(records[done].first, rest ? idKey(*rest) : range.to);
}

}  // namespace sheaf
