#include "engine/governor.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace sheaf {
namespace {

// A lane's walkers that use one window.
struct Users {
  size_t walkers = 0;
  size_t held_back = 0;
  double weights = 0;

  double meanWeight() const { return walkers == 0 ? 1 : weights / static_cast<double>(walkers); }
};

// By meter, as `nearest` is.
std::vector<Users> usersOf(const Membership& jobs, std::vector<Delays> JobStatus::* lane,
                           const std::vector<double>& nearest) {
  std::vector<Users> users(nearest.size());
  for (const Member* member : jobs.members()) {
    const std::vector<Delays>& delays = member->status.*lane;
    for (Meter meter = 0; meter < std::min(delays.size(), member->distances.size()); ++meter) {
      users[meter].walkers += delays[meter].walkers;
      users[meter].held_back += delays[meter].held_back;
      users[meter].weights += delays[meter].walkers * member->distances[meter].weight(nearest[meter]);
    }
  }
  return users;
}

}  // namespace

void Governor::run() {
  race({[this] {
          while (true) {
            heard_.await([this] { return limits_ && limits_->capped(); });
            heard_.waitFor(kCreditTick);
            dealCredit();
            sleepFor(kPausePerMember * jobs_.members().size());
          }
        },
        [this] {
          heard_.await([this] { return !windows_.empty(); });
          while (true) {
            sleepFor(windowTick(jobs_.members().size()));
            shareWindows();
          }
        }});
}

void Governor::limit(const Limits& limits) {
  limits_ = limits;
  heard_.notifyAll();
  dealCredit();
}

void Governor::hear(Member& member) {
  if (!member.order.limits) member.order.limits = limits_;
  member.order.jobs = jobs_.members().size();
  member.account.wanted = member.status.credit.wanted;
  credit_.takeBack(member.status.credit.returned);
  member.background_account.wanted = member.status.background_credit.wanted;
  credit_.takeBack(member.status.background_credit.returned);
  for (const std::vector<Delays>* delays : {&member.status.delays, &member.status.background_delays}) {
    windows_.resize(std::max(windows_.size(), delays->size()));
    splits_.resize(windows_.size());
    nearest_.resize(windows_.size(), Distance::nearest({}));
    member.distances.resize(windows_.size());
    for (Meter meter = 0; meter < delays->size(); ++meter) {
      member.distances[meter].hear((*delays)[meter]);
      const double weight = member.distances[meter].weight(nearest_[meter]);
      windows_[meter].hear((*delays)[meter], weight);
      if (delays == &member.status.delays) splits_[meter].hearOfStage((*delays)[meter], weight);
    }
  }
  heard_.notifyAll();
}

bool Governor::isCongested(Meter meter, Lane lane) const {
  return windows_[meter].congested() && (lane == Lane::kBackgroundTasks || !splits_[meter].sparesStage());
}

bool Governor::holdsBack(Lane lane) const {
  const auto meters = std::views::iota(Meter{0}, windows_.size());
  return credit_.scarce(lane) || std::ranges::any_of(meters, [&](Meter meter) { return isCongested(meter, lane); });
}

bool Governor::isSaturated(Lane lane) const {
  auto servers = std::views::iota(Meter{0}, windows_.size()) | std::views::filter([this](Meter meter) {
                   return meter != kByteMeter && windows_[meter].isOfMetadata();
                 });
  return credit_.exhausted(lane) ||
         (!servers.empty() && std::ranges::all_of(servers, [&](Meter meter) { return isCongested(meter, lane); }));
}

void Governor::dealCredit() {
  std::vector<Account*> accounts;
  std::vector<Account*> background_tasks;
  for (Member* member : jobs_.members()) {
    accounts.push_back(&member->account);
    background_tasks.push_back(&member->background_account);
  }
  credit_.deal(*limits_, accounts, background_tasks);
  for (Member* member : jobs_.members()) {
    const bool is_paid = !member->account.granted.empty() || !member->background_account.granted.empty();
    if (member->order.limits.value_or(Limits{}) != *limits_ || is_paid) member->post();
    member->order.limits = limits_;
  }
}

void Governor::findNearest() {
  for (Meter meter = 0; meter < nearest_.size(); ++meter) {
    const auto uses = [meter](const std::vector<Delays>& lane) {
      return meter < lane.size() && lane[meter].walkers > 0;
    };
    std::vector<Distance> users;
    for (const Member* member : jobs_.members()) {
      if (meter < member->distances.size() && (uses(member->status.delays) || uses(member->status.background_delays)))
        users.push_back(member->distances[meter]);
    }
    nearest_[meter] = Distance::nearest(users);
  }
}

void Governor::shareWindows() {
  findNearest();
  const std::vector<Users> stage = usersOf(jobs_, &JobStatus::delays, nearest_);
  const std::vector<Users> background_tasks = usersOf(jobs_, &JobStatus::background_delays, nearest_);
  size_t all = 0;
  for (const Member* member : jobs_.members()) all += member->status.walkers;
  const Limits limits = limits_.value_or(Limits{});
  const Duration time = between({}, jobs_.time());
  const WindowControl::Bases typical = WindowControl::typicalBases(windows_);
  std::vector<WindowShare> shares;
  std::vector<WindowShare> background_shares;
  for (Meter meter = 0; meter < windows_.size(); ++meter) {
    WindowControl& window = windows_[meter];
    if (limits.greed == Greed::kUsual && window.congested()) hastiest_ = std::max(hastiest_, haste_);
    window.tick(
        {.pace = paceOf(limits, haste_),
         .time = time,
         .lag = 2 * (windowTick(jobs_.members().size()) + kWindowTick),
         .most_rate = meter != kByteMeter && credit_.scarce(Lane::kBackgroundTasks) ? limits.operations_per_second : 0,
         .walkers = stage[meter].walkers + background_tasks[meter].walkers,
         .held_back = stage[meter].held_back + background_tasks[meter].held_back,
         .typical = typical});
    splits_[meter].tick(window.share(1, 1), time, stage[meter].walkers, background_tasks[meter].walkers > 0);
    const auto share_of = [&](const Users& users) { return window.share(users.walkers, all, users.meanWeight()); };
    shares.push_back(splits_[meter].ofStage(share_of(stage[meter])));
    background_shares.push_back(splits_[meter].ofBackgroundTasks(share_of(background_tasks[meter])));
  }
  // One walker of each machine reads its counters.
  std::set<uint64_t> machines;
  for (Member* member : jobs_.members()) {
    const auto tell = [&](const std::vector<Delays>& delays, std::vector<WindowShare>& due, auto& told, auto& order) {
      const bool is_user = std::ranges::any_of(delays, &Delays::walkers);
      due.front().reads_counters = is_user && machines.insert(member->status.machine).second;
      for (Meter meter = 0; meter < due.size(); ++meter)
        due[meter].rank += std::exchange(due[meter].ranks, meter < delays.size() ? delays[meter].walkers : 0);
      if (told == due) return;
      order = told = due;
      if (is_user) member->post();
    };
    tell(member->status.delays, shares, member->windows, member->order.windows);
    tell(member->status.background_delays, background_shares, member->background_windows,
         member->order.background_windows);
  }
}

}  // namespace sheaf
