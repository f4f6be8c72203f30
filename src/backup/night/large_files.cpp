// Large files take turns. Those of one owner in one top directory are a group, and in each turn every group gets the
// same number of bytes, for its smallest files. That number grows from turn to turn, so there are few of them.

#include <xxhash.h>

#include "backup/night/order.h"
#include "backup/walk/scans.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr uint64_t kFirstTurnBytes = 64 * kMiB;
constexpr uint32_t kBitsPerTurn = 3;
constexpr uint32_t kMostTurns = 8;
// A file counts as a quarter of its size for each day that it has waited, so that busy days cannot starve it.
constexpr int64_t kSecondsPerBit = 12 * 3600;
constexpr size_t kGroupBytes = 8;
constexpr uint64_t kRowsPerTask = 1024;
constexpr size_t kLookupsAtOnce = 32;

Partitioning queueing(size_t width) { return {BackupTask::kQueue, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

uint64_t groupOf(Walk& walk, const LargeFile& large) {
  const std::optional<Place> place = walk.catalog.placeOf(large.file.node.handle.id);
  const Bytes path = place ? walk.catalog.path(place->parent).value_or("") : Bytes();
  const ByteView top = ByteView(path).substr(0, path.find('/'));
  return XXH3_64bits_withSeed(top.data(), top.size(), large.attributes.uid);
}

uint64_t weightOf(Walk& walk, const LargeFile& large) {
  const std::optional<Bytes> row = walk.table(kLastPendingTable).get(idKey(large.file.node.handle.id));
  const int64_t waited = row && !large.outdated ? walk.state.walk_began.seconds - decode<Pending>(*row).since : 0;
  return large.attributes.size >> std::clamp<int64_t>(waited / kSecondsPerBit, 0, 63);
}

uint64_t bytesOfTurn(uint32_t turn) {
  return turn > kMostTurns ? UINT64_MAX : kFirstTurnBytes << (kBitsPerTurn * (turn - 1));
}

}  // namespace

FileTask postponedFile(ByteView row) { return decode<LargeFile>(row).file; }

void stopPostponing(Planner& run) { run.state.wind_down.postponing = WindDownState::kNothing; }

void planQueueing(Planner& run) { run.partition(inputOf(kLargeFilesTable), queueing(run.width)); }

void runQueueing(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(inputOf(kLargeFilesTable));
  if (spawnPartitions(table, range, queueing(walk.source.info().width), step)) return;
  std::vector<Bytes> values;
  const auto spawn = [&](const KeyRange& rest) {
    step.spawn(makeTask(BackupTask::kQueue, rest, queueing(walk.source.info().width).weight));
  };
  for (Cursor rows = table.scan(takeSomeBytes(table, range, kIdBytes, spawn)); rows.row(); rows.next())
    values.emplace_back(rows.row()->value);
  parallelFor(values.size(), kLookupsAtOnce, [&](size_t i) {
    const auto large = decode<LargeFile>(values[i]);
    Bytes key;
    Encoder(key).fixed64(groupOf(walk, large));
    Encoder(key).fixed64(weightOf(walk, large));
    step.put(kTurnsTable, key + idKey(large.file.node.handle.id), values[i]);
  });
}

void planTurn(Planner& run) {
  ++run.state.wind_down.turns;
  run.partition(inputOf(kTurnsTable), {.kind = BackupTask::kTurn,
                                       .rows = kRowsPerTask,
                                       .group_bytes = kGroupBytes,
                                       .weight = shareOf(run.width, 8),
                                       .state = [](const KeyRange& range) { return encode(Turn{range}); }});
}

void runTurn(Walk& walk, const Turn& turn, Step& step) {
  const uint64_t allowed = bytesOfTurn(walk.state.wind_down.turns);
  uint64_t spent = turn.spent;
  Bytes group = turn.range.from.substr(0, kGroupBytes);
  Cursor rows = walk.table(inputOf(kTurnsTable)).scan(turn.range);
  size_t bytes = 0;
  for (uint64_t count = 0; rows.row(); bytes += rows.row()->value.size(), rows.next(), ++count) {
    const ByteView key = rows.row()->key;
    if (key.substr(0, kGroupBytes) != group) spent = 0;
    group = key.substr(0, kGroupBytes);
    if (count == kRowsPerTask || bytes > kTaskBytes) {
      const Turn rest{{Bytes(key), turn.range.to}, spent};
      return step.spawn(makeTask(BackupTask::kTurn, rest, shareOf(walk.source.info().width, 8)));
    }
    const uint64_t weight = Decoder(key.substr(kGroupBytes)).fixed64();
    const auto large = decode<LargeFile>(rows.row()->value);
    if (!walk.source.allows(WindDownSource::Calls::kAll)) {
      // One that tonight has not met has its note still.
      if (!large.file.unlocated) skipObject(walk, large.file, kPostponed, large.attributes, step);
    } else if (weight <= allowed - spent) {
      // Waiting lets a file in sooner, but its group pays for all of its bytes.
      if (allowed != UINT64_MAX) spent += std::min(large.attributes.size, allowed - spent);
      spawnFile(walk, large.file, step);
    } else {
      step.put(kTurnsTable, key, rows.row()->value);
    }
  }
}

}  // namespace sheaf
