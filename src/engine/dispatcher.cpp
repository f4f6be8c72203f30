#include "engine/dispatcher.h"

#include <algorithm>

#include "engine/timing.h"

namespace sheaf {
namespace {

// With many jobs, messages are taken in batches, as each round looks at every member.
constexpr Duration kPausePerMember = 10us;
constexpr size_t kFencesAtOnce = 64;

}  // namespace

Dispatcher::Dispatcher(RunRecords& records, Listener& listener, Sealer& link_sealer, const std::string& run,
                       std::string job)
    : records_(records),
      job_(std::move(job)),
      roster_(listener, link_sealer, run, [this](Member* member) { hear(member); }) {}

void Dispatcher::limit(const Limits& limits) {
  limits_ = limits;
  hear(nullptr);
}

size_t Dispatcher::hands() const {
  return std::ranges::count_if(roster_.members(), [this](const Member* member) { return available(*member); });
}

bool Dispatcher::shouldResign(Duration ledger_round_trip) {
  Member* own = nullptr;
  std::optional<Duration> others;
  for (Member* member : roster_.members()) {
    if (member->status.job == job_) {
      own = member;
    } else if (available(*member) && !member->resting()) {
      others = std::max<Duration>(others.value_or(0s), member->status.ledger_ms * 1ms);
    }
  }
  if (own == nullptr || !others) return false;
  if (ledger_round_trip > kSlowLead + kSlowLeadFactor * *others) own->sendToRest();
  return own->resting();
}

bool Dispatcher::available(const Member& member) const {
  return !member.status.stand_in && !member.status.stopping && !(member.status.troubled && any_healthy_) &&
         !(member.resting() && any_rested_);
}

void Dispatcher::hear(Member* member) {
  dirty_ = true;
  changed_.notifyAll();
  if (member == nullptr) return;
  for (const ShardState& state : member->status.committed) learn(state, true);
  member->account.wanted = member->status.credit.wanted;
  mint_.takeBack(member->status.credit.returned);
  if (!member->status.stalled) member->stalled_since.reset();
  if (member->status.stalled && !member->stalled_since) member->stalled_since = now();
  if (member->status.stop_all && !std::exchange(stop_all_, true)) {
    for (Member* other : roster_.members()) {
      other->order.stop = true;
      other->post();
    }
  }
  member->order.stop = stop_all_;
  if (member->status.resting && std::exchange(member->order.rest, false)) {
    announce({.kind = Notice::kSlow, .job = member->status.job});
  }
}

void Dispatcher::learn(const ShardState& state, bool fresh) {
  const auto spawned = board_.update(state, fresh);
  if (!spawned || state.record.fenced) return;
  announce({.kind = Notice::kCheckpoint, .shard = state.id, .job = state.record.writer});
  for (const std::string& id : *spawned) announce({.kind = Notice::kSteal, .shard = id, .job = state.record.writer});
}

const ShardBoard& Dispatcher::runStage(const StagePlan& plan, const std::string& stage_object, bool fresh) {
  board_ = fresh ? ShardBoard(plan.stage.stamp, plan.shards, true) : ShardBoard::load(records_, plan);
  phase_ = plan.stage.name;
  stage_object_ = stage_object;
  earlier_ = plan.stage.counters;
  const Instant roll_called = now() + (fresh ? 0s : kRollCall);
  fencing_.clear();
  announceProgress();

  std::exception_ptr failure;
  Group fences;
  while (!board_.done()) {
    if (failure) std::rethrow_exception(failure);
    dirty_ = false;
    races_.settle();
    Holders holders = findHolders();
    for (const auto& [id, entry] : board_.open()) {
      if (now() < roll_called || fencing_.size() >= kFencesAtOnce) break;
      if (entry.free || holders.contains(id) || !fencing_.insert(id).second) continue;
      fences.spawn([this, &failure, id] {
        try {
          fence(id);
        } catch (const std::exception&) {
          failure = std::current_exception();
        }
        fencing_.erase(id);
        hear(nullptr);
      });
    }
    assign(holders);
    placeOrphans(holders);
    races_.watch(holders);
    arrangeRaces();
    races_.referee();
    arrangeSteals(holders);
    shareLimits();
    sleepFor(kPausePerMember * roster_.members().size());
    changed_.awaitFor(limits_ == Limits{} ? kHeartbeat : kCreditTick, [this] { return dirty_; });
  }
  races_.endStage();
  return board_;
}

Holders Dispatcher::findHolders() {
  any_healthy_ = any_rested_ = false;
  for (const Member* member : roster_.members()) {
    const bool healthy = !member->status.troubled && !member->status.stopping && !member->status.stand_in;
    any_healthy_ |= healthy;
    any_rested_ |= healthy && !member->resting();
  }
  Holders holders;
  for (Member* member : roster_.members()) {
    const std::string& id = member->shard();
    if (id.empty() || member->standing == Member::kRival) continue;
    const auto entry = board_.open().find(id);
    const bool stuck = any_healthy_ && member->stalled_since && now() - *member->stalled_since > kRetryPause;
    if (entry != board_.open().end() && !entry->second.free && !stuck && member->standing == Member::kHolder &&
        !fencing_.contains(id) && holders.emplace(entry->first, member).second) {
      continue;
    }
    // A job that has just committed the end of its shard is about to say so.
    const auto finished = board_.finished().find(id);
    if (finished != board_.finished().end() && finished->second.record.writer == member->status.job) continue;
    member->order.drop = id;  // goes out with the next heartbeat
  }
  return holders;
}

void Dispatcher::fence(const std::string& id) {
  while (true) {
    ShardState state = records_.readShard(board_.stamp(), id);
    learn(state, false);
    if (state.done()) return;
    const std::string loser = std::exchange(state.record.writer, job_);
    state.record.fenced = true;
    ++state.record.generation;
    const auto version =
        prepareSwap(records_.workspace(), records_.shardKey(state.stamp, id), state.version, state.record)();
    if (!version) continue;
    state.version = *version;
    learn(state, false);
    if (const auto entry = board_.open().find(id); entry != board_.open().end()) {
      entry->second.free = true;
      entry->second.origin = Stint::kTakenOver;
    }
    announce({.kind = Notice::kTakeover, .shard = id, .job = loser});
    return;
  }
}

void Dispatcher::send(Member& member, const ShardState& shard, Stint::Origin origin, Member::Standing standing) {
  member.standing = standing;
  member.unanswered = Assignment{randomNumber(), stage_object_, shard, origin};
  member.order.assignment = member.unanswered;
  member.order.drop.clear();
  member.post();
}

void Dispatcher::place(OpenShard& shard, Member& member, Holders& holders) {
  auto& [id, entry] = shard;
  entry.free = false;
  send(member, entry.state, entry.origin, Member::kHolder);
  holders.emplace(id, &member);
}

std::vector<Member*> Dispatcher::idleMembers() const {
  std::vector<Member*> idle;
  for (Member* member : roster_.members()) {
    if (member->shard().empty() && available(*member)) idle.push_back(member);
  }
  std::ranges::sort(idle, {}, [](const Member* member) { return member->status.commit_ms; });
  return idle;
}

void Dispatcher::assign(Holders& holders) {
  const auto is_free = [](const auto& shard) { return shard.second.free; };
  auto next = std::ranges::find_if(board_.open(), is_free);
  for (Member* member : idleMembers()) {
    if (next == board_.open().end()) return;
    place(*next, *member, holders);
    next = std::find_if(next, board_.open().end(), is_free);
  }
  const auto leaving = [](const Member* member) {
    return member->standing == Member::kBeaten && !member->shard().empty();
  };
  if (next != board_.open().end() && std::ranges::none_of(roster_.members(), leaving)) races_.callOneOff();
}

// With every job busy, a lost job's shard could wait for hours, and it may hold the run's longest chain of tasks.
void Dispatcher::placeOrphans(Holders& holders) {
  std::vector<OpenShard*> orphans;
  for (auto& shard : board_.open()) {
    if (shard.second.free && shard.second.origin == Stint::kTakenOver) orphans.push_back(&shard);
  }
  for (Member* member : roster_.members()) {
    const JobStatus& status = member->status;
    if (orphans.empty() || !status.stand_in || !member->shard().empty() || status.stopping || status.troubled) continue;
    place(*orphans.back(), *member, holders);
    orphans.pop_back();
  }
  if (orphans.empty()) return orphaned_at_.reset();
  if (!orphaned_at_) orphaned_at_ = now();
  if (now() - *orphaned_at_ < kOrphanPatience) return;
  orphaned_at_.reset();
  size_t wanted = orphans.size();
  for (Member* member : roster_.members()) {
    if (wanted == 0 || !available(*member) || member->status.has_stand_in) continue;
    --wanted;
    member->order.start_stand_in = true;
    member->post();
  }
}

void Dispatcher::arrangeRaces() {
  // A cap that is used up makes every job slow, and a rival would spend the holder's share.
  if (mint_.scarce()) return;
  for (Member* member : idleMembers()) {
    if (const auto* entry = races_.enter(*member)) send(*member, entry->state, Stint::kStolen, Member::kRival);
  }
}

void Dispatcher::arrangeSteals(const Holders& holders) {
  const size_t idle = idleMembers().size();
  std::vector<Member*> victims;
  for (Member* member : roster_.members()) {
    const auto holder = holders.find(member->shard());
    if (holder != holders.end() && holder->second == member) {
      victims.push_back(member);
    } else {
      member->order.thieves = 0;
    }
  }
  // Some victims will have nothing to give, so twice as many are asked. Those already asked come
  // first, or a change in the order would rob every job.
  std::ranges::sort(victims, std::greater(), [](const Member* member) {
    return std::tuple(member->status.spare_tasks > 0, member->order.thieves > 0, member->status.spare_tasks);
  });
  for (size_t i = 0; i < victims.size(); ++i) {
    const auto thieves = static_cast<uint32_t>(i < 2 * idle ? (idle + victims.size() - 1) / victims.size() : 0);
    const bool was_robbed = !std::exchange(victims[i]->status.committed, {}).empty();
    if (std::exchange(victims[i]->order.thieves, thieves) != thieves || (was_robbed && thieves > 0)) victims[i]->post();
  }
}

void Dispatcher::shareLimits() {
  std::vector<Account*> accounts;
  for (Member* member : roster_.members()) accounts.push_back(&member->account);
  mint_.deal(limits_, accounts);
  for (Member* member : roster_.members()) {
    const bool changed = std::exchange(member->order.limits, limits_).value_or(Limits{}) != limits_;
    if (changed || !member->account.granted.empty()) member->post();
  }
}

void Dispatcher::announce(Notice notice) {
  notice.phase = phase_;
  notice.counters = earlier_;
  addCounters(notice.counters, board_.counters());
  if (notice.kind == Notice::kProgress) {
    for (const Member* member : roster_.members()) {
      ++notice.jobs;
      notice.walkers += member->status.walkers;
      notice.busy_walkers += member->status.busy_walkers;
    }
  }
  roster_.announce(std::move(notice));
}

}  // namespace sheaf
