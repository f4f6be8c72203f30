// etcd through its JSON gateway. A key's version is its mod_revision, and a swap is one transaction.

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "ledger/backends.h"
#include "store/http/service.h"
#include "store/key.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

// A proposal that went to a leader which has since died is never answered.
constexpr Duration kStallLimit = 2s;
constexpr size_t kPageKeys = 2000;

// etcd keeps every old value until it is told to compact. Whoever writes a round revision tells it.
constexpr uint64_t kCompactEvery = 1024;
constexpr uint64_t kRevisionsKept = 4096;
constexpr Duration kCompactionWait = 1s;

// The gateway writes 64-bit numbers as strings, and leaves out whatever is zero or empty.
uint64_t number(const Json& object, const char* field) {
  const std::string text = object.value(field, "0");
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

Ledger::Value valueOf(const Json& pair) { return {fromBase64(pair.value("value", "")), number(pair, "mod_revision")}; }

Ledger::Value firstValueOf(const Json& range) {
  return range.contains("kvs") ? valueOf(range.at("kvs").at(0)) : Ledger::Value{};
}

std::string complaint(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const bool explained = body.contains("message") && body["message"].is_string();
  return explained ? printable(body["message"].get<std::string>()) : fmt::format("HTTP status {}", response.status);
}

bool mentions(const HttpResponse& response, std::string_view words) {
  return response.status != 200 && response.body.find(words) != std::string::npos;
}

bool isFull(const HttpResponse& response) { return mentions(response, "database space exceeded"); }

bool wantsLogin(const HttpResponse& response) {
  return response.status == 401 || mentions(response, "user name is empty") ||
         mentions(response, "revision of auth store is old") || mentions(response, "revision in header is old");
}

std::optional<std::string> refusal(const HttpResponse& response) {
  const bool passing = response.status >= 500 || response.status == 408 || response.status == 429;
  if (!passing || isFull(response) || wantsLogin(response)) return std::nullopt;
  return complaint(response);
}

class EtcdLedger final : public Ledger {
 public:
  EtcdLedger(std::vector<std::string> urls, const std::string& scope)
      : prefix_(scope.empty() ? "sheaf/" : "sheaf/" + scope + '/'),
        service_({.name = "the etcd ledger",
                  .endpoints = std::move(urls),
                  .credentials = {.ca_file = environmentVariable("SHEAF_ETCD_CACERT"),
                                  .certificate_file = environmentVariable("SHEAF_ETCD_CERT"),
                                  .key_file = environmentVariable("SHEAF_ETCD_KEY")},
                  .probe = {"GET", "/health"},
                  .stall_limit = kStallLimit,
                  .refusal = refusal}) {}

  Value get(const std::string& key) override { return call("kv/range", {{"key", wireKey(key)}}, firstValueOf); }

  std::map<std::string, Value> list(const std::string& folder) override {
    checkFolder(folder);
    const std::string start = prefix_ + folder;
    std::map<std::string, Value> values;
    const auto takePage = [&](const Json& page) {
      const size_t before = values.size();
      for (const Json& pair : page.value("kvs", Json::array())) {
        const Bytes key = fromBase64(pair.value("key", ""));
        if (key.starts_with(start)) values[key.substr(prefix_.size())] = valueOf(pair);
      }
      return page.value("more", false) && values.size() > before;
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

  void remove(const std::string& key) override {
    compactAt(call("kv/deleterange", {{"key", wireKey(key)}}, [](const Json& answer) {
      return answer.contains("deleted") ? number(answer.at("header"), "revision") : 0;
    }));
  }

 private:
  std::string wireKey(const std::string& key) const {
    checkKey(key);
    return toBase64(prefix_ + key);
  }

  HttpResponse post(const char* method, const Json& arguments, const std::string& token) {
    const std::string body = arguments.dump(-1, ' ', false, Json::error_handler_t::replace);
    HttpRequest request{"POST", fmt::format("/v3/{}", method), {"Content-Type: application/json"}, body};
    if (!token.empty()) request.headers.push_back("Authorization: " + token);
    return service_.send(request);
  }

  template <typename Read>
  static auto interpret(const HttpResponse& response, const Read& read) {
    if (response.status != 200) {
      fail(isFull(response) ? Fault::kNoSpace : Fault::kFailed, "the etcd ledger refuses: {}", complaint(response));
    }
    try {
      const Json answer = Json::parse(response.body);
      if (answer.contains("header")) return read(answer);
    } catch (const Json::exception&) {  // NOLINT(bugprone-empty-catch): reported below
    }
    fail(Fault::kFailed, "the ledger's server does not answer as etcd 3.4 or later does");
  }

  template <typename Read>
  std::invoke_result_t<Read, const Json&> call(const char* method, const Json& arguments, const Read& read) {
    const std::string token = token_;
    HttpResponse response = post(method, arguments, token);
    if (wantsLogin(response)) {
      logIn(token);
      response = post(method, arguments, token_);
    }
    return interpret(response, read);
  }

  // Checking a password is slow on purpose, so one fiber does it for all.
  void logIn(const std::string& refused_token) {
    const Budget::Lease turn = login_.take();
    if (token_ != refused_token) return;
    const std::string user = environmentVariable("SHEAF_ETCD_USER");
    if (user.empty()) fail(Fault::kFailed, "the etcd ledger needs SHEAF_ETCD_USER and SHEAF_ETCD_PASSWORD");
    const Json identity = {{"name", user}, {"password", environmentVariable("SHEAF_ETCD_PASSWORD")}};
    token_ = interpret(post("auth/authenticate", identity, ""),
                       [](const Json& answer) { return answer.at("token").get<std::string>(); });
  }

  void compactAt(uint64_t revision) {
    if (revision % kCompactEvery != 0 || revision <= kRevisionsKept) return;
    // Whatever the outcome, the caller's write stands, and the next round revision tries again.
    try {
      within(kCompactionWait,
             [&] { post("kv/compaction", {{"revision", std::to_string(revision - kRevisionsKept)}}, token_); });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  std::string prefix_;
  std::string token_;
  Budget login_{1};
  HttpService service_;
};

}  // namespace

std::unique_ptr<Ledger> makeEtcdLedger(std::vector<std::string> urls, const std::string& scope) {
  return std::make_unique<EtcdLedger>(std::move(urls), scope);
}

}  // namespace sheaf
