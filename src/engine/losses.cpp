#include "engine/losses.h"

#include "engine/merge.h"
#include "engine/shard_tracker.h"

namespace sheaf {
namespace {

constexpr size_t kShardsAtOnce = 4;
constexpr size_t kRequestsAtOnce = 16;

template <typename Look>
std::optional<std::string> lossIn(const Look& look) {
  try {
    look();
    return std::nullopt;
  } catch (const Error& error) {
    if (!isLoss(error)) throw;
    return error.what();
  }
}

void requireSegments(RunRecords& records, const Tables& tables, Table segments = {}) {
  for (const auto& [id, table] : tables) segments.insert(segments.end(), table.begin(), table.end());
  const std::string folder = fmt::format("segments/{}/", records.run());
  std::erase_if(segments, [&](const Segment& segment) { return !segment.object.starts_with(folder); });
  parallelFor(segments.size(), kRequestsAtOnce,
              [&](size_t i) { records.workspace().store.getRange(segments[i].object, segments[i].size - 1, 1); });
}

std::optional<std::string> lossInShard(RunRecords& records, const ShardState& shard) {
  const std::optional<std::string> loss = lossIn([&] {
    const auto checkpoint = records.get<Checkpoint>(shard.record.checkpoint);
    requireSegments(records, checkpoint.results.tables, mergedSegments(checkpoint.tasks));
  });
  // A job that is at work removes what its next checkpoint does without.
  return loss && records.readShard(shard.stamp, shard.id).version == shard.version ? loss : std::nullopt;
}

}  // namespace

std::optional<std::string> findLoss(Workspace& workspace, const Run& run) {
  RunRecords records(workspace, run.id);
  StagePlan plan;
  const auto readStage = [&] {
    loadParameters(workspace, run);
    plan = records.getPlan(run.stage_object);
    requireSegments(records, plan.stage.tables);
  };
  std::optional<std::string> loss = lossIn(readStage);
  if (loss) return loss;
  const ShardTracker tracker = ShardTracker::load(records, plan);
  std::vector<const ShardState*> shards;
  for (const auto& [id, entry] : tracker.open()) shards.push_back(&entry.state);
  for (const auto& [id, shard] : tracker.finished()) shards.push_back(&shard);
  parallelFor(shards.size(), kShardsAtOnce, [&](size_t i) {
    if (loss) return;
    if (std::optional<std::string> found = lossInShard(records, *shards[i])) loss = std::move(found);
  });
  return loss;
}

}  // namespace sheaf
