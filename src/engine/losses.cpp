#include "engine/losses.h"

#include "engine/merge.h"
#include "engine/shard_tracker.h"
#include "table/lists.h"
#include "table/roll.h"

namespace sheaf {
namespace {

constexpr size_t kShardsAtOnce = 4;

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

std::optional<std::string> lossInShard(RunRecords& records, Roll& roll, const ShardState& shard, bool as_planned) {
  const std::optional<std::string> loss = lossIn([&] {
    const auto checkpoint = records.get<Checkpoint>(shard.record.checkpoint);
    Table entries = mergedSegments(checkpoint.tasks);
    append(entries, allEntries(checkpoint.results.tables));
    requireOwnObjects(records.workspace().sealer, roll, entries, records.run());
  });
  // A job that is at work removes what its next checkpoint does without.
  return loss && (as_planned || records.readShard(shard.stamp, shard.id).version == shard.version) ? loss
                                                                                                   : std::nullopt;
}

std::optional<std::string> lossInStage(RunRecords& records, Roll& roll, const std::string& object, bool as_planned) {
  StagePlan plan;
  const auto readStage = [&] {
    plan = records.getPlan(object);
    requireOwnObjects(records.workspace().sealer, roll, allEntries(plan.stage.tables), records.run());
  };
  std::optional<std::string> loss = lossIn(readStage);
  if (loss) return loss;
  const ShardTracker tracker =
      as_planned ? ShardTracker(plan.stage.stamp, plan.shards, false) : ShardTracker::load(records, plan);
  std::vector<const ShardState*> shards;
  for (const auto& [id, entry] : tracker.open()) shards.push_back(&entry.state);
  for (const auto& [id, shard] : tracker.finished()) shards.push_back(&shard);
  parallelFor(shards.size(), kShardsAtOnce, [&](size_t i) {
    if (loss) return;
    if (std::optional<std::string> found = lossInShard(records, roll, *shards[i], as_planned)) loss = std::move(found);
  });
  return loss;
}

}  // namespace

std::optional<std::string> findLoss(Workspace& workspace, const Run& run, bool as_planned) {
  RunRecords records(workspace, run);
  Roll roll(workspace.store);
  std::optional<std::string> loss = lossIn([&] { loadParameters(workspace, run); });
  if (!loss) loss = lossInStage(records, roll, run.stage_object, as_planned);
  if (!loss && !run.background_tasks_object.empty())
    loss = lossInStage(records, roll, run.background_tasks_object, as_planned);
  return loss;
}

}  // namespace sheaf
