// Plain S3 with path-style addresses: no conditional writes, and no multipart uploads.

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <pugixml.hpp>
#include <span>
#include <sstream>

#include "base/retry.h"
#include "store/backends.h"
#include "store/http/service.h"
#include "store/key.h"

namespace sheaf {
namespace {

// S3's own limit for one PutObject.
constexpr uint64_t kMaxObjectBytes = 5 * kGiB;
constexpr size_t kMaxPrefixBytes = 500;

// S3 takes 1,000 keys in a request, but MinIO removes them one after another.
constexpr size_t kMaxDeletedKeys = 50;
constexpr size_t kDeletesAtOnce = 32;
constexpr size_t kOffloadHashFromBytes = 64 * kKiB;
constexpr Duration kStallLimit = 30s;
constexpr int kRepeatsOfDeniedWrite = 8;
constexpr Duration kPauseAfterDeniedWrite = 10ms;
// MinIO's listings were seen to be short for up to 16 s after its members restarted.
constexpr Duration kListingLag = 30s;
constexpr unsigned kMostLagSeconds = 600;

struct S3Location {
  std::vector<std::string> endpoints;
  std::string bucket;
  std::string prefix;  // empty, or it ends in '/'
};

S3Location parseLocation(std::string_view text) {
  size_t slash = text.find('/');
  while (slash != std::string_view::npos && slash > 0 && text.substr(slash - 1).starts_with("://")) {
    slash = text.find('/', slash + 2);
  }
  S3Location location{.endpoints = parseEndpoints(text.substr(0, slash), "https://")};
  std::istringstream path(std::string(text.substr(std::min(slash, text.size()))));
  for (std::string part; std::getline(path, part, '/');) {
    if (part == "." || part == "..") fail(Fault::kUsage, "an S3 location can't hold \"{}\"", part);
    if (location.bucket.empty()) {
      location.bucket = part;
    } else if (!part.empty()) {
      location.prefix += part + '/';
    }
  }
  if (location.bucket.empty()) fail(Fault::kUsage, "the S3 location names no bucket: write s3:URL/BUCKET/PREFIX");
  if (location.prefix.size() > kMaxPrefixBytes)
    fail(Fault::kUsage, "an S3 prefix has {} bytes at most", kMaxPrefixBytes);
  return location;
}

std::string region() {
  for (const char* name : {"AWS_REGION", "AWS_DEFAULT_REGION"}) {
    if (std::string value = environmentVariable(name); !value.empty()) return value;
  }
  return "us-east-1";
}

Duration configuredListingLag() {
  const std::string text = environmentVariable("SHEAF_S3_LISTING_LAG");
  if (text.empty()) return kListingLag;
  unsigned seconds = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seconds);
  if (error != std::errc() || *end != '\0' || seconds > kMostLagSeconds) {
    fail(Fault::kUsage, "SHEAF_S3_LISTING_LAG is {:?}: give whole seconds, from 0 to {}", text, kMostLagSeconds);
  }
  return seconds * 1s;
}

// From the environment alone: nothing is ever asked of a metadata service.
HttpCredentials credentials() {
  HttpCredentials found{.ca_file = environmentVariable("AWS_CA_BUNDLE"),
                        .aws_scope = fmt::format("aws:amz:{}:s3", region()),
                        .aws_key_id = environmentVariable("AWS_ACCESS_KEY_ID"),
                        .aws_secret = environmentVariable("AWS_SECRET_ACCESS_KEY")};
  if (found.aws_key_id.empty() || found.aws_secret.empty()) {
    fail(Fault::kUsage, "an S3 store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if ((found.aws_scope + found.aws_key_id + found.aws_secret + environmentVariable("AWS_SESSION_TOKEN"))
          .find_first_of("\r\n") != std::string::npos) {
    fail(Fault::kUsage, "an AWS_ variable holds a line break; was it read from a file with CRLF line ends?");
  }
  return found;
}

Bytes digest(const EVP_MD* kind, ByteView bytes) {
  Bytes out(EVP_MD_get_size(kind), '\0');
  if (EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(out.data()), nullptr, kind, nullptr) !=
      1) {
    fail(Fault::kFailed, "OpenSSL cannot compute {}", EVP_MD_get0_name(kind));
  }
  return out;
}

// An <Error> element. Servers agree on its code more than on the status.
struct Complaint {
  explicit Complaint(pugi::xml_node error) : code(error.child_value("Code")), message(error.child_value("Message")) {}
  explicit Complaint(const HttpResponse& response) : status(response.status) {
    if (status < 300) return;
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    code = document.child("Error").child_value("Code");
    message = document.child("Error").child_value("Message");
  }

