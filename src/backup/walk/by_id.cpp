// A rescan in the order of the catalog, not of the tree: each object is captured by its id, and each
// directory is listed for its names alone. The catalog is read once, in order, whatever the tree's shape.

#include <algorithm>
#include <random>

#include "backup/walk/observe.h"
#include "backup/walk/plan.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

// An object has two or three rows.
constexpr uint64_t kRowsPerTask = 1024;
constexpr size_t kMostRecordBytes = 1 * kMiB;

Partitioning visiting(size_t width) {
  return {BackupTask::kById, kRowsPerTask, kIdBytes,
          static_cast<uint32_t>(std::min(kBatchConcurrency, (width + 1) / 2))};
}

size_t visitById(Walk& walk, ObjectId id, ByteView stored, Step& step) {
  if (isStandIn(id)) return stored.size();
  const std::optional<Previous> previous = walk.asPrevious(id, decodeRecord(stored));
  FileTask file{{{id}, kRescanById}, previous->record.attributes.type};
  file.counts = true;
  Capture capture;
  const Outcome outcome =
      walk.source.capture(file.node.handle, file.type, requestFor(walk, previous, kInlineFileBytes), capture);
  if (!outcome.gone()) return takeObject(walk, std::move(file), outcome, capture, previous, step);
  if (id == walk.catalog.root) fail(Fault::kNotFound, "the source's root is gone");
  // Its directory may have been listed while it was still there.
  skipObject(walk, file, outcome, {}, step);
  return stored.size();
}

}  // namespace

bool canRescanById(const SourceInfo& source, const Filter& filter) {
  return source.trust.opensById() && source.lists_ids && !filter.rules().dependsOnPath();
}

void planRescanById(Planner& run) {
  run.partition(kObjectsTable, visiting(run.width));
  // Neighbouring ids share a metadata server, and in order they would keep one busy at a time.
  std::ranges::shuffle(run.stage.tasks, std::mt19937_64(randomNumber()));
}

void salvageById(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.objects, range, visiting(walk.source.info().width), step)) return;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    spawnFile(walk, {{{key.id}, kRescanById}, decodeRecord(rows.row()->value).attributes.type}, step);
  }
}

void runById(Walk& walk, const KeyRange& range, Step& step) {
  const Partitioning how = visiting(walk.source.info().width);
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
                               [&](size_t i) { return visitById(walk, records[i].first, records[i].second, step); });
  if (done < records.size()) rest = records[done].first;
  if (rest) step.spawn(makeTask(how.kind.value, KeyRange{idKey(*rest), range.to}, how.weight));
}

}  // namespace sheaf
