#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/budget.h"
#include "base/fading_peak.h"
#include "store/http/connection.h"
#include "store/http/lateness.h"
#include "store/http/load_control.h"

namespace sheaf {

// Several endpoints that give the same answers. Requests are spread over those that are well, and
// repeated until one answers, so each must bear repeating, or be marked `once`.
//
// A slow request and a dead server look alike. So when a request goes quiet, a cheap probe asks the
// same endpoint: if that goes unanswered too, the endpoint is left out until a later probe gets through.
// Nobody waits for a probe; it is advanced in passing. What counts as too quiet grows with the delays
// that the service has lately shown, since repeating requests only adds to an overload.
//
// An endpoint may also answer its probe and yet sit on a request, as MinIO does while it waits for a lost
// member. Such a request is sent again once a later one like it has been answered much sooner, to where that was.
//
// A request that is far later than others of its kind goes again without such proof, if its sender allows that. An
// endpoint that is often late rests.
//
// A service that is slow must get fewer requests, and never more. So all probes and repeats share one small budget,
// and the number in flight shrinks while answers are late or refusals.
class HttpService {
 public:
  using Ask = std::function<HttpResponse(const HttpRequest&)>;

  struct Options {
    std::string name;  // for messages, as "the S3 store"
    std::vector<std::string> endpoints;
    ConnectionOptions connection;
    // Needs as much of the server as real requests do. Any status below 500 means that it is well.
    HttpRequest probe;
    // How long an endpoint that is well may leave a request quiet. It doubles with each repeat.
    Duration stall_limit;
    // The server's reason, if a response means "try again".
    std::function<std::optional<std::string>(const HttpRequest&, const HttpResponse&)> refusal;
    // Whether a refusal shows that the server has done nothing of the request. Optional.
    std::function<bool(const HttpRequest&, const HttpResponse&)> is_declined;
    // Whether a refusal is the service's own, so that it has ended the request. Optional.
    std::function<bool(const HttpResponse&)> is_own_refusal;
    // Whether a refusal shows that its endpoint is not of this service at all. It is then left alone for long.
    // Optional.
    std::function<bool(const HttpResponse&)> is_foreign;
    // How long a write may stand still before it throws WriteBlocked. Optional.
    std::optional<Duration> block_limit;
    // With that: makes a write of so many bytes that leaves nothing. A write is blocked only if such a one gets
    // through, and otherwise the service is only slow. `ask` throws Error(kUnavailable) if it fails.
    std::function<void(uint64_t bytes, const Ask& ask)> write_witness;
    // Hears of requests that have stood still for long. Optional.
    std::function<void(const std::string&)> warn;
    // A target that any server answers at once, whatever the others do. By it, messages name one that is frozen.
    // Optional.
    std::string ping;
  };

  explicit HttpService(Options options);

  // Waits as a fiber, and can be cancelled. Throws Error(kUnavailable) once no endpoint has answered
  // any request for some seconds, or this one has been refused for a minute.
  // For a request that goes only once, any failure after which it may have taken effect throws WriteBlocked.
  // A failure that `is_own` takes for one of this request alone is returned, and held against no endpoint.
  using IsOwnFailure = std::function<bool(const HttpResponse&)>;
  HttpResponse send(const HttpRequest& request, const IsOwnFailure& is_own = {});
  // For a second opinion: the answer of some other endpoint that is well, if any gives one. Each is tried once.
  std::optional<HttpResponse> sendElsewhere(const HttpRequest& request, size_t not_to);
  // One try, whatever comes of it. The caller sees to it that these are few.
  HttpResponse tryAt(size_t endpoint, const HttpRequest& request);
  // For keys that have been renewed.
  void signProbesWith(const AwsKeys& keys) { options_.probe.keys = keys; }
  // For an answer that one endpoint may give wrongly: runs `body` for each that is well, side by side. Its `ask`
  // tries that endpoint once, and throws Error(kUnavailable) if it fails, which ends that call of `body`.
  // So it does for a read at one that rests, if most others are asked.
  // With a single endpoint there is nobody else to ask, and `body` is not called.
  void askEach(const std::function<void(const Ask& ask)>& body);

