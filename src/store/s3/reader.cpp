#include "store/s3/reader.h"

#include <charconv>

#include "base/retry.h"
#include "store/key.h"
#include "store/limited_wait.h"
#include "store/s3/checksums.h"
#include "store/s3/lister.h"
#include "store/s3/reply.h"
#include "store/side_by_side.h"

namespace sheaf {
namespace {

constexpr int kRecalledDays = 7;
constexpr Duration kSeenStands = 1min;
constexpr size_t kMostSeen = 4096;

std::string restoreRequest(RecallTier tier, bool with_days) {
  constexpr std::array kTiers{"Standard", "Bulk", "Expedited"};
  return fmt::format(
      "<RestoreRequest xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">{}"
      "<GlacierJobParameters><Tier>{}</Tier></GlacierJobParameters></RestoreRequest>",
      with_days ? fmt::format("<Days>{}</Days>", kRecalledDays) : "", kTiers.at(static_cast<size_t>(tier)));
}

}  // namespace

Bytes S3Reader::get(const std::string& key) { return getWhole(key, Patience::kFull); }

std::optional<Bytes> S3Reader::getUnlessStuck(const std::string& key) {
  std::optional<Bytes> bytes;
  tolerate(Fault::kUnreadable, [&] { bytes = getWhole(key, Patience::kNone); });
  return bytes;
}

Bytes S3Reader::getRange(const std::string& key, uint64_t offset, uint64_t size) {
  if (offset > kMaxObjectBytes || size > kMaxObjectBytes) failShortObject(key);
  // HTTP has no empty range.
  if (size == 0) return (offset == 0 ? get(key) : getRange(key, offset - 1, 1)).substr(0, 0);
  HttpRequest read = readRequest("GET", key);
  read.weight = size;
  read.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + size - 1));
  HttpResponse response = fetch(read, key, offset, offset + size - 1, Patience::kFull);
  if (response.status != 200 && response.status != 206) failRead(response, key);
  return cut(response, key, offset, size);
}

HttpResponse S3Reader::head(const std::string& key) {
  const auto isAnswered = [](const HttpResponse& failed) { return failed.status != 0; };
  const auto ask = [&](const HttpRequest& signed_head) { return client_.service().send(signed_head, isAnswered); };
  return client_.signing(ask)(readRequest("HEAD", key));
}

S3Reader::Seen S3Reader::lookBeforeReading(const std::string& key) {
  if (const auto known = seen_.find(key); known != seen_.end() && now() - known->second.time < kSeenStands)
    return known->second;
  const HttpResponse shown = head(key);
  const std::string tier = shown.header("x-amz-storage-class");
  const Seen seen{now(), tier == "STANDARD" ? "" : tier, !shown.header("x-amz-restore").empty()};
  requireNoRecall(key, seen);
  if (!seen.other_class.empty() && shown.header("content-length") == "0")
    fail(Fault::kArchived, "{} is in the storage class {}", key, printable(tier));
  if (seen_.size() >= kMostSeen) seen_.clear();
  return seen_[key] = seen;
}

// A site may give a class on disk such a name, and a server may not tell that a recall has ended.
void S3Reader::requireNoRecall(const std::string& key, const Seen& seen) const {
  if (archives_.contains(seen.other_class) && !seen.shows_recall && !may_recall_)
    fail(Fault::kArchived, "{} is in the storage class {}", key, printable(seen.other_class));
}

uint64_t S3Reader::size(const std::string& key) {
  const HttpResponse shown = head(key);
  const std::string length = shown.header("content-length");
  uint64_t size = 0;
  if (shown.status == 200 && std::from_chars(length.data(), length.data() + length.size(), size).ec == std::errc())
    return size;
  // An answer to HEAD has no body, so only a read tells a missing object from a rotten one, or from no bucket.
  HttpRequest read = readRequest("GET", key);
  read.headers.emplace_back("Range: bytes=0-0");
  HttpResponse response;
  if (shown.status == 404) {
    bool is_listed = false;
    askAtOnce({[&] { response = askHosts(read, key, 0, 0, Patience::kFull); }, [&] { is_listed = isListed(key); }});
    if (response.status == 404 && is_listed) response = insistOnListed(read, key, 0, 0, Patience::kFull);
  } else {
    response = fetch(read, key, 0, 0, Patience::kFull);
  }
  if (response.status == 416) return 0;
  if (response.status != 200 && response.status != 206) failRead(response, key);
  return contentRange(response).value().object_size;
}

