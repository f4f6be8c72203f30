#include "backup/walk/scans.h"

namespace sheaf {
namespace {

Partitioning overChangedObjects(AnyKind kind, size_t width) { return {kind, 8192, kIdBytes, shareOf(width, 8)}; }

}  // namespace

Partitioning partitioningOf(AnyKind kind, size_t width) { return {kind, 512, kIdBytes, shareOf(width, 8)}; }

void forEachId(Walk& walk, TableReader& table, AnyKind kind, const KeyRange& range, Step& step,
               const std::function<void(ObjectId, std::span<const OwnedRow>)>& body) {
  const Partitioning how = partitioningOf(kind, walk.source.info().width);
  if (spawnPartitions(table, range, how, step)) return;
  std::vector<std::vector<OwnedRow>> groups;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    if (groups.empty() || keyId(groups.back()[0].key) != keyId(rows.row()->key)) groups.emplace_back();
    groups.back().push_back({Bytes(rows.row()->key), Bytes(rows.row()->value)});
  }
  parallelFor(groups.size(), std::max<size_t>(how.weight, kRelistConcurrency), [&](size_t i) {
    body(keyId(groups[i][0].key), groups[i]);
    step.noteProgress();
  });
}

KeyRange takeSomeBytes(TableReader& table, const KeyRange& range, size_t group_bytes,
                       const std::function<void(const KeyRange&)>& spawn_rest) {
  size_t bytes = 0;
  Bytes group;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    const ByteView start = rows.row()->key.substr(0, group_bytes);
    if (bytes > kTaskBytes && start != group) {
      spawn_rest({Bytes(start), range.to});
      return {range.from, Bytes(start)};
    }
    group = start;
    bytes += rows.row()->key.size() + rows.row()->value.size();
  }
  return range;
}

void takeSomeNames(Walk& walk, TableReader& table, const KeyRange& range, AnyKind kind,
                   const std::function<Bytes(const KeyRange&)>& state, Step& step,
                   const std::function<bool(const Row&)>& take) {
  constexpr uint64_t kNamesPerTask = 32768;
  uint64_t read = 0;
  size_t taken = 0;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    if (++read <= kNamesPerTask && taken < kBatchEntries) {
      taken += take(*rows.row());
      continue;
    }
    const KeyRange rest{Bytes(rows.row()->key), range.to};
    const Partitioning how{
        .kind = kind, .rows = kNamesPerTask, .weight = walk.weighRequests(kBatchConcurrency), .state = state};
    if (!spawnPartitions(table, rest, how, step))
      step.spawn({.kind = kind.value, .weight = how.weight, .state = state(rest)});
    return;
  }
}

void takeSomeNames(Walk& walk, TableReader& table, const NamesTask& task, AnyKind kind, Step& step,
                   const std::function<bool(const Row&)>& take) {
  const auto state = [&](const KeyRange& part) { return encode(NamesTask{task.directory, part}); };
  takeSomeNames(walk, table, task.range, kind, state, step, take);
}

void planOverChangedObjects(Planner& run, AnyKind kind) {
  planPartitions(run.cache, newerThan(run.stage.tables[kObjectsTable], run.state.base_stamp),
                 overChangedObjects(kind, run.width), run.stage.tasks);
}

std::vector<ObjectId> droppedObjects(Walk& walk, const KeyRange& range, AnyKind kind, bool files_too, Step& step,
                                     const IsReplaced& is_replaced) {
  TableReader changed(walk.cache, newerThan(tableOf(walk.tables, kObjectsTable), walk.state.base_stamp));
  if (spawnPartitions(changed, range, overChangedObjects(kind, walk.source.info().width), step)) return {};
  std::vector<ObjectId> dropped;
  Cursor before = walk.base().objects.scan(range);
  for (Cursor rows = changed.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if ((!row.deleted && !is_replaced) || !isTonights(walk, row) || parseObjectKey(row.key).part != ObjectPart::kRecord)
      continue;
    before.seek(row.key);
    if (!before.row() || before.row()->key != row.key) continue;
    if (!row.deleted && !is_replaced(keyId(row.key), before.row()->value, row.value)) continue;
    if (files_too || decodeRecord(before.row()->value).attributes.type == FileType::kDirectory)
      dropped.push_back(keyId(row.key));
  }
  return dropped;
}

}  // namespace sheaf
