#include "engine/stage_scheduler.h"

#include <algorithm>
#include <bit>
#include <span>

namespace sheaf {
namespace {

// Of one victim at a time. A stage then spreads to more jobs only for as long as it lasts.
constexpr size_t kMostThieves = 3;
// Where writes are dear, a stage starts with so many steals and one for every second job, and each job earns it another
// in that time.
constexpr size_t kFreeSteals = 16;
constexpr Duration kTimeForASteal = 4s;
// Of the copies of a plan that the lead would send if every job got a shard. The store serves more than that sooner.
constexpr size_t kMostSentBytes = 4 * kMiB;

Bytes planToSend(const Stage& stage, size_t jobs) {
  Bytes plan = encode(StagePlan{stage});
  return plan.size() * std::max<size_t>(jobs, 16) <= kMostSentBytes ? plan : Bytes();
}

// Jobs that are about equally quick keep their order, so that small stages find what the last has read in the caches.
int paceOf(const Member& job) { return static_cast<int>(std::bit_width(job.status.commit_ms / 256)); }

std::pair<bool, int> rankOf(const MemberSlot* slot) { return {slot->job().is_witness, paceOf(slot->job())}; }

// The quickest last, after those that have found the source silent.
std::vector<MemberSlot*> idleSlots(const std::vector<Member*>& members, SlotIndex index) {
  std::vector<MemberSlot*> idle;
  for (Member* member : members) {
    if (member->slots[index].idle()) idle.push_back(&member->slots[index]);
  }
  std::ranges::sort(idle, std::greater(), rankOf);
  return idle;
}

bool areOnOneMachine(const Holders& holders) {
  const auto machine = [](const auto& holder) { return holder.second->job().status.machine; };
  return std::ranges::adjacent_find(holders, std::not_equal_to(), machine) == holders.end();
}

// Likewise, and every job's first before any job's second.
std::vector<MemberSlot*> idleExtraSlots(const std::vector<Member*>& members) {
  std::vector<MemberSlot*> idle;
  for (SlotIndex index = kBackgroundSlot - 1; index != kMainSlot; --index) {
    std::ranges::copy(idleSlots(members, index), std::back_inserter(idle));
  }
  return idle;
}

}  // namespace

std::set<std::string> startEarly(Membership& jobs, const std::string& lead, const Stage& stage,
                                 const std::string& stage_object, const std::map<std::string, Bytes>& checkpoints) {
  const Bytes plan = planToSend(stage, checkpoints.size());
  std::vector<MemberSlot*> idle = idleSlots(jobs.available(), kMainSlot);
  // The lead plans the next stage from its own job's cache. So that job comes first, unless another is quicker.
  const auto own = std::ranges::find(idle, lead, [](const MemberSlot* slot) { return slot->job().status.job; });
  if (own != idle.end() && rankOf(*own) == rankOf(idle.back())) std::swap(*own, idle.back());
  std::set<std::string> started;
  for (const auto& [id, checkpoint] : checkpoints) {
    // The store has neither yet.
    if (idle.empty() || plan.empty() || checkpoint.empty()) continue;
    Assignment assignment{randomNumber(), stage_object, RunRecords::newShard(stage.stamp, id)};
    assignment.shard.checkpoint = checkpoint;
    assignment.plan = plan;
    idle.back()->assign(std::move(assignment));
    idle.back()->order().is_early = true;
    idle.pop_back();
    started.insert(id);
  }
  return started;
}

StageScheduler::StageScheduler(RunRecords& records, Membership& jobs, const Governor& governor, const std::string& lead,
                               const StagePlan& plan, std::string stage_object, bool fresh)
    : jobs_(jobs),
      governor_(governor),
      stage_(plan.stage),
      stage_object_(std::move(stage_object)),
      plan_(fresh ? planToSend(plan.stage, jobs.members().size()) : Bytes()),
      shards_(fresh ? ShardTracker(plan.stage.stamp, plan.shards, true) : ShardTracker::load(records, plan)),
      are_writes_dear_(records.workspace().store.requestCostBytes() >= kMiB),
      fence_after_(fresh ? now() : std::max(now(), jobs.began() + kRollCall)),
      fencer_(records, lead, [this](const Fencer::Outcome& outcome) { noteFence(outcome); }) {}

void StageScheduler::enclose(std::map<std::string, Bytes> checkpoints, const std::set<std::string>& started) {
  for (auto& [id, shard] : shards_.open()) {
    shard.state.checkpoint = std::move(checkpoints[id]);
    shard.free &= !started.contains(id);
  }
}

void StageScheduler::run() {
  race({[this] { fencer_.awaitFailure(); },
        [this] {
          while (!shards_.done()) {
            dirty_ = false;
            schedule();
            sleepFor(kPausePerMember * jobs_.members().size());
            changed_.awaitFor(kHeartbeat, [this] { return dirty_; });
          }
        }});
  // Whoever still works on a shard has lost it.
  findHolders();
  dropCopiesBut({});
}

void StageScheduler::schedule() {
  Holders holders = findHolders();
  for (auto& [id, shard] : shards_.open()) {
    if (const auto held = holders.find(id); held != holders.end()) {
      shard.holder = held->second->job().status.job;
    } else if (now() >= fence_after_ && !shard.free) {
      fencer_.start(stage_.stamp, id);
    }
  }
  std::vector<MemberSlot*> idle = idleSlots(jobs_.available(), slot_);
  assignFreeShards(idle, holders);
  // A cap that is used up, or a busy server, makes every job slow, and a copy would spend the holder's share. But to
  // one machine alone, its own slow link looks like a busy server.
  const bool is_held_back = areOnOneMachine(holders) ? governor_.lacksCredit(lane_) : governor_.holdsBack(lane_);
  if (allows_copies_)
    speculation_.update(holders, jobs_.members().size(), is_held_back ? std::vector<MemberSlot*>() : idle);
  startCopies(idle, holders);
  arrangeSteals(std::min(idle.size(), allowedThieves(holders)), holders);
}

// A steal costs about a dozen writes, and later stages read what it leaves.
size_t StageScheduler::allowedThieves(const Holders& holders) const {
  if (!std::ranges::all_of(holders, [](const auto& each) { return each.second->job().healthy(); })) return SIZE_MAX;
  // It gains nothing while those at work take all that the source gives.
  if (std::ssize(holders) >= kJobsAtUsualPace && governor_.isSaturated(lane_)) return 0;
  if (!are_writes_dear_) return SIZE_MAX;
  // A short stage would else spend most of its requests on its last moments. A long one has saved up for those.
  const size_t jobs = jobs_.members().size();
  const size_t earned = kFreeSteals + jobs / 2 + jobs * (now() - began_) / kTimeForASteal;
  const size_t spent = shards_.open().size() + shards_.finished().size() - first_shards_;
  return earned - std::min(earned, spent);
}

void StageScheduler::hear(const Member* member) {
  dirty_ = true;
  changed_.notifyAll();
  if (member == nullptr) return;
  for (const ShardState& state : member->status.committedIn(lane_)) learn(state, /*fresh=*/true);
}

void StageScheduler::learn(const ShardState& state, bool fresh) {
  const std::string holder = shards_.holderOf(state.id);
  const auto spawned = shards_.update(state, fresh);
  if (!spawned || state.record.fenced) return;
  // A speculative copy has won.
  if (!holder.empty() && holder != state.record.writer)
    announce({.kind = Notice::kTakeover, .shard = state.id, .job = holder});
  announce({.kind = Notice::kCheckpoint, .shard = state.id, .job = state.record.writer});
  for (const std::string& id : *spawned) announce({.kind = Notice::kSteal, .shard = id, .job = state.record.writer});
}

void StageScheduler::noteFence(const Fencer::Outcome& outcome) {
  hear(nullptr);
  if (const auto known = shards_.open().find(outcome.before.id); known != shards_.open().end()) {
    const uint64_t newest = (outcome.fenced ? *outcome.fenced : outcome.before).record.generation;
    if (known->second.state.record.generation >= newest) ShardTracker::failGoneBack();
  }
  learn(outcome.before, /*fresh=*/false);
  if (!outcome.fenced) return;
  const std::string holder = shards_.holderOf(outcome.before.id);
  learn(*outcome.fenced, /*fresh=*/false);
  if (const auto shard = shards_.open().find(outcome.before.id); shard != shards_.open().end()) {
    shard->second.free = true;
    shard->second.origin = WorkPeriod::kTakenOver;
    // One that the roll call has left over has waited for a lead already.
    shard->second.free_since = now() < fence_after_ + kOrphanPatience ? jobs_.began() : now();
  }
  announce({.kind = Notice::kTakeover, .shard = outcome.before.id, .job = holder});
}

bool StageScheduler::canCommit(const MemberSlot& slot) const {
  const SlotStatus& status = slot.status();
  const auto shard = shards_.open().find(status.shard);
  if (shard == shards_.open().end() || shard->second.free || fencer_.isFencing(status.shard)) return false;
  const ShardRecord& record = shard->second.state.record;
  // The ledger may have told of a job's commit before the job has.
  return record.generation <= status.generation || (record.writer == slot.job().status.job && !record.fenced);
}

Holders StageScheduler::findHolders() {
  const bool any_healthy = std::ranges::any_of(jobs_.members(), &Member::healthy);
  Holders holders;
  for (Member* member : jobs_.members()) {
    const bool stalled = member->stalled_since && now() - *member->stalled_since > kRetryPause;
    const bool cut_off = any_healthy && (stalled || member->on_hung_machine);
    for (MemberSlot& slot : std::span(member->slots).subspan(slot_, lane_ == Lane::kStage ? kBackgroundSlot : 1)) {
      if (std::exchange(slot.order().is_early, false)) member->post();
      const std::string& id = slot.status().shard;
      if (id.empty() || slot.status().speculative) continue;
      if (!cut_off && canCommit(slot) && holders.emplace(id, &slot).second) continue;
      // A job that has just committed the end of its shard is about to say so.
      const auto finished = shards_.finished().find(id);
      if (finished != shards_.finished().end() && finished->second.record.writer == member->status.job) continue;
      slot.drop();
    }
  }
  return holders;
}

Assignment StageScheduler::assignmentOf(const ShardTracker::Entry& shard) const {
  return {randomNumber(), stage_object_, shard.state, shard.origin, /*speculative=*/false, plan_};
}

void StageScheduler::assignFreeShards(std::vector<MemberSlot*>& idle, Holders& holders) {
  std::optional<std::vector<MemberSlot*>> extra;
  for (auto& [id, shard] : shards_.open()) {
    if (!shard.free) continue;
    // With every job busy, a lost job's shard could wait for hours, and it may hold the run's longest chain of tasks.
    const bool overdue = shard.origin == WorkPeriod::kTakenOver && now() - shard.free_since > kOrphanPatience;
    if (idle.empty() && (!overdue || lane_ == Lane::kBackgroundTasks)) continue;
    if (idle.empty() && !extra) extra = idleExtraSlots(jobs_.available());
    std::vector<MemberSlot*>& slots = idle.empty() ? *extra : idle;
    if (slots.empty()) return;
    shard.free = false;
    shard.holder = slots.back()->job().status.job;
    slots.back()->assign(assignmentOf(shard));
    holders.emplace(id, slots.back());
    slots.pop_back();
  }
}

std::map<std::string, uint64_t> StageScheduler::dropCopiesBut(std::map<std::string, uint64_t> wanted) {
  for (Member* member : jobs_.members()) {
    MemberSlot& slot = member->slots[slot_];
    if (slot.status().speculative && (!canCommit(slot) || wanted.erase(slot.status().shard) == 0)) slot.drop();
  }
  return wanted;
}

void StageScheduler::startCopies(std::vector<MemberSlot*>& idle, const Holders& holders) {
  for (const auto& [id, quota] : dropCopiesBut(speculation_.trials())) {
    if (idle.empty()) return;
    const Member& holder = holders.at(id)->job();
    const auto elsewhere = std::find_if(idle.rbegin(), idle.rend(), [&](const MemberSlot* slot) {
      return slot->job().status.machine != holder.status.machine;
    });
    if (elsewhere == idle.rend() && !speculation_.mayCopyAtHome(id)) continue;
    if (elsewhere != idle.rend()) std::swap(*elsewhere, idle.back());
    if (&idle.back()->job() == &holder) continue;
    Assignment copy = assignmentOf(shards_.open().at(id));
    copy.origin = WorkPeriod::kTakenOver;
    copy.speculative = true;
    idle.back()->assign(std::move(copy), quota);
    idle.pop_back();
  }
}

void StageScheduler::arrangeSteals(size_t idle, const Holders& holders) {
  std::vector<MemberSlot*> victims;
  for (const auto& [id, slot] : holders) victims.push_back(slot);
  // Some victims will have nothing to give, so twice as many are asked. Those already asked come
  // first, or a change in the order would rob every job.
  std::ranges::sort(victims, std::greater(), [](const MemberSlot* slot) {
    return std::tuple(slot->status().spare_tasks > 0, slot->order().thieves > 0, slot->status().spare_tasks);
  });
  for (size_t i = 0; i < victims.size(); ++i) {
    const size_t due = std::min((idle + victims.size() - 1) / victims.size(), kMostThieves);
    const auto thieves = static_cast<uint32_t>(i < 2 * idle ? due : 0);
    Member& job = victims[i]->job();
    // A job forgets the request with each steal that it commits.
    const bool renew = thieves > 0 && !job.status.committedIn(lane_).empty();
    if (renew || victims[i]->order().thieves != thieves) job.post();
    victims[i]->order().thieves = thieves;
    job.status.committedIn(lane_).clear();
  }
}

Counters StageScheduler::counters() const {
  Counters all = stage_.counters;
  addCounters(all, shards_.counters());
  return all;
}

void StageScheduler::announce(Notice notice) {
  notice.phase = stage_.name;
  notice.counters = counters();
  notice.of_background_tasks = lane_ == Lane::kBackgroundTasks;
  jobs_.announce(std::move(notice));
}

}  // namespace sheaf