 private:
  struct Endpoint {
    std::string url;
    std::string route;  // throughProxy()
    std::vector<std::unique_ptr<HttpConnection>> idle;
    size_t busy = 0;
    bool down = false;
    bool unreachable = false;  // it takes no connections, so trying it burdens nobody
    std::string failure;       // why it is down
    Instant heard;             // when it last answered
    std::unique_ptr<HttpConnection> probe;
    Instant probed;  // when the last probe began
    Instant foreign_until;
    std::unique_ptr<HttpConnection> ping;  // while it is unanswered
    std::optional<Instant> pinged;

    bool foreign() const { return now() < foreign_until; }
  };

  // One request, over all of its attempts.
  struct Call {
    const HttpRequest& request;
    IsOwnFailure is_own;
    bool repeat_paid = false;  // its next attempt may go
    unsigned stalls = 0;
    bool has_left_late = false;
    unsigned moves = 0;        // after being overtaken
    Instant advanced = now();  // when it last got further than it had before
    uint64_t furthest = 0;
    Endpoint* better = nullptr;  // where it should go next
    Group witnesses;  // They outlast an attempt, which moves as soon as one of their writes has overtaken it.
  };

  // The last request of a kind that was answered at once.
  struct Prompt {
    Endpoint* endpoint = nullptr;
    Instant sent;
    Duration quiet;
  };
  using Kind = std::pair<std::string, int>;  // the method, and the bits of the weight

  // Busy and idle together, by this process's limit on descriptors.
  static size_t mostConnections();
  size_t countConnections() const;
  void awaitNames();
  Endpoint& choose(const HttpRequest& request, const Endpoint* avoided = nullptr);
  bool isSpared(const Endpoint& endpoint, const HttpRequest& request) const;
  // One try, and what the service learns from it. False if `response` is none to return.
  bool attempt(Endpoint& endpoint, Call& call, bool is_extra, HttpResponse& response);
  HttpResponse exchange(Endpoint& endpoint, Call& call, Duration& longest_quiet);
  void throwIfUndecided(const Endpoint& endpoint, const HttpRequest& request, const HttpResponse& response) const;
  // `witnesses` last as long as the attempt.
  void throwIfBlocked(const Endpoint& endpoint, Call& call);
  void sendWitness(Endpoint& endpoint, uint64_t bytes, Duration limit);
  // Pays for the next attempt if so.
  bool leavesLate(Endpoint& endpoint, Call& call);
  size_t indexOf(const Endpoint& endpoint) const { return &endpoint - endpoints_.data(); }
  void probeAround(Endpoint& endpoint);
  bool shouldLeave(Endpoint& endpoint, Call& call, Instant quiet_since);
  Endpoint* overtaker(const HttpRequest& request, Instant quiet_since) const;
  void advanceProbe(Endpoint& endpoint);
  void advancePings();
  // The end of a message, or nothing.
  std::string blameFrozen() const;
  bool anyWell() const;

  Options options_;
  std::vector<Endpoint> endpoints_;
  const size_t most_connections_ = mostConnections();
  Budget exchanges_{most_connections_};
  bool names_awaited_ = false;
  size_t turn_;
  Instant served_;          // when a request was last answered
  FadingPeak usual_delay_;  // of the requests that were quiet and then answered
  std::map<Kind, Prompt> prompts_;
  Duration least_delay_ = Duration::max();
  unsigned blocks_ = 0;  // each doubles the limit, so that writes which are only slow get through in the end
  Instant blocked_;      // the last one
  Instant next_witness_;
  struct {
    Instant sent;
    Instant answered;
    uint64_t bytes = 0;
  } witnessed_;  // the last witness that got through
  Lateness lateness_;
  RetryBudget budget_;
  RequestWindow window_;
};

}  // namespace sheaf
