#include "engine/governor.h"

#include <algorithm>
#include <ranges>

namespace sheaf {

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
  member.errand_account.wanted = member.status.errand_credit.wanted;
  credit_.takeBack(member.status.errand_credit.returned);
  for (const std::vector<Delays>* delays : {&member.status.delays, &member.status.errand_delays}) {
    windows_.resize(std::max(windows_.size(), delays->size()));
    for (Meter meter = 0; meter < delays->size(); ++meter) windows_[meter].hear((*delays)[meter]);
  }
  splits_.resize(windows_.size());
  for (Meter meter = 0; meter < member.status.delays.size(); ++meter)
    splits_[meter].hearOfStage(member.status.delays[meter]);
  heard_.notifyAll();
}

bool Governor::isCongested(Meter meter, Lane lane) const {
  return windows_[meter].congested() && (lane == Lane::kErrands || !splits_[meter].sparesStage());
}

bool Governor::holdsBack(Lane lane) const {
  const auto meters = std::views::iota(Meter{0}, windows_.size());
  return credit_.scarce(lane) || std::ranges::any_of(meters, [&](Meter meter) { return isCongested(meter, lane); });
}

bool Governor::isSaturated(Lane lane) const {
  const auto servers = std::views::iota(Meter{0}, windows_.size()) | std::views::drop(meterOfServer(0));
  return credit_.exhausted(lane) ||
         (!servers.empty() && std::ranges::all_of(servers, [&](Meter meter) { return isCongested(meter, lane); }));
}

void Governor::dealCredit() {
  std::vector<Account*> accounts;
  std::vector<Account*> errands;
  for (Member* member : jobs_.members()) {
    accounts.push_back(&member->account);
    errands.push_back(&member->errand_account);
  }
  credit_.deal(*limits_, accounts, errands);
  for (Member* member : jobs_.members()) {
    const bool is_paid = !member->account.granted.empty() || !member->errand_account.granted.empty();
    if (member->order.limits.value_or(Limits{}) != *limits_ || is_paid) member->post();
    member->order.limits = limits_;
  }
}

void Governor::shareWindows() {
  const auto countWalkers = [this](std::vector<Delays> JobStatus::* lane) {
    std::vector<size_t> walkers(windows_.size());
    for (const Member* member : jobs_.members()) {
      const std::vector<Delays>& delays = member->status.*lane;
      for (Meter meter = 0; meter < delays.size(); ++meter) walkers[meter] += delays[meter].walkers;
    }
    return walkers;
  };
  const std::vector<size_t> walkers = countWalkers(&JobStatus::delays);
  const std::vector<size_t> errand_walkers = countWalkers(&JobStatus::errand_delays);
  const uint64_t cap = limits_ && credit_.scarce(Lane::kErrands) ? limits_->operations_per_second : 0;
  std::vector<WindowShare> shares;
  std::vector<WindowShare> errand_shares;
  for (Meter meter = 0; meter < windows_.size(); ++meter) {
    WindowControl& window = windows_[meter];
    window.tick(!limits_ || limits_->greedy, meter == kByteMeter ? 0 : cap);
    splits_[meter].tick(window.share(1), walkers[meter], errand_walkers[meter] > 0);
    shares.push_back(splits_[meter].ofStage(window.share(walkers[meter])));
    errand_shares.push_back(splits_[meter].ofErrands(window.share(errand_walkers[meter])));
  }
  for (Member* member : jobs_.members()) {
    const auto tell = [member](const auto& delays, const auto& due, auto& told, auto& order) {
      if (told == due || std::ranges::none_of(delays, &Delays::walkers)) return;
      order = told = due;
      member->post();
    };
    tell(member->status.delays, shares, member->windows, member->order.windows);
    tell(member->status.errand_delays, errand_shares, member->errand_windows, member->order.errand_windows);
  }
}

}  // namespace sheaf