  bool full() const { return status == 507 || code == "QuotaExceeded" || code == "XMinioAdminBucketQuotaExceeded"; }
  bool passing() const {
    for (const char* known : {"InternalError", "SlowDown", "ServiceUnavailable", "RequestTimeout", "OperationAborted",
                              "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"}) {
      if (code.starts_with(known)) return true;
    }
    return status == 408 || status == 429 || (status >= 500 && status != 501 && !full());
  }
  // MinIO keeps prefixes as folders, and a removal takes the empty ones along. So it can answer a
  // write that had just made its folder, though nothing is wrong with the write.
  bool lostFolder() const { return code == "AccessDenied" || code == "NoSuchKey"; }
  std::string text() const {
    return code.empty() ? fmt::format("HTTP status {}", status) : printable(code + ": " + message);
  }

  [[noreturn]] void raise(const std::string& action) const {
    fail(full()      ? Fault::kNoSpace
         : passing() ? Fault::kUnavailable
                     : Fault::kFailed,
         "cannot {} in the S3 store: {}", action, text());
  }

  long status = 0;
  std::string code;
  std::string message;
};

std::optional<std::string> refusal(const HttpResponse& response) {
  const Complaint complaint(response);
  return complaint.passing() ? std::optional(complaint.text()) : std::nullopt;
}

// The root element of a successful answer.
pugi::xml_node parse(pugi::xml_document& document, const HttpResponse& response, const char* root,
                     const std::string& action) {
  if (response.status != 200) Complaint(response).raise(action);
  const bool parsed = document.load_buffer(response.body.data(), response.body.size());
  if (const pugi::xml_node error = document.child("Error")) Complaint(error).raise(action);
  if (!parsed || !document.child(root)) fail(Fault::kFailed, "cannot {}: the server's answer is not S3's", action);
  return document.child(root);
}

class S3Store final : public Store {
 public:
  explicit S3Store(S3Location location)
      : location_(std::move(location)),
        bucket_('/' + escapeUrlPart(location_.bucket)),
        tls_(std::ranges::all_of(location_.endpoints, [](const auto& url) { return url.starts_with("https:"); })),
        service_({.name = "the S3 store",
                  .endpoints = location_.endpoints,
                  .credentials = credentials(),
                  .probe = request("GET", target("probe")),
                  .stall_limit = kStallLimit,
                  .refusal = refusal,
                  .warn = [this](const std::string& message) { warn(message); }}) {}

  void put(const std::string& key, ByteView bytes) override {
    if (bytes.size() > kMaxObjectBytes) fail(Fault::kFailed, "object {} is larger than S3's limit of 5 GiB", key);
    HttpRequest upload = request("PUT", target(key), bytes);
    upload.weight = bytes.size() + 1;
    HttpResponse response = send(upload);
    // A new repository gets its bucket, as it would its directory. One that was lost must be noticed.
    if (!bucket_seen_ && Complaint(response).code == "NoSuchBucket") {
      makeBucket();
      response = send(upload);
    }
    for (int repeats = 1; bucket_seen_ && repeats <= kRepeatsOfDeniedWrite && Complaint(response).lostFolder();
         ++repeats) {
      sleepFor(repeats * kPauseAfterDeniedWrite);
      response = send(upload);
    }
    if (response.status != 200) Complaint(response).raise("write " + key);
  }