std::optional<Time> S3Reader::writtenAt(const std::string& key) {
  std::tm parts{};
  if (::strptime(head(key).header("last-modified").c_str(), "%a, %d %b %Y %T", &parts) == nullptr) return std::nullopt;
  return Time{::timegm(&parts)};
}

bool S3Reader::isOffline(const std::string& key) {
  return !tolerate(Fault::kArchived, [&] { getRange(key, 0, 1); });
}

void S3Reader::recall(const std::string& key, RecallTier tier) {
  const auto ask = [&](bool with_days) {
    const std::string body = restoreRequest(tier, with_days);
    HttpRequest restore =
        client_.request("POST", client_.address().objectTarget(key) + "?restore=" + versionQuery('&', key), body);
    restore.headers.push_back(md5Header({&restore.body, 1}));
    const S3Error answer(client_.send(restore));
    return answer.status < 300 || answer.code == "RestoreAlreadyInProgress" ? std::nullopt : std::optional(answer);
  };
  const std::optional<S3Error> refusal = ask(/*with_days=*/true);
  // Intelligent-Tiering moves the object itself back, and refuses a number of days.
  if (!refusal || (refusal->status == 400 && !ask(/*with_days=*/false))) return;
  if (isOffline(key)) refusal->raise("recall " + key);
}

Bytes S3Reader::getWhole(const std::string& key, Patience patience) {
  HttpResponse response = fetch(readRequest("GET", key), key, 0, std::nullopt, patience);
  if (response.status != 200) failRead(response, key);
  return cut(response, key, 0, contentRange(response).value().object_size);
}

Bytes S3Reader::cut(HttpResponse& response, const std::string& key, uint64_t offset, uint64_t size) {
  const ContentRange range = contentRange(response).value();
  if (offset + size > range.object_size) failShortObject(key);
  if (range.offset > offset || range.offset + response.body.size() < offset + size) {
    fail(Fault::kFailed, "the S3 store has sent another part of {} than was asked for", key);
  }
  return response.body.size() == size ? std::move(response.body) : response.body.substr(offset - range.offset, size);
}

std::string S3Reader::versionQuery(char separator, const std::string& key) const {
  return choice_ ? fmt::format("{}versionId={}", separator, escapeUrlPart(choice_(key))) : "";
}

HttpRequest S3Reader::readRequest(const char* method, const std::string& key) const {
  HttpRequest made = client_.objectRequest(method, key);
  made.target += versionQuery('?', key);
  return made;
}

UnreadableObjects::Server S3Reader::singleTries() {
  const auto read = [this](size_t endpoint, const std::string& key, const std::string& range) {
    HttpRequest made = readRequest("GET", key);
    made.headers.push_back("Range: bytes=" + range);
    return client_.tryAt(endpoint, made);
  };
  const auto get = [this](size_t endpoint, const std::string& target) {
    return client_.tryAt(endpoint, client_.request("GET", target));
  };
  return {client_.address().endpoints.size(), read, get, [this](const std::string& key) { return isListed(key); }};
}

HttpResponse S3Reader::fetch(const HttpRequest& read, const std::string& key, uint64_t first,
                             std::optional<uint64_t> last, Patience patience) {
  HttpResponse response = askHosts(read, key, first, last, patience);
  if (response.status != 404 || !isListed(key)) return response;
  return insistOnListed(read, key, first, last, patience);
}

