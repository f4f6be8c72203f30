#include "engine/shard_tracker.h"

namespace sheaf {
namespace {

// A long stage may have any number of shards.
constexpr size_t kMostCopies = 1024;

}  // namespace

ShardTracker::ShardTracker(uint64_t stamp, const std::vector<std::string>& shards, bool fresh) : stamp_(stamp) {
  for (const std::string& id : shards) add(id, WorkPeriod::kDealt, fresh);
}

ShardTracker ShardTracker::load(RunRecords& records, const StagePlan& plan) {
  ShardTracker tracker(plan.stage.stamp, plan.shards, false);
  if (tracker.done()) return tracker;
  for (const ShardState& state : records.listShards(plan.stage.stamp)) tracker.update(state, /*fresh=*/false);
  return tracker;
}

void ShardTracker::failGoneBack() { fail(Fault::kUnavailable, "the lead knows of a checkpoint that no longer counts"); }

std::string ShardTracker::holderOf(const std::string& id) const {
  const auto shard = open_.find(id);
  return shard == open_.end() ? "" : shard->second.holder;
}

bool ShardTracker::includes(const ShardTracker& other) const {
  const auto isFinished = [this](const auto& shard) { return finished_.contains(shard.first); };
  const auto isAsFar = [&](const auto& shard) {
    const auto own = open_.find(shard.first);
    if (own == open_.end()) return isFinished(shard);
    return own->second.state.record.generation >= shard.second.state.record.generation;
  };
  return std::ranges::all_of(other.finished_, isFinished) && std::ranges::all_of(other.open_, isAsFar);
}

bool ShardTracker::add(const std::string& id, WorkPeriod::Origin origin, bool free) {
  return !finished_.contains(id) && open_.try_emplace(id, Entry{RunRecords::newShard(stamp_, id), origin, free}).second;
}

std::optional<std::vector<std::string>> ShardTracker::update(const ShardState& state, bool fresh) {
  if (state.stamp != stamp_ || finished_.contains(state.id)) return std::nullopt;
  if (!open_.contains(state.id)) {
    ShardState& known = unnamed_[state.id];
    if (state.record.generation > known.record.generation) known = state;
    return std::nullopt;
  }
  if (state.record.generation <= open_.at(state.id).state.record.generation) return std::nullopt;
  std::vector<std::string> named = accept(state, fresh);
  std::vector<std::string> due = named;
  std::erase_if(named, [this](const std::string& id) { return unnamed_.contains(id); });
  // A chain of steals may be thousands long.
  for (size_t i = 0; i < due.size(); ++i) {
    if (const auto early = unnamed_.extract(due[i]); early && early.mapped().record.generation > 0)
      std::ranges::move(accept(early.mapped(), /*fresh=*/false), std::back_inserter(due));
  }
  return named;
}

std::vector<std::string> ShardTracker::accept(const ShardState& state, bool fresh) {
  Entry& entry = open_.at(state.id);
  const std::vector<std::string>& spawned = entry.state.record.spawned;
  if (std::ranges::mismatch(spawned, state.record.spawned).in1 != spawned.end()) failGoneBack();
  for (const auto& [name, amount] : entry.state.record.counters) counters_[name] -= amount;
  addCounters(counters_, state.record.counters);
  std::vector<std::string> named;
  for (size_t i = entry.state.record.spawned.size(); i < state.record.spawned.size(); ++i) {
    const std::string& id = state.record.spawned[i];
    if (!add(id, WorkPeriod::kStolen, fresh)) continue;
    named.push_back(id);
    if (const auto copy = state.stolen.find(id); copy != state.stolen.end())
      open_.at(id).state.checkpoint = copy->second;
  }
  entry.state = state;
  entry.state.stolen.clear();
  entry.free = false;
  entry.holder = state.record.fenced ? "" : state.record.writer;
  if (state.done()) {
    ShardState& kept = finished_.emplace(state.id, std::move(entry.state)).first->second;
    open_.erase(kept.id);
    if (finished_.size() > kMostCopies) Bytes().swap(kept.checkpoint);
  }
  return named;
}

}  // namespace sheaf
