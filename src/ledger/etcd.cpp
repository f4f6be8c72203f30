// etcd through its JSON gateway. A key's version is its mod_revision, and a swap is one transaction.
//
// A member that has lost its disk can come back as a cluster of its own, and then says of every key that it is absent.
// So the endpoints vote once on which cluster is meant, and whatever another cluster answers is ignored. If a new vote
// would choose another, the ledger has been replaced, and every call fails.

#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/retry.h"
#include "base/trace.h"
#include "base/warnings.h"
#include "ledger/backends.h"
#include "store/http/service.h"
#include "store/key.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

// A proposal that went to a leader which has since died is never answered.
constexpr std::string_view kAlarmMethod = "maintenance/alarm";
constexpr Duration kStallLimit = 2s;
// In etcd 3.5.28 and 3.6.9, only root may ask for the members or the alarms.
constexpr const char* kMembersMethod = "cluster/member/list";
constexpr Duration kForeignersWait = 500ms;
constexpr Duration kVotePatience = 8s;
constexpr Duration kVoteInterval = 250ms;
constexpr size_t kPageKeys = 2000;

// etcd keeps every old value until it is told to compact. Whoever writes a round revision tells it.
constexpr uint64_t kCompactEvery = 1024;
constexpr uint64_t kRevisionsKept = 4096;
// About a sixth of etcd's usual quota, and over half an hour of a thousand jobs.
constexpr uint64_t kMostUncompacted = 1 << 20;
constexpr Duration kCompactionWait = 1s;
constexpr std::string_view kKeysMetric = "etcd_debugging_mvcc_keys_total";

