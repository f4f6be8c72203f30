#include "store/http/service.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/descriptors.h"
#include "base/host_names.h"
#include "base/retry.h"
#include "store/http/proxy.h"
#include "store/overloaded.h"
#include "store/write_blocked.h"

namespace sheaf {
namespace {

constexpr auto kMaxRequests = static_cast<size_t>(RequestWindow::kLargest);
constexpr size_t kMinIdleConnections = 8;
// A connection takes three descriptors, a job has up to four services, and its ledger, links and walkers need some too.
constexpr size_t kLimitPerConnection = 16;
constexpr size_t kDescriptorsOfOthers = 48;
constexpr size_t kNeededConnections = 3;
// A request returns to its fiber this often, to be watched and perhaps cancelled.
constexpr Duration kSlice = 50ms;

constexpr Duration kProbeAfterQuiet = 400ms;
constexpr Duration kDownAfterProbe = 800ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeLifetime = 10s;
// A request leaves an endpoint that is down after this much silence, if there is another to go to.
constexpr Duration kLeastSilence = 1200ms;
constexpr Duration kLastResortSilence = 8s;
constexpr int kProbeInUsualDelays = 2;
constexpr int kSilenceInUsualDelays = 4;
constexpr Duration kDelayHalfLife = 10s;
// A request that is quiet for this long follows one that was answered promptly. It doubles with each such move.
constexpr Duration kOvertakenSilence = 3s;
constexpr Duration kPromptSilence = 1500ms;
// An answer is late after this many times the least delay ever seen, within these bounds.
constexpr int kLateInLeastDelays = 4;
constexpr Duration kNeverLate = 2s;
constexpr Duration kAlwaysLate = 8s;
constexpr Duration kWarnAfter = 10s;
constexpr Duration kPingAfter = 3s;
constexpr Duration kFrozenAfterPing = 2s;
constexpr Duration kLatestPing = kWarnAfter - kFrozenAfterPing - 1s;
constexpr Duration kPingLasts = 1min;
constexpr Duration kBlocksRemembered = 10min;
constexpr Duration kGraceAfterWitness = 2s;
constexpr uint64_t kLargestWitnessBytes = 8 * kMiB;
constexpr Duration kForeignRemembered = 10min;

constexpr Duration kLongestLookUp = 30s;
constexpr Duration kLookUpsOfOthers = 500ms;  // once one endpoint's name is known

constexpr Duration kPatience = 5s;
constexpr Duration kPatienceWhileOthersAreServed = 60s;
constexpr unsigned kMaxDoublings = 4;
constexpr Duration kFirstBackoff = 25ms;
constexpr Duration kMaxBackoff = 1s;

}  // namespace

HttpService::HttpService(Options options)
    : options_(std::move(options)), turn_(randomNumber()), usual_delay_(kDelayHalfLife), lateness_(options_.endpoints) {
  for (const std::string& url : options_.endpoints) {
    endpoints_.push_back({.url = url, .route = options_.connection.direct ? "" : throughProxy(proxyFor(url))});
  }
}

// A name server that is down makes each look-up take seconds, which must not count against the endpoints.
void HttpService::awaitNames() {
  if (names_awaited_) return;
  for (Instant limit = now() + kLongestLookUp; now() < limit; sleepFor(1ms)) {
    bool pending = false;
    for (const Endpoint& endpoint : endpoints_) {
      const bool by_proxy = !endpoint.route.empty();  // which looks the name up itself
      const HostAddresses addresses = by_proxy ? HostAddresses() : addressesOf(hostAndPort(endpoint.url).first);
      pending |= addresses.pending;
      if (by_proxy || !addresses.numeric.empty()) limit = std::min(limit, now() + kLookUpsOfOthers);
    }
    if (!pending) break;
  }
  names_awaited_ = true;
}

HttpResponse HttpService::send(const HttpRequest& request, const IsOwnFailure& is_own) {
  awaitNames();
  window_.enter();
  const absl::Cleanup leave = [this] { window_.leave(); };
  const Instant began = now();
  Call call{request, is_own};
  if (request.endpoint && !endpoints_.at(*request.endpoint).down && !lateness_.resting(request)[*request.endpoint])
    call.better = &endpoints_[*request.endpoint];
  Duration backoff = kFirstBackoff;
  bool is_declined = false;
  for (size_t attempts = 0;;) {
    Endpoint& endpoint = call.better != nullptr ? *call.better : choose(request);
    call.better = nullptr;
    // Callers repeat what has failed, so while no endpoint is well, a first attempt is a repeat too.
    const bool is_extra = attempts > 0 || endpoint.down;
    HttpResponse response;
    if (!is_extra || call.repeat_paid || endpoint.unreachable || budget_.take()) {
      call.repeat_paid = false;
      ++attempts;
      if (attempt(endpoint, call, is_extra, response)) return response;
      if (request.once && response.begun && call.better != nullptr) throw KeySpent(response.failure);
      if (request.once) throwIfUndecided(endpoint, request, response);
      is_declined |= options_.is_declined && options_.is_declined(request, response);
      if (call.better != nullptr) continue;
      // What never reached a server costs none anything. A server that has answered is given a moment.
      call.repeat_paid |= response.unsent;
      if (response.status == 0 && attempts < endpoints_.size() && anyWell()) continue;
    }
    if (response.lasting || now() - std::max(began, served_) > kPatience ||
        now() - began > kPatienceWhileOthersAreServed) {
      const std::string message = fmt::format("cannot use {} at {}{}: {}{}", options_.name, endpoint.url,
                                              endpoint.route, endpoint.failure, blameFrozen());
      if (is_declined && !response.lasting) throw Overloaded(message);
      throw Error(response.lasting ? Fault::kFailed : Fault::kUnavailable, message);
    }
    sleepFor(backoff / 2 + Duration(randomNumber() % backoff.count()));
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
}

std::optional<HttpResponse> HttpService::sendElsewhere(const HttpRequest& request, size_t not_to) {
  window_.enter();
  const absl::Cleanup leave = [this] { window_.leave(); };
  const std::vector<bool> resting = lateness_.resting(request);
  for (const bool rests : {false, true}) {
    for (size_t step = 1; step < endpoints_.size(); ++step) {
      const size_t i = (not_to + step) % endpoints_.size();
      Call call{request};
      HttpResponse response;
      if (resting[i] == rests && !endpoints_[i].down && attempt(endpoints_[i], call, /*is_extra=*/false, response))
        return response;
    }
  }
  return std::nullopt;
}

HttpResponse HttpService::tryAt(size_t endpoint, const HttpRequest& request) {
  window_.enter();
  const absl::Cleanup leave = [this] { window_.leave(); };
  Call call{.request = request, .has_left_late = true};
  Duration quiet{};
  return exchange(endpoints_.at(endpoint), call, quiet);
}

void HttpService::askEach(const std::function<void(const Ask&)>& body) {
  if (endpoints_.size() == 1) return;
  awaitNames();
  parallelFor(endpoints_.size(), kMaxRequests, [&](size_t i) {
    Endpoint& endpoint = endpoints_[i];
    const Ask ask = [&](const HttpRequest& request) {
      if (isSpared(endpoint, request)) fail(Fault::kUnavailable, "{} is late", endpoint.url);
      window_.enter();
      const absl::Cleanup leave = [this] { window_.leave(); };
      Call call{request};
      HttpResponse response;
      if (attempt(endpoint, call, /*is_extra=*/false, response)) return response;
      // It is this endpoint's answer that is wanted.
      call.better = nullptr;
      if (call.has_left_late && attempt(endpoint, call, /*is_extra=*/true, response)) return response;
      fail(Fault::kUnavailable, "{} does not answer", endpoint.url);
    };
    if (endpoint.down) advanceProbe(endpoint);
    if (!endpoint.down) tolerate(Fault::kUnavailable, [&] { body(ask); });
  });
}

bool HttpService::isSpared(const Endpoint& endpoint, const HttpRequest& request) const {
  const std::vector<bool> resting = lateness_.resting(request);
  const auto is_asked = [&](const Endpoint& other) { return !other.down && !resting[indexOf(other)]; };
  return request.when_late == WhenLate::kGoesAgain && resting[indexOf(endpoint)] &&
         2 * std::ranges::count_if(endpoints_, is_asked) > std::ssize(endpoints_);
}

bool HttpService::attempt(Endpoint& endpoint, Call& call, bool is_extra, HttpResponse& response) {
  const Instant sent = now();
  Duration quiet{};
  response = exchange(endpoint, call, quiet);
  if (call.better != nullptr) return false;
  const std::optional<std::string> failure =
      response.status == 0 ? response.failure : options_.refusal(call.request, response);
  if (failure && !response.lasting && call.is_own && call.is_own(response)) return true;
  endpoint.down = failure.has_value();
  endpoint.unreachable = response.unsent;
  if (failure) {
    endpoint.failure = *failure;
    if (options_.is_foreign && options_.is_foreign(response)) endpoint.foreign_until = now() + kForeignRemembered;
    if (now() - sent >= kLeastSilence) call.stalls = std::min(call.stalls + 1, kMaxDoublings);
    // One endpoint's silence is no sign of an overload, if others answer.
    if (response.status >= 429 || (!response.unsent && !anyWell())) window_.narrow(sent);
    return false;
  }
  endpoint.heard = served_ = now();
  least_delay_ = std::min(least_delay_, quiet);
  if (quiet > std::clamp(kLateInLeastDelays * least_delay_, kNeverLate, kAlwaysLate)) {
    window_.narrow(sent);
  } else {
    window_.widen();
  }
  if (quiet < kPromptSilence) budget_.reward(is_extra);
  return true;
}

// The least busy of those that are well, taking turns among equals.
HttpService::Endpoint& HttpService::choose(const HttpRequest& request, const Endpoint* avoided) {
  const std::vector<bool> resting = lateness_.resting(request);
  const auto rank = [&](const Endpoint& endpoint) {
    return std::tuple(endpoint.foreign(), endpoint.down, resting[indexOf(endpoint)], &endpoint == avoided,
                      endpoint.busy);
  };
  Endpoint* best = nullptr;
  ++turn_;
  for (size_t i = 0; i < endpoints_.size(); ++i) {
    Endpoint& endpoint = endpoints_[(turn_ + i) % endpoints_.size()];
    if (endpoint.down && endpoints_.size() > 1) advanceProbe(endpoint);
    if (best == nullptr || rank(endpoint) < rank(*best)) best = &endpoint;
  }
  return *best;
}

size_t HttpService::mostConnections() {
  const size_t spare = std::max(descriptorLimit(), kDescriptorsOfOthers) - kDescriptorsOfOthers;
  return std::max(spare / kLimitPerConnection, kNeededConnections);
}

size_t HttpService::countConnections() const {
  size_t count = 0;
  for (const Endpoint& endpoint : endpoints_) count += endpoint.busy + endpoint.idle.size();
  return count;
}

HttpResponse HttpService::exchange(Endpoint& endpoint, Call& call, Duration& longest_quiet) {
  const HttpRequest& request = call.request;
  const Budget::Lease turn = exchanges_.take();
  if (endpoint.idle.empty()) endpoint.idle.push_back(std::make_unique<HttpConnection>(options_.connection));
  std::unique_ptr<HttpConnection> connection = std::move(endpoint.idle.back());
  endpoint.idle.pop_back();
  ++endpoint.busy;
  const absl::Cleanup uncount = [&endpoint] { --endpoint.busy; };

  connection->start(endpoint.url, request);
  const Instant sent = now();
  uint64_t moved = 0;
  const Lateness::Limits limits = lateness_.limitsOf(request);
  bool is_late = false;
  Instant moved_at = sent;
  // When the connection was last looked at. A busy process may hear of that much later.
  Instant looked;
  while (true) {
    bool ended = false;
    offload([&] {
      ended = connection->pump(kSlice);
      looked = now();
    });
    if (ended) break;
    if (connection->bytesMoved() != moved) moved_at = now();
    moved = connection->bytesMoved();
    if (moved > call.furthest) call.advanced = now();
    call.furthest = std::max(call.furthest, moved);
    if (now() - call.advanced >= std::clamp(limits.late, kPingAfter, kLatestPing)) advancePings();
    if (now() - call.advanced >= kWarnAfter && options_.warn) {
      options_.warn(fmt::format("{} has left a request unanswered for over {} s; still waiting{}", options_.name,
                                kWarnAfter / 1s, blameFrozen()));
    }
    longest_quiet = std::max(longest_quiet, now() - moved_at);
    if (now() - moved_at >= std::max({kProbeAfterQuiet, kProbeInUsualDelays * usual_delay_.value(), limits.late}))
      probeAround(endpoint);
    if (looked - moved_at >= limits.late && !std::exchange(is_late, true))
      lateness_.noteLate(indexOf(endpoint), request);
    throwIfBlocked(endpoint, call);
    if ((looked - moved_at >= limits.left && leavesLate(endpoint, call)) || shouldLeave(endpoint, call, moved_at)) {
      return {.failure = fmt::format("no answer for {:.1f} s", toSeconds(now() - moved_at)),
              .begun = connection->hasBegun(),
              .silent = true};
    }
  }
  HttpResponse response = connection->takeResponse();
  response.endpoint = indexOf(endpoint);
  // One that has failed would only hold on to descriptors, which may be what it lacked.
  if (response.status == 0) return response;
  if (response.status < 500) {
    usual_delay_.note(std::min(longest_quiet, kLastResortSilence));
    lateness_.noteAnswer(response.endpoint, request, std::max(longest_quiet, looked - moved_at), is_late);
  }
  if (response.status < 300 && request.weight > 0 && longest_quiet < kPromptSilence) {
    prompts_[{request.method, std::bit_width(request.weight)}] = {&endpoint, sent, longest_quiet};
  }
  if (endpoint.idle.size() < std::max(kMinIdleConnections, kMaxRequests / endpoints_.size()) &&
      countConnections() <= most_connections_) {
    endpoint.idle.push_back(std::move(connection));
  }
  return response;
}

void HttpService::throwIfUndecided(const Endpoint& endpoint, const HttpRequest& request,
                                   const HttpResponse& response) const {
  if (!response.begun || (options_.is_declined && options_.is_declined(request, response))) return;
  if (request.follows_refusals && options_.is_own_refusal && options_.is_own_refusal(response)) return;
  const std::string message = fmt::format("{} at {}{} has left a write undecided: {}", options_.name, endpoint.url,
                                          endpoint.route, response.status == 0 ? response.failure : endpoint.failure);
  if (request.follows_refusals) throw KeySpent(message);
  throw WriteBlocked(message);
}

void HttpService::throwIfBlocked(const Endpoint& endpoint, Call& call) {
  if (!options_.block_limit || call.request.onlyReads() || endpoint.down) return;
  if (now() - blocked_ > kBlocksRemembered) blocks_ = 0;
  // Writes that stood still together are one event.
  const bool known = blocks_ > 0 && call.advanced < blocked_;
  const Duration still = now() - call.advanced;
  if (still < *options_.block_limit * (1 << std::min(blocks_ - (known ? 1 : 0), kMaxDoublings))) return;
  const uint64_t bytes = std::clamp(call.request.weight, uint64_t{1}, kLargestWitnessBytes);
  if (witnessed_.sent < call.advanced + still / 2 || witnessed_.bytes < bytes / 2) {
    if (now() < next_witness_) return;
    next_witness_ = now() + still;
    call.witnesses.spawn(
        [this, &other = choose(call.request, &endpoint), bytes, still] { sendWitness(other, bytes, still / 2); });
    return;
  }
  // The service may just have recovered.
  if (now() - witnessed_.answered < kGraceAfterWitness) return;
  if (!known) {
    ++blocks_;
    blocked_ = now();
  }
  throw WriteBlocked(
      fmt::format("{} has left a write unanswered for {} s{}", options_.name, still / 1s, blameFrozen()));
}

// It takes no place in the window, which may be full of the writes in question.
void HttpService::sendWitness(Endpoint& endpoint, uint64_t bytes, Duration limit) {
  const Instant sent = now();
  const Ask ask = [&](const HttpRequest& request) {
    Call call{request};
    HttpResponse response;
    if (attempt(endpoint, call, /*is_extra=*/true, response)) return response;
    fail(Fault::kUnavailable, "{} does not answer", endpoint.url);
  };
  try {
    if (!within(limit, [&] { options_.write_witness(bytes, ask); })) return;
    witnessed_ = {sent, now(), bytes};
    next_witness_ = now();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it proves nothing
  }
}

bool HttpService::leavesLate(Endpoint& endpoint, Call& call) {
  if (call.request.when_late == WhenLate::kWaits || call.has_left_late || !lateness_.payForRepeat(call.request))
    return false;
  call.has_left_late = call.repeat_paid = true;
  call.better = &choose(call.request, &endpoint);
  return true;
}

// A request to `endpoint` is unusually quiet.
void HttpService::probeAround(Endpoint& endpoint) {
  const Duration interval = std::max(kProbeAfterQuiet, usual_delay_.value());
  for (Endpoint& other : endpoints_) {
    if (other.down || other.probe || (&other == &endpoint && now() - other.heard >= interval)) advanceProbe(other);
  }
}

// Pays for the next attempt if so.
bool HttpService::shouldLeave(Endpoint& endpoint, Call& call, Instant quiet_since) {
  const Duration quiet = now() - quiet_since;
  const bool may_move = (!call.request.once || call.request.when_late == WhenLate::kSpendsKey) &&
                        call.moves < kMaxDoublings && quiet >= kOvertakenSilence * (1 << call.moves);
  Endpoint* better = may_move ? overtaker(call.request, quiet_since) : nullptr;
  const int doubling = 1 << call.stalls;
  const Duration tolerated = kSilenceInUsualDelays * usual_delay_.value();
  const Duration silence = std::max(tolerated, anyWell() ? kLeastSilence * doubling : kLastResortSilence);
  // One that goes only once has no next attempt that would wait longer. The limit on blocks grows in its place.
  const bool stalled = (!call.request.once && quiet >= std::max(tolerated, options_.stall_limit * doubling)) ||
                       (endpoint.down && std::min(quiet, now() - endpoint.heard) >= silence);
  if ((better == nullptr && !stalled) || !budget_.take()) return false;
  call.repeat_paid = true;
  call.better = better;
  call.moves += better != nullptr ? 1 : 0;
  return true;
}

// Where a request of at least about that weight went after this one fell quiet, and waited far less. In an
// overload there is none.
HttpService::Endpoint* HttpService::overtaker(const HttpRequest& request, Instant quiet_since) const {
  if (request.weight == 0) return nullptr;
  for (auto next = prompts_.lower_bound({request.method, std::bit_width(request.weight / 2)});
       next != prompts_.end() && next->first.first == request.method; ++next) {
    const Prompt& prompt = next->second;
    if (prompt.sent > quiet_since && !prompt.endpoint->down &&
        kSilenceInUsualDelays * prompt.quiet < now() - quiet_since) {
      return prompt.endpoint;
    }
  }
  return nullptr;
}

void HttpService::advanceProbe(Endpoint& endpoint) {
  if (endpoint.foreign()) return;
  if (endpoint.probed < endpoint.heard || now() - endpoint.probed > kProbeLifetime) endpoint.probe.reset();
  if (!endpoint.probe) {
    if (endpoint.down && now() - endpoint.probed < kProbeInterval) return;
    // A repeat that waits comes first: it tells as much, and may get its work done.
    if (!endpoint.unreachable && !budget_.take(/*reserve=*/1)) return;
    endpoint.probe = std::make_unique<HttpConnection>(options_.connection);
    endpoint.probe->start(endpoint.url, options_.probe);
    endpoint.probed = now();
  }
  if (!endpoint.probe->pump(Duration::zero())) {
    const Duration patience =
        std::clamp(kProbeInUsualDelays * usual_delay_.value(), kDownAfterProbe, kProbeLifetime / 2);
    if (now() - endpoint.probed >= patience && !std::exchange(endpoint.down, true)) endpoint.failure = "no answer";
    return;
  }
  const HttpResponse response = endpoint.probe->takeResponse();
  endpoint.probe.reset();
  endpoint.down = response.status == 0 || response.status >= 500;
  endpoint.unreachable = response.unsent;
  if (endpoint.down)
    endpoint.failure = response.status == 0 ? response.failure : fmt::format("HTTP status {}", response.status);
  if (!endpoint.down) endpoint.heard = now();
}

void HttpService::advancePings() {
  if (options_.ping.empty() || endpoints_.size() == 1) return;
  for (Endpoint& endpoint : endpoints_) {
    if (!endpoint.pinged || now() - *endpoint.pinged > kPingLasts) {
      endpoint.ping = std::make_unique<HttpConnection>(options_.connection);
      endpoint.ping->start(endpoint.url, {.method = "GET", .target = options_.ping, .keys = options_.probe.keys});
      endpoint.pinged = now();
    }
    if (endpoint.ping && endpoint.ping->pump(Duration::zero())) endpoint.ping.reset();
  }
}

std::string HttpService::blameFrozen() const {
  std::vector<std::string_view> frozen;
  for (const Endpoint& endpoint : endpoints_) {
    const Instant asked = endpoint.pinged.value_or(now());
    const bool is_due = now() - asked >= kFrozenAfterPing && now() - asked <= kPingLasts;
    if (endpoint.ping && is_due && endpoint.heard < asked) frozen.push_back(endpoint.url);
  }
  if (frozen.empty() || frozen.size() == endpoints_.size()) return "";
  return fmt::format(". Nothing at all comes from {}: a member that is frozen holds up the others until it is killed",
                     fmt::join(frozen, " and "));
}

bool HttpService::anyWell() const {
  return std::ranges::any_of(endpoints_, [](const Endpoint& endpoint) { return !endpoint.down; });
}

}  // namespace sheaf
