#include "engine/allowance.h"

#include <algorithm>
#include <cmath>

#include "engine/run_clock.h"

namespace sheaf {
namespace {

// How much idle time may be made up for. It hides late timers and messages.
constexpr double kSavedSeconds = 0.3;
// Far above any real rate, and far below an overflow.
constexpr double kMostSaved = 1e15;
constexpr Duration kScarcityMemory = 1s;
constexpr Duration kClockPeriod = 2s;
constexpr uint64_t kLots = 1024;

void payRound(Meter meter, uint64_t& pool, const std::vector<Account*>& accounts) {
  for (Account* account : accounts) {
    if (meter >= account->wanted.size()) continue;
    account->outstanding.resize(account->wanted.size());
    const uint64_t paid = std::min({pool, account->wanted[meter], account->outstanding[meter]});
    account->wanted[meter] -= paid;
    account->outstanding[meter] = std::min(account->outstanding[meter] - paid, account->wanted[meter]);
    pool -= paid;
    if (paid == 0) continue;
    account->granted.resize(std::max(account->granted.size(), meter + 1));
    account->granted[meter] += paid;
  }
}

}  // namespace

void dealCredit(Credit& pool, const std::vector<Account*>& accounts) {
  for (Meter meter = 0; meter < pool.size(); ++meter) {
    payRound(meter, pool[meter], accounts);
    if (pool[meter] == 0) continue;
    for (Account* account : accounts) {
      if (meter < account->wanted.size()) account->outstanding[meter] = account->wanted[meter];
    }
    payRound(meter, pool[meter], accounts);
  }
}

void CreditRelay::hear(Walker& walker, CreditRequest request) {
  walker.account.wanted = std::move(request.wanted);
  addCredit(unspent_, request.returned);
  asked_ = true;
  asked_signal_.notifyAll();
}

CreditRequest CreditRelay::takeRequest() {
  asked_ = false;
  grant({});
  CreditRequest request{.returned = std::exchange(unspent_, {})};
  for (const Walker* walker : walkers_) addCredit(request.wanted, walker->account.wanted);
  return request;
}

void CreditRelay::limit(const Limits& limits) {
  if (limits_ == limits) return;
  limits_ = limits;
  for (const Walker* walker : walkers_) walker->notify();
}

void CreditRelay::grant(const Credit& credit) {
  addCredit(unspent_, credit);
  if (unspent_.empty()) return;
  std::vector<Account*> accounts;
  accounts.reserve(walkers_.size());
  for (Walker* walker : walkers_) accounts.push_back(&walker->account);
  dealCredit(unspent_, accounts);
  for (const Walker* walker : walkers_) {
    if (!walker->account.granted.empty()) walker->notify();
  }
}

void CreditRelay::hear(Walker& walker, std::vector<Delays> delays) {
  if (!std::ranges::equal(walker.delays, delays, {}, &Delays::walkers, &Delays::walkers)) walker.notify();
  delays_.hear(walker.delays, std::move(delays));
  asked_signal_.notifyAll();
}

std::vector<WindowShare> CreditRelay::windowsOf(const Walker& walker) const {
  const auto before = std::ranges::subrange(walkers_.begin(), std::ranges::find(walkers_, &walker));
  const auto isAtWork = [](const Walker* each) { return std::ranges::any_of(each->delays, &Delays::walkers); };
  const bool is_first = isAtWork(&walker) && std::ranges::none_of(before, isAtWork);
  std::vector<WindowShare> shares = windows_;
  for (Meter meter = 0; meter < shares.size(); ++meter) {
    WindowShare& share = shares[meter];
    share.clock_us = std::ranges::max(clock_offsets_) / 1us;
    share.reads_counters &= is_first;
    const auto uses = [&](const Walker* each) {
      return meter < each->delays.size() && each->delays[meter].walkers > 0;
    };
    const auto place = static_cast<uint64_t>(std::ranges::count_if(before, uses));
    share.rank += place;
    if (uses(&walker) && place < share.ranks) continue;
    // The window was shared out without this walker, and a thousand others may be starting too.
    share.requests = share.newcomers;
    share.piece = 1;
    share.rank = walker.lot % kLots;
    share.walkers = kLots;
  }
  return shares;
}

void CreditRelay::shareWindows(std::vector<WindowShare> windows, Time time) {
  const Duration offset = between({}, time) - now().time_since_epoch();
  if (now() >= period_ends_) {
    clock_offsets_ = {clock_offsets_.back(), offset};
    period_ends_ = now() + kClockPeriod;
  }
  clock_offsets_.back() = std::max(clock_offsets_.back(), offset);
  if (windows.empty() || windows == windows_) return;
  windows_ = std::move(windows);
  for (const Walker* walker : walkers_) {
    if (!walker->delays.empty()) walker->notify();
  }
}

void CreditRelay::forget(Walker& walker) {
  walker.account = {};
  delays_.hear(walker.delays, {});
}

void CreditIssuer::deal(const Limits& limits, const std::vector<Account*>& accounts,
                        const std::vector<Account*>& background_tasks) {
  const Instant instant = now();
  const double seconds = toSeconds(instant - std::exchange(earned_until_, instant));
  for (const Account* account : accounts) pool_.resize(std::max(pool_.size(), account->wanted.size()));
  for (const Account* account : background_tasks) pool_.resize(std::max(pool_.size(), account->wanted.size()));
  fractions_.resize(pool_.size());
  for (Meter meter = 0; meter < pool_.size(); ++meter) {
    const auto rate = static_cast<double>(meter == kByteMeter ? limits.bytes_per_second : limits.operations_per_second);
    double whole = 0;
    fractions_[meter] = std::modf(fractions_[meter] + rate * seconds, &whole);
    const double most = std::min(std::ceil(rate * kSavedSeconds), kMostSaved);
    pool_[meter] = static_cast<uint64_t>(std::min(static_cast<double>(pool_[meter]) + whole, most));
  }
  Credit wanted(pool_.size());
  for (const auto& [lane, shortage] : {std::pair(&accounts, &stage_), std::pair(&background_tasks, &both_)}) {
    dealCredit(pool_, *lane);
    for (const Account* account : *lane) addCredit(wanted, account->wanted);
    shortage->note(wanted);
  }
}

void CreditIssuer::Shortage::note(const Credit& wanted) {
  if (std::ranges::none_of(wanted, std::identity())) return;
  scarce_until = now() + kScarcityMemory;
  if (wanted[kByteMeter] > 0 || std::all_of(wanted.begin() + meterOfServer(0), wanted.end(), std::identity()))
    exhausted_until = scarce_until;
}

}  // namespace sheaf