  Bytes get(const std::string& key) override {
    HttpResponse response = fetch(request("GET", target(key)));
    if (response.status != 200) failRead(response, key);
    return std::move(response.body);
  }

  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    if (offset > kMaxObjectBytes || size > kMaxObjectBytes) failShortObject(key);
    // HTTP has no empty range.
    if (size == 0) return (offset == 0 ? get(key) : getRange(key, offset - 1, 1)).substr(0, 0);
    HttpRequest read = request("GET", target(key));
    read.weight = size;
    read.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + size - 1));
    HttpResponse response = fetch(read);
    if (response.status == 200) {  // A server may ignore the range.
      response.body = response.body.substr(std::min(offset, response.body.size()), size);
    } else if (response.status != 206) {
      failRead(response, key);
    }
    if (response.body.size() != size) failShortObject(key);
    return std::move(response.body);
  }

  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    listSome(folder, {}, SIZE_MAX, visit);
  }

  std::optional<std::string> listSome(const std::string& folder, const std::string& after, size_t most,
                                      const std::function<void(const Entry&)>& visit) override {
    return listThrough([&](const HttpRequest& page) { return service_.send(page); }, folder, after, most, visit);
  }

  // A member of MinIO lists what half of the members that it sees hold. The one that took a write saw enough.
  void listThoroughly(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    std::map<std::string, uint64_t> sizes;
    bool answered = false;
    service_.askEach([&](const HttpService::Ask& ask) {
      const bool listed = tolerate(Fault::kFailed, [&] {
        listThrough(ask, folder, {}, SIZE_MAX, [&](const Entry& entry) { sizes[entry.key] = entry.size; });
      });
      answered |= listed;
    });
    if (!answered) return list(folder, visit);
    for (const auto& [key, size] : sizes) visit({key, size});
  }

  Duration listingLag() const override { return listing_lag_; }

  void remove(const std::vector<std::string>& keys) override {
    for (const std::string& key : keys) checkKey(key);
    parallelFor((keys.size() + kMaxDeletedKeys - 1) / kMaxDeletedKeys, kDeletesAtOnce, [&](size_t batch) {
      const std::span rest = std::span(keys).subspan(batch * kMaxDeletedKeys);
      removeBatch(rest.first(std::min(rest.size(), kMaxDeletedKeys)));
    });
  }

  size_t requestCostBytes() const override { return kMiB; }

 private:
  std::optional<std::string> listThrough(const HttpService::Ask& ask, const std::string& folder,
                                         const std::string& after, size_t most,
                                         const std::function<void(const Entry&)>& visit) {
    checkFolder(folder);
    const std::string prefix = location_.prefix + folder;
    const std::string start = after.empty() ? "" : "&start-after=" + escapeUrlPart(location_.prefix + after);
    std::string last;
    size_t listed = 0;
    // libcurl signs the parameters in the order given, and S3 in sorted order.
    for (std::string resume;;) {
      const HttpResponse response = ask(
          request("GET", fmt::format("{}?{}list-type=2&prefix={}{}", bucket_, resume, escapeUrlPart(prefix), start)));
      bucket_seen_ |= response.status < 300;
      if (!bucket_seen_ && Complaint(response).code == "NoSuchBucket") return std::nullopt;
      pugi::xml_document document;
      const pugi::xml_node page = parse(document, response, "ListBucketResult", "list " + folder);
      for (const pugi::xml_node object : page.children("Contents")) {
        const std::string_view name = object.child_value("Key");
        if (!name.starts_with(prefix) || !isKey(name.substr(location_.prefix.size()))) continue;
        last = name.substr(location_.prefix.size());
        ++listed;
        visit({last, object.child("Size").text().as_ullong()});
      }
      if (!page.child("IsTruncated").text().as_bool()) return std::nullopt;
      if (listed >= most && last > after) return last;
      const std::string token = escapeUrlPart(page.child_value("NextContinuationToken"));
      const std::string previous = std::exchange(resume, fmt::format("continuation-token={}&", token));
      if (token.empty() || resume == previous) fail(Fault::kFailed, "the S3 store broke off its list of {}", folder);
    }
  }

  std::string target(const std::string& key) const {
    checkKey(key);
    std::string path = bucket_ + '/';
    for (const char c : location_.prefix) path += c == '/' ? "/" : escapeUrlPart({&c, 1});
    return path + key;
  }

  HttpRequest request(const char* method, std::string target, ByteView body = {}) const {
    // Without TLS the signed hash is what keeps a garbled upload from being acknowledged.
    std::string hash = "UNSIGNED-PAYLOAD";
    const auto compute = [&] { hash = toHex(digest(EVP_sha256(), body)); };
    if (body.size() < kOffloadHashFromBytes) {
      compute();
    } else if (!tls_) {
      offload(compute);
    }
    HttpRequest made{method, std::move(target), {"x-amz-content-sha256: " + hash}, body};
    if (made.method != "GET") made.headers.emplace_back("Content-Type: application/octet-stream");
    if (!session_token_.empty()) made.headers.push_back("x-amz-security-token: " + session_token_);
    return made;
  }

  HttpResponse send(const HttpRequest& request) {
    HttpResponse response = service_.send(request);
    bucket_seen_ |= response.status < 300;
    return response;
  }

  // A member of MinIO that has just started, and sees too few of the others, denies objects that they hold.
  HttpResponse fetch(const HttpRequest& read) {
    HttpResponse response = send(read);
    if (response.status != 404) return response;
    service_.askEach([&](const HttpService::Ask& ask) {
      if (HttpResponse other = ask(read); other.status < 300) response = std::move(other);
    });
    return response;
  }

  [[noreturn]] void failRead(const HttpResponse& response, const std::string& key) const {
    const Complaint complaint(response);
    if (complaint.code == "NoSuchKey" || (complaint.code == "NoSuchBucket" && !bucket_seen_)) failMissingObject(key);
    if (response.status == 416) failShortObject(key);
    complaint.raise("read " + key);
  }

  void makeBucket() {
    // The first region is the only one that must not be named.
    const std::string body = region() == "us-east-1"
                                 ? ""
                                 : fmt::format(
                                       "<CreateBucketConfiguration><LocationConstraint>{}</LocationConstraint>"
                                       "</CreateBucketConfiguration>",
                                       escapeUrlPart(region()));
    const Complaint complaint(send(request("PUT", bucket_, body)));
    if (complaint.status != 200 && complaint.code != "BucketAlreadyOwnedByYou") complaint.raise("make the bucket");
  }

  void removeBatch(std::span<const std::string> keys) {
    pugi::xml_document document;
    pugi::xml_node batch = document.append_child("Delete");
    batch.append_child("Quiet").text() = true;
    for (const std::string& key : keys) {
      batch.append_child("Object").append_child("Key").text() = (location_.prefix + key).c_str();
    }
    std::ostringstream text;
    document.save(text, "", pugi::format_raw);
    const std::string body = std::move(text).str();
    HttpRequest deletion = request("POST", bucket_ + "?delete=", body);
    deletion.headers.push_back("Content-MD5: " + toBase64(digest(EVP_md5(), body)));
    // The status is 200 even if some keys failed.
    for (const pugi::xml_node error :
         parse(document, send(deletion), "DeleteResult", "remove objects").children("Error")) {
      const Complaint complaint(error);
      if (complaint.code != "NoSuchKey") complaint.raise("remove " + printable(error.child_value("Key")));
    }
  }

  S3Location location_;
  std::string bucket_;  // as the start of a target
  std::string session_token_ = environmentVariable("AWS_SESSION_TOKEN");
  Duration listing_lag_ = configuredListingLag();
  bool tls_;
  bool bucket_seen_ = false;
  HttpService service_;
};

}  // namespace

std::unique_ptr<Store> makeS3Store(std::string_view location) {
  return std::make_unique<S3Store>(parseLocation(location));
}

}  // namespace sheaf
