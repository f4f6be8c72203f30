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
  const std::vector<Delays>& delays = member.status.delays;
  windows_.resize(std::max(windows_.size(), delays.size()));
  for (Meter meter = 0; meter < delays.size(); ++meter) windows_[meter].hear(delays[meter]);
  heard_.notifyAll();
}

bool Governor::holdsBack() const {
  return credit_.scarce() || std::ranges::any_of(windows_, &WindowControl::congested);
}

bool Governor::isSaturated() const {
  const auto servers = windows_ | std::views::drop(meterOfServer(0));
  return credit_.exhausted() || (!servers.empty() && std::ranges::all_of(servers, &WindowControl::congested));
}

void Governor::dealCredit() {
  std::vector<Account*> accounts;
  for (Member* member : jobs_.members()) accounts.push_back(&member->account);
  credit_.deal(*limits_, accounts);
  for (Member* member : jobs_.members()) {
    if (member->order.limits.value_or(Limits{}) != *limits_ || !member->account.granted.empty()) member->post();
    member->order.limits = limits_;
  }
}

void Governor::shareWindows() {
  std::vector<size_t> walkers(windows_.size());
  std::vector<Member*> users;
  for (Member* member : jobs_.members()) {
    const std::vector<Delays>& delays = member->status.delays;
    for (Meter meter = 0; meter < delays.size(); ++meter) walkers[meter] += delays[meter].walkers;
    if (std::ranges::any_of(delays, &Delays::walkers)) users.push_back(member);
  }
  const uint64_t cap = limits_ && credit_.scarce() ? limits_->operations_per_second : 0;
  std::vector<WindowShare> shares;
  for (Meter meter = 0; meter < windows_.size(); ++meter) {
    windows_[meter].tick(!limits_ || limits_->greedy, meter == kByteMeter ? 0 : cap);
    shares.push_back(windows_[meter].share(walkers[meter]));
  }
  for (Member* member : users) {
    if (member->windows == shares) continue;
    member->order.windows = member->windows = shares;
    member->post();
  }
}

}  // namespace sheaf
