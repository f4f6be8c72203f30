#include "store/http/lateness.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/fiber.h"
#include "base/shared_numbers.h"

namespace sheaf {
namespace {

constexpr int kLateInMedians = 5;
constexpr Duration kLeastLateness = 250ms;
constexpr Duration kLeastLatenessOfNewKind = 1s;
constexpr Duration kLeastDelay = 1ms;
constexpr double kStepsToDouble = 8;
constexpr uint64_t kSmallBytes = 64 * kKiB;

// The budget counts in answers.
constexpr int64_t kPriceOfRepeat = 16;
constexpr uint64_t kBytesForOnePrice = 4 * kMiB;
constexpr int64_t kFirstBudget = 2 * kPriceOfRepeat;
constexpr int64_t kLargestBudget = 10 * kPriceOfRepeat;

// While most endpoints are late with several requests, the medians get so long to follow.
constexpr Duration kCommonDelay = 1500ms;

constexpr int64_t kLateInARow = 3;
constexpr Duration kFirstRest = 5s;
constexpr int64_t kMostDoublings = 4;
// For so long after it was late, an endpoint gets only requests that can go again, unless it answers one in time.
constexpr Duration kProbation = 1min;

// A number holds the last eight delays, as a byte each on a logarithmic scale. 0 stands for none.
void addDelay(std::atomic<int64_t>& delays, Duration delay) {
  const double steps = kStepsToDouble * std::log2(std::max(1.0, toSeconds(delay) / toSeconds(kLeastDelay)));
  const auto newest = static_cast<uint64_t>(std::min(1 + steps, 255.0));
  delays = static_cast<int64_t>(static_cast<uint64_t>(delays.load()) << 8 | newest);
}

// The lower one, or 0 without any.
Duration medianIn(const std::atomic<int64_t>& delays) {
  auto all = std::bit_cast<std::array<uint8_t, 8>>(delays.load());
  std::ranges::sort(all);
  const uint8_t median = all[(std::ranges::count(all, 0) + all.size() - 1) / 2];
  return median == 0 ? 0s : std::chrono::duration_cast<Duration>(kLeastDelay * std::exp2(median / kStepsToDouble));
}

Instant instantIn(const std::atomic<int64_t>& number) { return Instant(Duration(number.load())); }

}  // namespace

Lateness::Lateness(const std::vector<std::string>& endpoints)
    : name_(fmt::format("{}", fmt::join(endpoints, ","))),
      small_delays_(sharedNumber(name_ + " small")),
      spent_(sharedNumber(name_ + " spent")) {
  for (const std::string& url : endpoints) {
    endpoints_.push_back({sharedNumber(url + " late reads"), sharedNumber(url + " late writes"),
                          sharedNumber(url + " rests"), sharedNumber(url + " rests until"),
                          sharedNumber(url + " late at")});
  }
}

Lateness::Number& Lateness::delaysOf(const HttpRequest& request) const {
  // The small ones, and then one for each factor of four.
  const uint64_t size_class = (std::bit_width(request.weight / kSmallBytes) + 1) / 2;
  return sharedNumber(
      fmt::format("{} {} {} {} {}", name_, request.method, request.of_object, request.result, size_class));
}

Lateness::Limits Lateness::limitsOf(const HttpRequest& request) const {
  const Duration of_kind = medianIn(delaysOf(request));
  const Duration of_small = medianIn(small_delays_);
  if (of_kind == 0s && of_small == 0s) return {kLeastLateness, Duration::max()};
  // A kind that is seldom sent is slow to learn that the service has become slow.
  const Duration late =
      std::max(kLateInMedians * std::max(of_kind, of_small), of_kind == 0s ? kLeastLatenessOfNewKind : kLeastLateness);
  return {late, 2 * late};
}

void Lateness::noteLate(size_t endpoint, const HttpRequest& request) {
  const Endpoint& it = endpoints_[endpoint];
  it.late_at = now().time_since_epoch().count();
  if (++it.late(request) < kLateInARow || now() < instantIn(it.rests_until)) return;
  if (now() > instantIn(it.rests_until) + kProbation) it.rests = 0;
  it.rests_until = (now() + kFirstRest * (1 << std::min(it.rests++, kMostDoublings))).time_since_epoch().count();
}

void Lateness::noteAnswer(size_t endpoint, const HttpRequest& request, Duration delay, bool was_late) {
  addDelay(delaysOf(request), delay);
  if (request.weight < kSmallBytes) addDelay(small_delays_, delay);
  if (!was_late) endpoints_[endpoint].late(request) = 0;
  if (spent_ > kFirstBudget - kLargestBudget) --spent_;
}

bool Lateness::payForRepeat(const HttpRequest& request) {
  const auto is_often_late = [&](const Endpoint& it) {
    return it.late(request) > 1 && now() < instantIn(it.late_at) + kCommonDelay;
  };
  if (2 * std::ranges::count_if(endpoints_, is_often_late) > std::ssize(endpoints_)) return false;
  // A write that is left goes on taking its share of a link.
  const uint64_t prices = 1 + (request.onlyReads() ? 0 : request.weight / kBytesForOnePrice);
  const auto price = static_cast<int64_t>(prices) * kPriceOfRepeat;
  for (int64_t spent = spent_; spent + price <= kFirstBudget;) {
    if (spent_.compare_exchange_weak(spent, spent + price)) return true;
  }
  return false;
}

std::vector<bool> Lateness::resting(const HttpRequest& request) const {
  std::vector<bool> rests(endpoints_.size());
  const auto addUnlessMost = [&](const auto& is_late) {
    std::vector<bool> more = rests;
    for (size_t i = 0; i < more.size(); ++i) more[i] = rests[i] || is_late(endpoints_[i]);
    // Then the service is late, and the few others must not get all of its load.
    if (2 * std::count(more.begin(), more.end(), true) <= std::ssize(more)) rests = more;
  };
  addUnlessMost([](const Endpoint& it) { return now() < instantIn(it.rests_until); });
  if (request.when_late != WhenLate::kGoesAgain)
    addUnlessMost(
        [&](const Endpoint& it) { return it.late(request) > 0 && now() < instantIn(it.late_at) + kProbation; });
  return rests;
}

}  // namespace sheaf
