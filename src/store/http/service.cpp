#include "store/http/service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "base/retry.h"

namespace sheaf {
namespace {

// Each takes a thread of the pool that also serves files.
constexpr size_t kMaxRequests = 32;
constexpr size_t kMinIdleConnections = 8;
// A request returns to its fiber this often, to be watched and perhaps cancelled.
constexpr Duration kSlice = 50ms;

constexpr Duration kProbeAfterQuiet = 400ms;
constexpr Duration kDownAfterProbe = 800ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeLifetime = 10s;
// A request leaves an endpoint that is down after this much silence, if there is another to go to.
constexpr Duration kLeastSilence = 1200ms;
constexpr Duration kLastResortSilence = 8s;
constexpr int kSilenceInUsualDelays = 4;
constexpr Duration kDelayHalfLife = 10s;
// A request that is quiet for this long follows one that was answered promptly. It doubles with each such move.
constexpr Duration kOvertakenSilence = 3s;
constexpr Duration kPromptSilence = 1500ms;
constexpr Duration kWarnAfter = 10s;

constexpr Duration kPatience = 5s;
constexpr Duration kPatienceWhileOthersAreServed = 60s;
constexpr unsigned kMaxDoublings = 4;
constexpr Duration kFirstBackoff = 25ms;
constexpr Duration kMaxBackoff = 1s;

}  // namespace

HttpService::HttpService(Options options)
    : options_(std::move(options)), turn_(randomNumber()), usual_delay_(kDelayHalfLife), requests_(kMaxRequests) {
  for (const std::string& url : options_.endpoints) endpoints_.push_back({.url = url});
}

HttpResponse HttpService::send(const HttpRequest& request) {
  const Budget::Lease lease = requests_.take();
  const Instant began = now();
  Call call{request};
  Duration backoff = kFirstBackoff;
  for (size_t attempts = 1;; ++attempts) {
    Endpoint& endpoint = call.better != nullptr ? *std::exchange(call.better, nullptr) : choose();
    const Instant sent = now();
    HttpResponse response = attempt(endpoint, call);
    if (call.better != nullptr) continue;
    const std::optional<std::string> failure =
        response.status == 0 ? response.failure : options_.refusal(request, response);
    endpoint.down = failure.has_value();
    if (!failure) {
      endpoint.heard = served_ = now();
      return response;
    }
    if (now() - sent >= kLeastSilence) call.stalls = std::min(call.stalls + 1, kMaxDoublings);
    if (attempts < endpoints_.size() && anyWell()) continue;
    if (response.lasting || now() - std::max(began, served_) > kPatience ||
        now() - began > kPatienceWhileOthersAreServed) {
      fail(response.lasting ? Fault::kFailed : Fault::kUnavailable, "cannot use {} at {}: {}", options_.name,
           endpoint.url, *failure);
    }
    sleepFor(backoff / 2 + Duration(randomNumber() % backoff.count()));
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
}

void HttpService::askEach(const std::function<void(const Ask&)>& body) {
  if (endpoints_.size() == 1) return;
  parallelFor(endpoints_.size(), kMaxRequests, [&](size_t i) {
    Endpoint& endpoint = endpoints_[i];
    const Ask ask = [&](const HttpRequest& request) {
      const Budget::Lease lease = requests_.take();
      Call call{request};
      HttpResponse response = attempt(endpoint, call);
      endpoint.down = response.status == 0 && call.better == nullptr;
      if (response.status == 0 || options_.refusal(request, response))
        fail(Fault::kUnavailable, "{} does not answer", endpoint.url);
      endpoint.heard = now();
      return response;
    };
    if (endpoint.down) advanceProbe(endpoint);
    if (!endpoint.down) tolerate(Fault::kUnavailable, [&] { body(ask); });
  });
}

// The least busy of those that are well, taking turns among equals.
HttpService::Endpoint& HttpService::choose() {
  Endpoint* best = nullptr;
  ++turn_;
  for (size_t i = 0; i < endpoints_.size(); ++i) {
    Endpoint& endpoint = endpoints_[(turn_ + i) % endpoints_.size()];
    if (endpoint.down && endpoints_.size() > 1) advanceProbe(endpoint);
    if (best == nullptr || std::pair(endpoint.down, endpoint.busy) < std::pair(best->down, best->busy))
      best = &endpoint;
  }
  return *best;
}

HttpResponse HttpService::attempt(Endpoint& endpoint, Call& call) {
  const HttpRequest& request = call.request;
  if (endpoint.idle.empty()) endpoint.idle.push_back(std::make_unique<HttpConnection>(options_.connection));
  std::unique_ptr<HttpConnection> connection = std::move(endpoint.idle.back());
  endpoint.idle.pop_back();
  ++endpoint.busy;
  const absl::Cleanup uncount = [&endpoint] { --endpoint.busy; };

  connection->start(endpoint.url, request);
  const Instant sent = now();
  uint64_t moved = 0;
  Duration longest_quiet{};
  for (Instant moved_at = sent;;) {
    bool ended = false;
    offload([&] { ended = connection->pump(kSlice); });
    if (ended) break;
    if (connection->bytesMoved() != moved) moved_at = now();
    moved = connection->bytesMoved();
    if (moved > call.furthest) call.advanced = now();
    call.furthest = std::max(call.furthest, moved);
    if (now() - call.advanced >= kWarnAfter && options_.warn) {
      options_.warn(
          fmt::format("{} has left a request unanswered for over {} s; still waiting", options_.name, kWarnAfter / 1s));
    }
    longest_quiet = std::max(longest_quiet, now() - moved_at);
    if (shouldLeave(endpoint, call, moved_at)) {
      return {.failure = fmt::format("no answer for {:.1f} s", toSeconds(now() - moved_at))};
    }
  }
  HttpResponse response = connection->takeResponse();
  // One that has failed would only hold on to descriptors, which may be what it lacked.
  if (response.status == 0) return response;
  if (response.status < 500) usual_delay_.note(std::min(longest_quiet, kLastResortSilence));
  if (response.status < 300 && request.weight > 0 && longest_quiet < kPromptSilence) {
    prompts_[{request.method, std::bit_width(request.weight)}] = {&endpoint, sent, longest_quiet};
  }
  if (endpoint.idle.size() < std::max(kMinIdleConnections, kMaxRequests / endpoints_.size())) {
    endpoint.idle.push_back(std::move(connection));
  }
  return response;
}

bool HttpService::shouldLeave(Endpoint& endpoint, Call& call, Instant quiet_since) {
  const Duration quiet = now() - quiet_since;
  if (quiet < kProbeAfterQuiet) return false;
  for (Endpoint& other : endpoints_) {
    if (other.down || (&other == &endpoint && now() - other.heard >= kProbeAfterQuiet)) advanceProbe(other);
  }
  if (call.moves < kMaxDoublings && quiet >= kOvertakenSilence * (1 << call.moves)) {
    call.better = overtaker(call.request, quiet_since);
    if (call.better != nullptr) {
      ++call.moves;
      return true;
    }
  }
  const int doubling = 1 << call.stalls;
  const Duration tolerated = kSilenceInUsualDelays * usual_delay_.value();
  const Duration silence = std::max(tolerated, anyWell() ? kLeastSilence * doubling : kLastResortSilence);
  return quiet >= std::max(tolerated, options_.stall_limit * doubling) ||
         (endpoint.down && std::min(quiet, now() - endpoint.heard) >= silence);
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
  if (endpoint.probed < endpoint.heard || now() - endpoint.probed > kProbeLifetime) endpoint.probe.reset();
  if (!endpoint.probe) {
    if (endpoint.down && now() - endpoint.probed < kProbeInterval) return;
    endpoint.probe = std::make_unique<HttpConnection>(options_.connection);
    endpoint.probe->start(endpoint.url, options_.probe);
    endpoint.probed = now();
  }
  if (!endpoint.probe->pump(Duration::zero())) {
    endpoint.down |= now() - endpoint.probed >= kDownAfterProbe;
    return;
  }
  const long status = std::exchange(endpoint.probe, nullptr)->takeResponse().status;
  endpoint.down = status == 0 || status >= 500;
  if (!endpoint.down) endpoint.heard = now();
}

bool HttpService::anyWell() const {
  return std::ranges::any_of(endpoints_, [](const Endpoint& endpoint) { return !endpoint.down; });
}

}  // namespace sheaf
