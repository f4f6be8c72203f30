#include "store/s3/unreadable.h"

#include "base/error.h"
#include "store/s3/reply.h"

namespace sheaf {
namespace {

constexpr Duration kDamagedAfter = 30s;
constexpr int kLeastFailures = 8;
constexpr Duration kPauseBetweenTries = 2s;
constexpr Duration kDamageRemembered = 10min;
// A store that is unwell gets no extra requests for this long.
constexpr Duration kRest = 5s;
// It says 503 while any erasure set has too few drives to read. A server that does not know the path cannot
// show that it is whole: SeaweedFS, too, fails single objects while a volume server is down.
const std::string kReadQuorum = "/minio/health/cluster/read";

bool isServed(const HttpResponse& response) { return response.status == 200 || response.status == 206; }

bool isUndecoded(const HttpResponse& response) { return response.cut_after == 0U || S3Error(response).cannotDecode(); }

}  // namespace

bool UnreadableObjects::isSuspect(const HttpResponse& response) const {
  if (unwell_at_ && now() - *unwell_at_ < kRest) return false;
  return response.cut_after || S3Error(response).cannotDecode();
}

void UnreadableObjects::examine(const std::string& key, uint64_t first, std::optional<uint64_t> last) {
  std::erase_if(damaged_, [](const auto& entry) { return now() - entry.second > kDamageRemembered; });
  const Instant began = now();
  if (!isWellAfter(began - kPauseBetweenTries)) return;
  for (int failures = 1;; ++failures) {
    HttpResponse response;
    for (size_t endpoint = 0; endpoint < server_.endpoints; ++endpoint) {
      // A network may break answers off too. Then the rest can be read.
      do {
        response = server_.read(endpoint, key, fmt::format("{}-{}", first, last ? std::to_string(*last) : ""));
        first += response.cut_after.value_or(0);
      } while (response.cut_after > 0U && first <= last.value_or(kMaxObjectBytes));
      if (!isUndecoded(response)) return;
    }
    if (!isWellAfter(now())) return;
    if (damaged_.contains(key) || (failures >= kLeastFailures && now() - began >= kDamagedAfter)) {
      damaged_[key] = now();
      fail(Fault::kDamaged, "the S3 store serves other objects, but keeps failing to read {} ({})", key,
           response.cut_after ? "it breaks the answer off" : S3Error(response).code);
    }
    sleepFor(kPauseBetweenTries);
  }
}

// Those who ask at once share one look.
bool UnreadableObjects::isWellAfter(Instant moment) {
  const Budget::Lease turn = looking_.take();
  if (unwell_at_ && now() - *unwell_at_ < kRest) return false;
  if (well_at_ && *well_at_ >= moment) return true;
  const Instant began = now();
  for (size_t endpoint = 0; endpoint < server_.endpoints; ++endpoint) {
    if (isWell(endpoint)) continue;
    unwell_at_ = now();
    return false;
  }
  well_at_ = began;
  return true;
}

bool UnreadableObjects::isWell(size_t endpoint) const {
  const HttpResponse config = server_.read(endpoint, "config", "0-0");
  // One of the two may be what has rotted.
  const bool is_lost = config.status == 404 || isUndecoded(config);
  if (!isServed(config) && !(is_lost && isServed(server_.read(endpoint, "twin/config", "0-0")))) return false;
  return server_.get(endpoint, kReadQuorum).status == 200;
}

}  // namespace sheaf
