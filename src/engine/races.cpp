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

bool Races::isExcused(const Member& loser) const {
  const auto commit_time = [](const Member& member) {
    return std::max(member.status.commit_ms, member.status.committing_ms) * 1ms;
  };
  const auto as_slow = [&](const Member* other) {
    return other != &loser && 2 * commit_time(*other) > commit_time(loser);
  };
  const auto fellows = static_cast<size_t>(std::ranges::count_if(roster_.members(), as_slow));
  return commit_time(loser) > kRivalPatience && 2 * fellows >= roster_.members().size() - 1;
}

void Races::end(const std::string& shard, const Watch& race, bool rival_won) {
  for (const std::string& job : {race.holder, race.rival}) {
    Member* member = find(job, shard);
    if (member == nullptr) continue;
    member->standing = (job == race.rival) == rival_won ? Member::kHolder : Member::kBeaten;
    if (member->standing == Member::kBeaten) member->order.drop = shard;
    member->post();
  }
  for (Member* member : roster_.members()) {
    if (rival_won && member->status.job == race.holder && !isExcused(*member)) member->sendToRest();
  }
}

void Races::settle() {
  for (auto next = watches_.begin(); next != watches_.end();) {
    const auto current = next++;
    auto& [shard, race] = *current;
    if (race.rival.empty()) continue;
    const ShardRecord& record = recordOf(shard);
    const bool decided = record.generation != race.generation;
    if (!decided && find(race.rival, shard) != nullptr) continue;
    const bool rival_won = decided && !record.fenced && record.writer == race.rival;
    end(shard, race, rival_won);
    race.rival.clear();
    // Otherwise the holder's commit was on its way already. That proves nothing, so the next rival need not wait.
    // A rival that was ahead has learnt of it before the lead.
    if (rival_won || race.kept_up || !(decided || race.overtaken)) watches_.erase(current);
  }
}

void Races::watch(const Holders& holders) {
  const Duration elapsed = now() - std::exchange(watched_at_, now());
  for (auto next = watches_.begin(); next != watches_.end();) {
    const auto current = next++;
    auto& [shard, watch] = *current;
    if (!watch.rival.empty()) continue;
    const auto holder = holders.find(shard);
    const bool held = holder != holders.end() && holder->second->status.job == watch.holder;
    if (held && holder->second->order.thieves > 0) {
      watch.waited += elapsed;
      watch.last_asked = now();
    } else {
      watch.waited += (now() - watch.last_asked < kWorthwhileLoot ? elapsed : -elapsed) / kLootDiscount;
    }
    if (!held || watch.waited < 0s) watches_.erase(current);
  }
  for (const auto& [id, holder] : holders) {
    if (holder->order.thieves > 0) watches_.try_emplace(holder->shard(), Watch{holder->status.job, now()});
  }
}

const ShardBoard::Entry* Races::enter(Member& idle) {
  if (idle.resting()) return nullptr;
  // On a store that is slow for all, so is every answer.
  const Duration patience = kRivalPatience + 3 * idle.status.commit_ms * 1ms;
  for (auto& [shard, watch] : watches_) {
    if (!watch.rival.empty() || watch.waited < patience) continue;
    const Member* holder = find(watch.holder, shard);
    if (holder == nullptr) continue;
    watch.head_start = holder->status.uncommitted_tasks;
    watch.rival = idle.status.job;
    watch.generation = recordOf(shard).generation;
    watch.heat_ends = now() + patience + kHeat;
    watch.hold_ends = watch.heat_ends + kLongestChase;
    return &board_.open().at(shard);
  }
  return nullptr;
}

void Races::compare(Watch& race, Member& holder, const Member& rival) {
  const uint64_t rival_tasks = rival.unanswered ? 0 : rival.status.uncommitted_tasks;
  if (rival_tasks >= kTellingTasks) race.heat_ends = std::min(race.heat_ends, now() + kHeat);
  const bool heat_over = now() >= race.heat_ends;
  const uint64_t holder_tasks = holder.status.uncommitted_tasks;
  const bool outrun = rival_tasks > kWinningPace * (holder_tasks - std::min(race.head_start, holder_tasks));
  if (outrun) holder.trusted_until = {};
  const bool trusted = now() < holder.trusted_until;
  race.kept_up = !outrun && (heat_over || trusted);
  if (race.kept_up && !trusted) holder.trusted_until = now() + kTrust;
  race.overtaken = heat_over && outrun && rival_tasks > holder_tasks;
}

void Races::referee() {
  std::map<const Member*, Race> orders;
  for (auto& [shard, race] : watches_) {
    const bool holding = now() < race.hold_ends;
    if (race.rival.empty() && !holding) continue;
    Member* holder = find(race.holder, shard);
    const Member* rival = find(race.rival, shard);
    if (holder != nullptr && rival != nullptr) compare(race, *holder, *rival);
    // So a holder that has kept up commits first, unless its uploads are too slow.
    orders[holder] = holding && !race.kept_up ? Race::kHeld : Race::kOpen;
    orders[rival] = holding ? Race::kChasing : Race::kOpen;
    if (race.overtaken) orders[rival] = Race::kAhead;
    if (race.kept_up && now() >= race.heat_ends) orders[holder] = Race::kAhead;
  }
  for (Member* member : roster_.members()) {
    if (std::exchange(member->order.race, orders[member]) != orders[member]) member->post();
  }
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
  referee();
}

}  // namespace sheaf
