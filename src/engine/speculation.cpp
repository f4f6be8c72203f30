#include "engine/speculation.h"

#include <algorithm>

namespace sheaf {
namespace {

// A slow holder gives its tasks away in ones and twos, and each keeps a thief half busy for a moment. So that moment
// counts as waiting too, at a discount, and waiting is forgiven more slowly than it adds up.
constexpr Duration kSmallSteal = 2s;
constexpr int kForgiveness = 16;
constexpr uint64_t kFewTasks = 4;

uint64_t tasksOf(const SlotStatus& slot) { return slot.spare_tasks + slot.running_tasks; }

}  // namespace

void Speculation::update(const Holders& holders, size_t jobs, const std::vector<MemberSlot*>& idle) {
  const Duration elapsed = now() - updated_at_;
  updated_at_ = now();
  std::erase_if(watches_, [&](const auto& pair) {
    const auto holder = holders.find(pair.first);
    return holder == holders.end() || holder->second->job().status.job != pair.second.holder || pair.second.waited < 0s;
  });
  std::multiset<uint64_t> late;  // jobs, by their machines
  for (const auto& [shard, slot] : holders) {
    const bool asked = slot->order().thieves > 0;
    if (asked) watches_.try_emplace(shard, Watch{slot->job().status.job, now(), slot->status().tasks_run});
    const auto found = watches_.find(shard);
    if (found == watches_.end()) continue;
    Watch& watch = found->second;
    if (asked) watch.last_asked = now();
    const bool asked_lately = now() - watch.last_asked < kSmallSteal;
    if (!watch.trial) watch.waited += asked ? elapsed : (asked_lately ? elapsed * 2 / 3 : -elapsed / kForgiveness);
    if (watch.waited > kSpeculationPatience / 2) late.insert(slot->job().status.machine);
  }
  // Their copies would wait for that server too.
  const auto is_elsewhere = [&](const MemberSlot* slot) { return !late.contains(slot->job().status.machine); };
  const bool shared_cause = hasSharedCause(late, jobs, std::ranges::any_of(idle, is_elsewhere));
  for (auto& [shard, watch] : watches_) {
    const std::string& id = shard;
    const MemberSlot& holder = *holders.at(id);
    const auto may_copy = [&](const MemberSlot* slot) {
      return slot->job().status.machine != holder.job().status.machine || mayCopyAtHome(id);
    };
    if (watch.trial) {
      endIfDecided(watch, holder.status());
    } else if (!shared_cause && watch.waited > watch.patience && std::ranges::any_of(idle, may_copy)) {
      begin(watch, holder.status());
    }
  }
  for (const auto& [shard, slot] : holders) {
    const auto watch = watches_.find(shard);
    slot->setQuota(watch != watches_.end() && watch->second.trial ? watch->second.trial->quota : 0);
  }
}

void Speculation::begin(Watch& watch, const SlotStatus& holder) {
  const Duration watched = std::max<Duration>(now() - watch.since, 1ms);
  const double pace = static_cast<double>(holder.tasks_run - watch.holder_tasks) / toSeconds(watched);
  // Those that it has begun may be nearly done however slow it is, so it must run one from the start.
  const auto quota = std::max(static_cast<uint64_t>(pace * toSeconds(kUsualTrial)), holder.running_tasks) + 1;
  watch.trial = {quota, holder.generation, now() + kLongestTrial, tasksOf(holder)};
}

void Speculation::endIfDecided(Watch& watch, const SlotStatus& holder) {
  Trial& trial = *watch.trial;
  // A commit that was on its way already proves nothing, and the next copy starts from it.
  const bool holder_won = holder.generation > trial.generation && holder.met_quota;
  trial.generation = holder.generation;
  // It gives no tasks away during a trial.
  const bool has_new_work = tasksOf(holder) > 2 * trial.tasks + kFewTasks;
  if (!holder_won && !has_new_work && now() < trial.deadline) return;
  watch = {watch.holder, now(), holder.tasks_run, std::min(2 * watch.patience, kLongestSpeculationPatience)};
}

std::map<std::string, uint64_t> Speculation::trials() const {
  std::map<std::string, uint64_t> quotas;
  for (const auto& [shard, watch] : watches_) {
    if (watch.trial) quotas.emplace(shard, watch.trial->quota);
  }
  return quotas;
}

}  // namespace sheaf
