#include "engine/races.h"

#include <algorithm>

#include "engine/timing.h"

namespace sheaf {

Member* Races::find(const std::string& job, const std::string& shard) const {
  const auto found = std::ranges::find_if(
      roster_.members(), [&](const Member* member) { return member->status.job == job && member->shard() == shard; });
  return found == roster_.members().end() ? nullptr : *found;
}

const ShardRecord& Races::recordOf(const std::string& shard) const {
  const auto open = board_.open().find(shard);
  return open != board_.open().end() ? open->second.state.record : board_.finished().at(shard).record;
}

void Races::end(const std::string& shard, const Watch& race, bool rival_won) {
  for (const std::string& job : {race.holder, race.rival}) {
    Member* member = find(job, shard);
    if (member == nullptr) continue;
    member->order.raced = false;
    member->standing = (job == race.rival) == rival_won ? Member::kHolder : Member::kBeaten;
    if (member->standing == Member::kBeaten) member->order.drop = shard;
    member->post();
  }
  for (Member* member : roster_.members()) {
    if (!rival_won || member->status.job != race.holder) continue;
    member->slow_until = now() + kSlowMemory;
    member->rest_until = now() + kSlowRest;
  }
}

void Races::settle() {
  std::erase_if(watches_, [this](const auto& pair) {
    const auto& [shard, race] = pair;
    if (race.rival.empty()) return false;
    const ShardRecord& record = recordOf(shard);
    const bool decided = record.generation != race.generation;
    if (!decided && find(race.rival, shard) != nullptr) return false;
    end(shard, race, decided && !record.fenced && record.writer == race.rival);
    return true;
  });
}

void Races::watch(const Holders& holders) {
  std::erase_if(watches_, [&](const auto& pair) {
    const auto& [shard, watch] = pair;
    if (!watch.rival.empty()) return false;
    const auto holder = holders.find(shard);
    if (holder == holders.end() || holder->second->status.job != watch.holder) return true;
    return watch.generation != recordOf(shard).generation && now() - watch.last_asked > kWorthwhileLoot;
  });
  for (const auto& [id, holder] : holders) {
    if (holder->order.thieves == 0) continue;
    const Watch fresh{holder->status.job, recordOf(holder->shard()).generation, now()};
    watches_.try_emplace(holder->shard(), fresh).first->second.last_asked = now();
  }
}

const ShardBoard::Entry* Races::enter(Member& idle) {
  if (now() < idle.slow_until) return nullptr;
  // On a store that is slow for all, so is every answer.
  const Duration patience = kRivalPatience + 3 * idle.status.commit_ms * 1ms;
  for (auto& [shard, watch] : watches_) {
    if (!watch.rival.empty() || now() - watch.asked_at < patience) continue;
    Member* holder = find(watch.holder, shard);
    if (holder == nullptr) continue;
    watch.rival = idle.status.job;
    watch.generation = recordOf(shard).generation;
    holder->order.raced = true;
    holder->post();
    return &board_.open().at(shard);
  }
  return nullptr;
}

void Races::callOneOff() {
  const auto race = std::ranges::find_if(watches_, [](const auto& pair) { return !pair.second.rival.empty(); });
  if (race == watches_.end()) return;
  end(race->first, race->second, false);
  watches_.erase(race);
}

void Races::endStage() {
  settle();
  watches_.clear();
  // Most stages are over sooner than a slow job could be raced again.
  for (Member* member : roster_.members()) {
    if (now() < member->slow_until) member->rest_until = now() + kSlowRest;
  }
}

}  // namespace sheaf