// The gateway writes 64-bit numbers as strings, and leaves out whatever is zero or empty.
uint64_t number(const Json& object, const char* field) {
  const std::string text = object.value(field, "0");
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

std::string textOf(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

[[noreturn]] void failNotEtcd() {
  fail(Fault::kFailed, "the ledger's server does not answer as etcd 3.4 or later does");
}

Ledger::Value valueOf(const Json& pair) {
  Ledger::Value value{fromBase64(pair.value("value", "")), number(pair, "mod_revision")};
  if (value.version == Ledger::kAbsent) failNotEtcd();
  return value;
}

Ledger::Value firstValueOf(const Json& range) {
  return range.contains("kvs") ? valueOf(range.at("kvs").at(0)) : Ledger::Value{};
}

std::string reasonOf(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  if (body.contains("message") && body["message"].is_string()) return printable(body["message"].get<std::string>());
  const std::string words = printable(boost::trim_copy(response.body));
  return fmt::format("HTTP status {}{}{}", response.status, words.empty() ? "" : ": ", words);
}

// Empty if the response does not tell. Every answer starts with its header, so this need not parse the rest.
std::string clusterOf(const HttpResponse& response) {
  const std::string_view field = R"("cluster_id":")";
  const size_t found = response.status == 200 ? response.body.find(field) : std::string::npos;
  if (found == std::string::npos) return "";
  const size_t start = found + field.size();
  return printable(response.body.substr(start, response.body.find('"', start) - start));
}

bool mentions(const HttpResponse& response, std::string_view words) {
  return response.status != 200 && response.body.find(words) != std::string::npos;
}

bool isFull(const HttpResponse& response) { return mentions(response, "database space exceeded"); }

bool isDenied(const HttpResponse& response) { return mentions(response, "permission denied"); }

bool wantsLogin(const HttpResponse& response) {
  return response.status == 401 || mentions(response, "user name is empty") ||
         mentions(response, "revision of auth store is old") || mentions(response, "revision in header is old");
}

bool isPassing(const HttpResponse& response) {
  // 499 is a request that was cancelled. From etcd 3.6 on, a learner refuses with 400.
  const bool passing = response.status >= 500 || response.status == 408 || response.status == 429 ||
                       response.status == 499 || mentions(response, "not supported for learner");
  return passing && !isFull(response) && !wantsLogin(response);
}

[[noreturn]] void failFull() {
  fail(Fault::kNoSpace,
       "the etcd ledger refuses: database space exceeded. Make room with `etcdctl compact` and `etcdctl defrag`, and "
       "then run `etcdctl alarm disarm`");
}

[[noreturn]] void failRefused(const HttpResponse& response) {
  if (isFull(response)) failFull();
  const char* advice = "";
  if (response.status == 404) advice = " (Sheaf needs etcd's JSON gateway: is enable-grpc-gateway true?)";
  if (mentions(response, "CommonName"))
    advice = " (use a client certificate without a common name, and SHEAF_ETCD_USER)";
  fail(Fault::kFailed, "the etcd ledger refuses: {}{}", reasonOf(response), advice);
}

class EtcdLedger final : public Ledger {
 public:
  EtcdLedger(std::vector<std::string> urls, const std::string& scope)
      : urls_(urls),
        scope_(scope),
        prefix_(scope.empty() ? "sheaf/" : "sheaf/" + scope + '/'),
        endpoints_(urls.size()),
        token_(ledgerLogins()[fmt::format("{}", fmt::join(urls, ","))]),
        service_({.name = "the etcd ledger",
                  .endpoints = std::move(urls),
                  .connection = {.ca_file = environmentVariable("SHEAF_ETCD_CACERT"),
                                 .certificate_file = environmentVariable("SHEAF_ETCD_CERT"),
                                 .key_file = environmentVariable("SHEAF_ETCD_KEY"),
                                 .direct = true},
                  .probe = {"GET", "/health"},
                  .stall_limit = kStallLimit,
                  .refusal = [this](const HttpRequest&, const HttpResponse& response) { return refusal(response); },
                  .is_foreign = [this](const HttpResponse& response) { return isForeign(response); }}) {}

  Value get(const std::string& key) override { return call("kv/range", {{"key", wireKey(key)}}, firstValueOf); }

  std::map<std::string, Value> list(const std::string& folder) override {
    checkFolder(folder);
    const std::string start = prefix_ + folder;
    std::map<std::string, Value> values;
    const auto takePage = [&](const Json& page) {
      const size_t before = values.size();
      // No copy, which would recurse as deep as the server has nested its answer.
      static const Json kNone = Json::array();
      for (const Json& pair : page.contains("kvs") ? page.at("kvs") : kNone) {
        const Bytes key = fromBase64(pair.value("key", ""));
        if (key.starts_with(start)) values[key.substr(prefix_.size())] = valueOf(pair);
      }
      const bool more = page.value("more", false);
      if (more && values.size() == before) failNotEtcd();
      return more;
    };
    for (bool more = true; more;) {
      const Bytes from = values.empty() ? start : prefix_ + values.rbegin()->first + '\0';
      more = call("kv/range", {{"key", toBase64(from)}, {"range_end", toBase64(start + '\x7f')}, {"limit", kPageKeys}},
                  takePage);
    }
    return values;
  }

  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    const std::string name = wireKey(key);
    const Json compare = {
        {"key", name}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", std::to_string(expected)}};
    const Json write = {{"request_put", {{"key", name}, {"value", toBase64(bytes)}}}};
    const Json read = {{"request_range", {{"key", name}}}};
    const Json transaction = {
        {"compare", Json::array({compare})}, {"success", Json::array({write})}, {"failure", Json::array({read})}};
    const std::optional<Version> version =
        call("kv/txn", transaction, [&](const Json& answer) -> std::optional<Version> {
          if (answer.value("succeeded", false)) return number(answer.at("header"), "revision");
          return versionIfOwn(firstValueOf(answer.at("responses").at(0).at("response_range")), bytes);
        });
    if (version) compactAt(*version);
    return version;
  }

  bool keepsOldValues() const override { return true; }

  void remove(const std::string& key) override {
    compactAt(call("kv/deleterange", {{"key", wireKey(key)}}, [](const Json& answer) {
      return answer.contains("deleted") ? number(answer.at("header"), "revision") : 0;
    }));
  }

  void requireRoom() override {
    const HttpResponse response = send(kAlarmMethod, {{"action", "GET"}});
    const auto read = [](const Json& answer) {
      if (!answer.contains("alarms")) return;
      for (const Json& alarm : answer.at("alarms")) {
        if (alarm.value("alarm", "") == "NOSPACE") failFull();
      }
    };
    if (!isDenied(response)) interpret(response, read, /*of_alarms=*/true);
  }

 private:
  std::optional<std::string> refusal(const HttpResponse& response) {
    has_met_foreigner_ |= isForeign(response);
    if (isForeign(response))
      return fmt::format("it belongs to the cluster {}, and not to {}", clusterOf(response), cluster_);
    // Sheaf logs in only when it is told to, so this is not the member that told it.
    if (mentions(response, "authentication is not enabled")) return reasonOf(response);
    if (!isPassing(response)) return std::nullopt;
    // The gateway is itself a client of etcd, with the server's certificate.
    const bool own_connection = mentions(response, "connection reset") || mentions(response, "bad certificate");
    return reasonOf(response) + (own_connection ? " (does the server's certificate allow clientAuth?)" : "");
  }

  bool isForeign(const HttpResponse& response) const {
    const std::string cluster = clusterOf(response);
    return !cluster_.empty() && !cluster.empty() && cluster != cluster_;
  }

  // Settles on the cluster that most endpoints belong to. Those that do not answer may be members of one that does, and
  // it knows how many it has: a member that came back empty is alone.
  bool tryToChooseCluster() {
    std::map<std::string, size_t> votes;
    std::map<std::string, size_t> members;
    Signal majority;
    const auto vote = [&](const HttpService::Ask& ask) {
      HttpResponse response = ask(request(kMembersMethod, "{}", ""));
      if (wantsLogin(response) && !token_.empty()) response = ask(request(kMembersMethod, "{}", token_));
      if (wantsLogin(response)) response = ask(request(kMembersMethod, "{}", token_ = tokenFrom(ask)));
      if (isDenied(response)) response = ask(request("kv/range", ownRange(), token_));
      const std::string cluster = clusterOf(response);
      if (cluster.empty()) return;
      members[cluster] = interpret(
          response, [](const Json& answer) { return answer.contains("members") ? answer.at("members").size() : 0; });
      if (2 * ++votes[cluster] > endpoints_) majority.notifyAll();
    };
    race({[&] { majority.wait(); }, [&] { service_.askEach(vote); }});
    for (const auto& [cluster, count] : votes) {
      const bool unopposed = votes.size() == 1 && 2 * members[cluster] >= endpoints_;
      if (2 * count > endpoints_ || unopposed) cluster_ = cluster;
    }
    split_ = votes.size() > 1;
    if (!cluster_.empty()) leaveOutForeigners();
    return !cluster_.empty();
  }

  std::string ownRange() const { return textOf({{"key", toBase64(prefix_)}, {"serializable", true}}); }

  // By a harmless request, so that they get no write.
  void leaveOutForeigners() {
    within(kForeignersWait,
           [&] { service_.askEach([](const HttpService::Ask& ask) { ask(request(kMembersMethod, "{}", "")); }); });
  }

  // Before any request that counts.
  void chooseCluster() {
    const Instant began = now();
    const Budget::Lease turn = choosing_.take();
    while (cluster_.empty() && !tryToChooseCluster()) {
      // If nobody serves, this says why.
      const HttpResponse response = post(kMembersMethod, Json::object(), "");
      if (response.status != 200 && !wantsLogin(response) && !isDenied(response)) failRefused(response);
      if (now() - began > kVotePatience) {
        fail(Fault::kUnavailable, "{}",
             split_ ? "the ledger's endpoints belong to different etcd clusters: has a member lost its disk?"
                    : "too few of the ledger's endpoints answer to tell which etcd cluster is meant: try again when "
                      "more of them are up");
      }
      sleepFor(kVoteInterval);
    }
    chosen_ = true;
  }

  std::string wireKey(const std::string& key) const {
    checkKey(key);
    return toBase64(prefix_ + key);
  }

  static HttpRequest request(std::string_view method, ByteView body, const std::string& token) {
    HttpRequest made{"POST", fmt::format("/v3/{}", method), {"Content-Type: application/json"}, body};
    if (!token.empty()) made.headers.push_back("Authorization: " + token);
    return made;
  }

  HttpResponse post(std::string_view method, const Json& arguments, const std::string& token) {
    const std::string body = textOf(arguments);
    return service_.send(request(method, body, token));
  }

  template <typename Read>
  static std::invoke_result_t<Read, const Json&> interpret(const HttpResponse& response, const Read& read,
                                                           bool of_alarms = false) {
    if (response.status != 200) failRefused(response);
    try {
      const Json answer = Json::parse(response.body);
      // etcd 3.4 gives its alarms no header.
      if (answer.contains("header") || (of_alarms && answer.is_object())) return read(answer);
    } catch (const Json::exception&) {  // NOLINT(bugprone-empty-catch): reported below
    }
    failNotEtcd();
  }

  template <typename Read>
  std::invoke_result_t<Read, const Json&> call(std::string_view method, const Json& arguments, const Read& read) {
    return interpret(send(method, arguments), read);
  }

  HttpResponse send(std::string_view method, const Json& arguments) {
    const Traced traced(Activity::kLedger);
    if (!chosen_ && endpoints_ > 1) chooseCluster();
    try {
      if (!is_replaced_) {
        HttpResponse response = postLoggedIn(method, arguments);
        if (cluster_.empty()) cluster_ = clusterOf(response);
        return response;
      }
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable || !has_met_foreigner_ || !wouldChooseAnother()) throw;
      is_replaced_ = true;
    }
    fail(
        Fault::kFailed,
        "the etcd ledger is now another cluster, as after a restore from its snapshot. Run the same command again, and "
        "`sheaf rebuild-ledger` if it asks for that");
  }

  bool wouldChooseAnother() {
    EtcdLedger fresh(urls_, scope_);
    const auto choose = [&] {
      if (endpoints_ > 1) return fresh.chooseCluster();
      fresh.cluster_ = clusterOf(fresh.postLoggedIn("kv/range", {{"key", toBase64(prefix_)}}));
    };
    return tolerate(Fault::kUnavailable, choose) && !fresh.cluster_.empty() && fresh.cluster_ != cluster_;
  }

  HttpResponse postLoggedIn(std::string_view method, const Json& arguments) {
    const std::string token = token_;
    HttpResponse response = post(method, arguments, token);
    if (!wantsLogin(response)) return response;
    // A member that has come back empty since the vote knows no token.
    if (!token.empty()) leaveOutForeigners();
    logIn(token);
    return post(method, arguments, token_);
  }

  // Checking a password is slow on purpose, so one fiber does it for all.
  void logIn(const std::string& refused_token) {
    const Budget::Lease turn = login_.take();
    if (token_ != refused_token) return;
    token_ = tokenFrom([this](const HttpRequest& login) { return service_.send(login); });
  }

  static std::string tokenFrom(const HttpService::Ask& ask) {
    const std::string user = environmentVariable("SHEAF_ETCD_USER");
    if (user.empty()) fail(Fault::kFailed, "the etcd ledger needs SHEAF_ETCD_USER and SHEAF_ETCD_PASSWORD");
    const std::string identity = textOf({{"name", user}, {"password", environmentVariable("SHEAF_ETCD_PASSWORD")}});
    return interpret(ask(request("auth/authenticate", identity, "")),
                     [](const Json& answer) { return answer.at("token").get<std::string>(); });
  }

  // Nothing if this user may not read them all.
  std::optional<uint64_t> countKeys(ByteView from, ByteView to) {
    const Json range = {{"key", toBase64(from)}, {"range_end", toBase64(to)}, {"count_only", true}};
    const HttpResponse response = post("kv/range", range, token_);
    if (response.status != 200) return std::nullopt;
    return interpret(response, [](const Json& answer) { return number(answer, "count"); });
  }

  // Compaction covers the whole cluster, and another program may need its history.
  bool hasOnlySheafsKeys() {
    const Bytes unbounded(1, '\0');
    const std::optional<uint64_t> before = countKeys(unbounded, "sheaf/");
    const std::optional<uint64_t> after = countKeys("sheaf0", unbounded);
    if (before && after) return *before + *after == 0;
    // Anybody may ask for the number of all keys.
    const std::optional<uint64_t> own = countKeys("sheaf/", "sheaf0");
    const std::string all = fmt::format("\n{} {}\n", kKeysMetric, own.value_or(0));
    return own && service_.send({"GET", "/metrics"}).body.find(all) != std::string::npos &&
           countKeys("sheaf/", "sheaf0") == own;
  }

  // Others may compact it.
  void warnOfHistory(uint64_t revision) {
    if (revision <= kMostUncompacted) return;
    const Json old = {{"key", toBase64(prefix_)}, {"revision", std::to_string(revision - kMostUncompacted)}};
    if (post("kv/range", old, token_).status != 200) return;
    warnUser(
        "nobody compacts the history of the etcd ledger, so it will fill up, and Sheaf may not: start etcd with "
        "--auto-compaction-retention=5m");
  }

  void compactAt(uint64_t revision) {
    if (revision % kCompactEvery != 0 || revision <= kRevisionsKept) return;
    // Whatever the outcome, the caller's write stands, and the next round revision tries again.
    try {
      within(kCompactionWait, [&] {
        const Json up_to = {{"revision", std::to_string(revision - kRevisionsKept)}};
        if (!hasOnlySheafsKeys() || post("kv/compaction", up_to, token_).status != 200) warnOfHistory(revision);
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  std::vector<std::string> urls_;
  std::string scope_;
  std::string prefix_;
  size_t endpoints_;
  std::string& token_;
  std::string cluster_;  // empty until the first answer
  bool chosen_ = false;
  bool has_met_foreigner_ = false;
  bool is_replaced_ = false;
  bool split_ = false;  // in the last vote
  Budget choosing_{1};
  Budget login_{1};
  HttpService service_;
};

}  // namespace

LedgerLogins& ledgerLogins() {
  thread_local LedgerLogins logins;
  return logins;
}

std::unique_ptr<Ledger> makeEtcdLedger(std::vector<std::string> urls, const std::string& scope) {
  return std::make_unique<EtcdLedger>(std::move(urls), scope);
}

}  // namespace sheaf
