// What a run keeps in the store and the ledger, and the seal around it.

#include "engine/records.h"
#include "fuzz/fuzz.h"

namespace sheaf::fuzz {
namespace {

enum Reader : uint8_t { kSealed, kCheckpoint, kStagePlan, kShard, kRun };
constexpr ByteView kContext = "runs/run/checkpoint";

MasterKey key() { return {Bytes(32, 'k')}; }

Checkpoint checkpoint() {
  return {{{1, 1, Bytes(300, 't')}}, {{{0, {Segment{.object = "segments/a"}}}}, {{"files", 7}}}, {WorkPeriod{}}};
}

}  // namespace

std::vector<Bytes> seeds() {
  const Stage stage{.name = "walk", .state = "state", .tables = checkpoint().results.tables};
  return {seedFor(kSealed, Sealer(key()).seal(kContext, encode(checkpoint()))),
          seedFor(kCheckpoint, encode(checkpoint())),
          seedFor(kStagePlan, encode(StagePlan{stage, {"shard"}, checkpoint().history})),
          seedFor(kShard, encode(ShardRecord{.spawned = {"shard"}, .counters = {{"files", 7}}})),
          seedFor(kRun, encode(Run{.name = "backup"}))};
}

void read(uint8_t reader, ByteView input) {
  if (reader == kSealed) SHEAF_ASSERT(Sealer(key()).open(kContext, input) == encode(checkpoint()));
  if (reader == kCheckpoint) readRecord<Checkpoint>(input);
  if (reader == kStagePlan) readRecord<StagePlan>(input);
  if (reader == kShard) readRecord<ShardRecord>(input);
  if (reader == kRun) readRecord<Run>(input);
}

}  // namespace sheaf::fuzz