HttpResponse S3Reader::askHosts(const HttpRequest& read, const std::string& key, uint64_t first,
                                std::optional<uint64_t> last, Patience patience) {
  const bool is_bundle = kindOfKey(key).holds_contents;
  const bool looks = stored::kLargeBundles.has(key) || (is_bundle && looks_at_all_bundles_);
  const Seen seen = looks ? lookBeforeReading(key) : Seen();
  Budget::Lease trial;
  if (!tried_classes_.contains(seen.other_class) && !seen.shows_recall) trial = trying_.take();
  if (tried_classes_.contains(seen.other_class)) trial.release();
  requireNoRecall(key, seen);
  const auto isOnItsWay = [&](const HttpResponse& failed) {
    return (looks ? !seen.other_class.empty() : is_bundle) && S3Error(failed).code == "RequestTimeout";
  };
  const Instant began = now();
  bool suspect = false;
  bool may_be_own = false;
  std::optional<LimitedWait> waiting;
  const auto isSuspect = [&](const HttpResponse& failed) {
    if (isOnItsWay(failed)) return true;
    // A request leaves an endpoint sooner if that is silent to probes too.
    may_be_own = UnreadableObjects::mayBeOfObject(failed) && (!failed.silent || now() - began >= S3Client::kStallLimit);
    if (may_be_own) waiting.emplace();
    return suspect = unreadable_.isSuspect(key, failed);
  };
  HttpResponse response;
  std::optional<Error> outage;
  try {
    response = client_.signing(
        [&](const HttpRequest& signed_read) { return client_.service().send(signed_read, isSuspect); })(read);
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnavailable || !may_be_own) throw;
    outage = error;
  }
  if (!seen.shows_recall) tried_classes_.insert(seen.other_class);
  trial.release();
  if (isOnItsWay(response) && !looks) {
    looks_at_all_bundles_ = true;
    if (lookBeforeReading(key).other_class.empty()) return askHosts(read, key, first, last, patience);
  }
  if (isOnItsWay(response)) {
    archives_.insert(looks ? seen.other_class : seen_.at(key).other_class);
    fail(Fault::kArchived, "{} is being recalled", key);
  }
  if (suspect || outage) unreadable_.examine(key, first, last, patience);
  if (outage) throw Error(*outage);
  if (suspect) response = client_.send(read);
  if (response.status == 404 && choice_) {
    client_.awaitListings();
    response = client_.send(read);
  }
  // A member of MinIO that has just started, and sees too few of the others, denies objects that they hold.
  if (response.status != 404) return response;
  client_.service().askEach([&](const HttpService::Ask& ask) {
    if (HttpResponse other = client_.signing(ask)(read); other.status < 300) response = std::move(other);
  });
  return response;
}

HttpResponse S3Reader::insistOnListed(const HttpRequest& read, const std::string& key, uint64_t first,
                                      std::optional<uint64_t> last, Patience patience) {
  // It may just have been written, and then removed.
  HttpResponse response = client_.send(read);
  if (response.status != 404 || !isListed(key)) return response;
  const LimitedWait waiting;
  unreadable_.examine(key, first, last, patience);
  response = client_.send(read);
  if (response.status != 404 || !isListed(key)) return response;
  fail(patience == Patience::kNone ? Fault::kUnreadable : Fault::kUnavailable,
       "the S3 store lists {}, but does not serve it: is one of its servers down?", key);
}

// The plain listing tells nothing of an older version.
bool S3Reader::isListed(const std::string& key) {
  bool is_listed = false;
  if (!choice_) tolerate(Fault::kDenied, [&] { is_listed = S3Lister(client_).shows(key); });
  return is_listed;
}

void S3Reader::failRead(const HttpResponse& response, const std::string& key) const {
  const S3Error error(response);
  if (error.code == "NoSuchKey" || (error.code == "NoSuchBucket" && !client_.hasSeenBucket())) failMissingObject(key);
  if (error.code == "NoSuchVersion") failMissingObject(key);
  if (response.status == 416) failShortObject(key);
  error.raise("read " + key);
}

}  // namespace sheaf
