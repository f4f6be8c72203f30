#include "store/http/service.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

// Each takes a thread of the pool that also serves files.
constexpr size_t kMaxRequests = 64;
constexpr size_t kMinIdleConnections = 8;
// A request returns to its fiber this often, to be watched and perhaps cancelled.
constexpr Duration kSlice = 50ms;

constexpr Duration kProbeAfterQuiet = 400ms;
constexpr Duration kDownAfterProbe = 800ms;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeLifetime = 10s;
// With nowhere else to go, a request stays this long with an endpoint that is down.
constexpr Duration kLastResortStall = 8s;

constexpr Duration kPatience = 5s;
constexpr Duration kFirstBackoff = 25ms;
constexpr Duration kMaxBackoff = 1s;

}  // namespace

HttpService::HttpService(Options options)
    : options_(std::move(options)), turn_(randomNumber()), requests_(kMaxRequests) {
  for (const std::string& url : options_.endpoints) endpoints_.push_back({.url = url});
}

HttpResponse HttpService::send(const HttpRequest& request) {
  const Budget::Lease lease = requests_.take();
  const Instant began = now();
  Duration stall_limit = options_.stall_limit;
  Duration backoff = kFirstBackoff;
  for (size_t attempts = 1;; ++attempts) {
    Endpoint& endpoint = choose();
    const Instant sent = now();
    HttpResponse response = attempt(endpoint, request, stall_limit);
    const std::optional<std::string> failure = response.status == 0 ? response.failure : options_.refusal(response);
    endpoint.down = failure.has_value();
    if (!failure) {
      endpoint.heard = now();
      return response;
    }
    if (now() - sent >= stall_limit) stall_limit *= 2;
    if (attempts < endpoints_.size() && anyWell()) continue;
    if (response.lasting || now() - began > kPatience) {
      fail(response.lasting ? Fault::kFailed : Fault::kUnavailable, "cannot use {} at {}: {}", options_.name,
           endpoint.url, *failure);
    }
    sleepFor(backoff / 2 + Duration(randomNumber() % backoff.count()));
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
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

HttpResponse HttpService::attempt(Endpoint& endpoint, const HttpRequest& request, Duration stall_limit) {
  if (endpoint.idle.empty()) endpoint.idle.push_back(std::make_unique<HttpConnection>(options_.credentials));
  std::unique_ptr<HttpConnection> connection = std::move(endpoint.idle.back());
  endpoint.idle.pop_back();
  const std::unique_ptr<size_t, decltype([](size_t* count) { --*count; })> counted(&++endpoint.busy);

  connection->start(endpoint.url, request);
  uint64_t moved = 0;
  for (Instant moved_at = now();;) {
    bool ended = false;
    offload([&] { ended = connection->pump(kSlice); });
    if (ended) break;
    if (std::exchange(moved, connection->bytesMoved()) != connection->bytesMoved()) moved_at = now();
    const Duration quiet = now() - moved_at;
    if (quiet < kProbeAfterQuiet) continue;
    for (Endpoint& other : endpoints_) {
      if (other.down || (&other == &endpoint && now() - other.heard >= kProbeAfterQuiet)) advanceProbe(other);
    }
    if (quiet >= stall_limit || (endpoint.down && (anyWell() || quiet >= kLastResortStall))) {
      return {.failure = fmt::format("no answer for {:.1f} s", toSeconds(quiet))};
    }
  }
  HttpResponse response = connection->takeResponse();
  if (endpoint.idle.size() < std::max(kMinIdleConnections, kMaxRequests / endpoints_.size())) {
    endpoint.idle.push_back(std::move(connection));
  }
  return response;
}

void HttpService::advanceProbe(Endpoint& endpoint) {
  if (endpoint.probed < endpoint.heard || now() - endpoint.probed > kProbeLifetime) endpoint.probe.reset();
  if (!endpoint.probe) {
    if (endpoint.down && now() - endpoint.probed < kProbeInterval) return;
    endpoint.probe = std::make_unique<HttpConnection>(options_.credentials);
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
