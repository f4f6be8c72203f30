#include "engine/membership.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

namespace sheaf {
namespace {

constexpr size_t kMaxUnsentNotices = 4096;
// A server is down once every healthy machine has lately found the source silent. Until then, or until it answers,
// one that has leaves new work to the others. Both spans begin anew with each further witness, so that the work reaches
// the last machine. A recovery ends all testimony, since the next silence may be one machine's own trouble.
constexpr Duration kWitnessFor = 2min;
constexpr Duration kCutOffFor = 45s;
// After so many, the others need not wait as long to agree.
constexpr size_t kManyWitnesses = 4;
constexpr Duration kLongestHandover = 10s;

}  // namespace

const SlotStatus& MemberSlot::status() const {
  const SlotStatus& told = job_.status.slots.at(index_);
  return assigned_.ticket == 0 || assigned_.ticket == told.ticket ? told : assigned_;
}

SlotOrder& MemberSlot::order() const { return job_.order.slots[index_]; }

void MemberSlot::assign(Assignment assignment, uint64_t quota) {
  const ShardState& shard = assignment.shard;
  assigned_ = {assignment.ticket, shard.id, shard.record.generation, assignment.speculative};
  order() = {.quota = quota, .assignment = std::move(assignment)};
  job_.post();
}

void MemberSlot::setQuota(uint64_t quota) const {
  if (order().quota != quota) job_.post();
  order().quota = quota;
}

void MemberSlot::drop() {
  order().drop = status().shard;
  if (dropped_ticket_ != status().ticket) job_.post();
  dropped_ticket_ = status().ticket;
}

Membership::Membership(Listener& listener, Sealer& link_sealer, std::string run, RunClock& clock,
                       std::function<void(Member*)> heard)
    : listener_(listener), link_sealer_(link_sealer), run_(std::move(run)), clock_(clock), heard_(std::move(heard)) {}

void Membership::serve() {
  serveLinks(listener_, link_sealer_, run_, [this](Link& link) { converse(link); }, [this] { heard_(nullptr); });
}

void Membership::introduce(Member& member) {
  member.home = member.status.home;
  for (Member* other : members_) {
    if (other->home) member.order.homes.push_back(*other->home);
    if (!member.home) continue;
    other->order.homes.push_back(*member.home);
    other->post();
  }
}

void Membership::converse(Link& link) {
  Member member{decode<JobStatus>(link.receive())};
  introduce(member);
  const auto place = members_.insert(members_.end(), &member);
  const absl::Cleanup leave = [&] {
    members_.erase(place);
    left_.notifyAll();
  };
  race({[&] {
          while (true) {
            hear(member);
            auto status = decode<JobStatus>(link.receive());
            if (status.backing_off && !member.status.backing_off) announce({.kind = Notice::kSlow, .job = status.job});
            member.status = std::move(status);
          }
        },
        [&] {
          while (true) {
            LeadOrder& order = member.order;
            member.order_due = false;
            order.credit = std::exchange(member.account.granted, {});
            order.background_credit = std::exchange(member.background_account.granted, {});
            order.time = clock_.read();
            order.is_true_time = clock_.isTrue();
            if (deadline_) order.left_ms = (*deadline_ - now()) / 1ms;
            order.ended = ended_;
            link.send(encode(std::exchange(order, order.lasting())));
            member.wake.awaitFor(kHeartbeat, [&] { return member.order_due; });
          }
        }});
}

bool Membership::othersMayReach(uint64_t machine) const {
  return std::ranges::any_of(members_, [&](const Member* other) {
    const JobStatus& status = other->status;
    return status.machine != machine && other->healthy() && !status.backing_off &&
           !silence_met_at_.contains(status.machine);
  });
}

void Membership::hearOfOutages(Member& member) {
  const JobStatus& status = member.status;
  answered_at_ = std::max(answered_at_, fromAgoMs(status.answered_ago_ms));
  recovered_at_ = std::max(recovered_at_, fromAgoMs(status.recovered_ago_ms));
  const Instant failed_at = fromAgoMs(status.failed_ago_ms);
  member.impaired = now() < failed_at + kImpairedFor && !isOver(failed_at);
  const auto isPast = [this](Instant silence) { return silence < recovered_at_ + kRetryPause; };
  if (const Instant met_at = fromAgoMs(status.silent_ago_ms); !isPast(met_at)) {
    if (!silence_met_at_.contains(status.machine)) newest_witness_at_ = std::max(newest_witness_at_, met_at);
    Instant& latest = silence_met_at_.try_emplace(status.machine, met_at).first->second;
    latest = std::max(latest, met_at);
  }
  std::erase_if(silence_met_at_, [&](const auto& met) {
    return isPast(met.second) || now() - std::max(met.second, newest_witness_at_) > kWitnessFor;
  });
  // They may have yet to find this lead.
  const bool others_may_reach = othersMayReach(status.machine) || now() - began_ < kRollCall;
  if (const auto& last = status.last_outage; last && last->ago_ms * 1ms < kLongestHandover) {
    // It counts only with the next silent call.
    outages_.obey({.others_may_reach = true});
    outages_.note((last->length_ms + last->ago_ms) * 1ms);
  }
  outages_.obey({.others_may_reach = others_may_reach,
                 .patience_ms = patience_ms_,
                 .has_many_witnesses = silence_met_at_.size() >= kManyWitnesses});
  outages_.hear(status.outages);
  member.order.outages = outages_.summary();
  if (const auto ago_ms = outages_.silentAgoMs())
    member.order.last_outage = {static_cast<uint64_t>(outages_.present() / 1ms), *ago_ms};
  member.order.is_cut_off = isCutOff(status.machine);
  member.is_witness = silence_met_at_.contains(status.machine);
  member.order.is_to_try = !member.is_witness && member.order.outages.has_many_witnesses && outages_.isOngoing();
  member.order.has_tried = member.is_witness && othersMayReach(status.machine);
}

// A wait that has counted was one for a server that is down.
bool Membership::isCutOff(uint64_t machine) const {
  const auto met = silence_met_at_.find(machine);
  return met != silence_met_at_.end() && now() - std::max(met->second, newest_witness_at_) < kCutOffFor &&
         !isOver(met->second) && outages_.present() >= outages_.longest() + kRetryPause && othersMayReach(machine);
}

void Membership::hear(Member& member) {
  hearOfOutages(member);
  clock_.hear(member.status.time, member.status.is_true_time);
  if (member.status.hung) hang_heard_at_[member.status.machine] = now();
  const auto hang = hang_heard_at_.find(member.status.machine);
  // Where all machines have found a server silent, the calls would hang on any other too.
  const bool is_shared = member.is_witness && !member.order.outages.others_may_reach;
  member.on_hung_machine = hang != hang_heard_at_.end() && now() - hang->second < kHangMemory && !is_shared;
  if (!member.status.stalled) member.stalled_since.reset();
  if (member.status.stalled && !member.stalled_since) member.stalled_since = now();
  if (member.status.stop_all && !stop_all_) {
    stop_all_ = true;
    for (Member* other : members_) {
      other->order.stop = true;
      other->post();
    }
  }
  member.order.stop = stop_all_;
  heard_(&member);
}

std::vector<Member*> Membership::available() const {
  const bool any_healthy = std::ranges::any_of(members_, &Member::healthy);
  std::vector<Member*> able;
  std::ranges::copy_if(members_, std::back_inserter(able), [&](const Member* member) {
    return any_healthy ? member->healthy() : !member->status.stopping;
  });
  const auto backs_off = [](const Member* member) { return member->status.backing_off; };
  std::multiset<uint64_t> slow;
  for (const Member* member : able | std::views::filter(backs_off)) slow.insert(member->status.machine);
  const auto is_elsewhere = [&](const Member* member) { return !slow.contains(member->status.machine); };
  if (!hasSharedCause(slow, able.size(), std::ranges::any_of(able, is_elsewhere))) std::erase_if(able, backs_off);
  return able;
}

bool hasSharedCause(const std::multiset<uint64_t>& machines, size_t jobs, bool has_other_machine) {
  return 2 * machines.size() > jobs && (*machines.begin() != *machines.rbegin() || !has_other_machine);
}

bool Membership::isSlow(const std::string& job, uint64_t machine, Duration ledger, Duration store) const {
  std::optional<uint32_t> ledger_ms;
  uint32_t commit_ms = 0;
  std::vector<Member*> others = available();
  const auto is_here = [machine](const Member* member) { return member->status.machine == machine; };
  if (!std::ranges::all_of(others, is_here)) std::erase_if(others, is_here);
  for (const Member* member : others) {
    if (member->status.job == job || member->status.backing_off) continue;
    ledger_ms = std::max(ledger_ms.value_or(0), member->status.ledger_ms);
    commit_ms = std::max(commit_ms, member->status.commit_ms);
  }
  if (!ledger_ms) return false;
  const auto backs_off = [&](const Member* member) { return member->status.job == job && member->status.backing_off; };
  return ledger > kSlowLedger + kSlowLeadFactor * *ledger_ms * 1ms ||
         store > kSlowStore + kSlowLeadFactor * commit_ms * 1ms || std::ranges::any_of(members_, backs_off);
}

void Membership::announce(Notice notice) {
  // What background tasks count is not the run's before they are awaited.
  if (notice.of_background_tasks) notice.counters = announced_;
  if (!notice.counters.empty()) announced_ = notice.counters;
  notice.lead = lead_;
  notice.number = ++notices_;
  for (Member* member : members_) {
    if (!member->status.watches || member->order.notices.size() >= kMaxUnsentNotices) continue;
    member->order.notices.push_back(notice);
    member->post();
  }
}

void Membership::beginPoint() {
  for (Member* member : members_) member->before_next_point = member->status.sent_ns;
}

void Membership::endPoint() {
  for (Member* member : members_)
    member->order.released_ns = std::exchange(member->before_last_point, member->before_next_point);
}

void Membership::dismiss(const Run& run) {
  ended_ = run;
  for (Member* member : members_) member->post();
  left_.awaitFor(kLinkSilence, [this] { return members_.empty(); });
}

}  // namespace sheaf
