#include "store/s3/hollow_objects.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/fiber.h"
#include "store/layout.h"
#include "store/s3/unreadable.h"

namespace sheaf {
namespace {

constexpr size_t kReadsAtOnce = 16;
// A network may break an answer off too.
constexpr int kTries = 3;
constexpr Duration kPauseBetweenTries = 250ms;

// A balancer may give the server any name, but must pass the id on. MinIO's is two UUIDs with a dot between, in Base64.
bool isMinioUpload(std::string_view id) {
  constexpr size_t kUuidBytes = 36;
  std::string text;
  return absl::WebSafeBase64Unescape(std::string(id), &text) && text.size() > 2 * kUuidBytes && text[8] == '-' &&
         text[kUuidBytes] == '.';
}

// MinIO breaks its answer off at a part that it lacks, and a balancer may make any failure of that.
bool isDenial(const HttpResponse& response) {
  return response.status == 404 || response.cut_after || UnreadableObjects::mayBeOfObject(response);
}

}  // namespace

bool HollowObjects::lacksPart(const std::string& key, std::string_view upload_id,
                              std::span<const uint64_t> part_offsets) {
  if (!isMinioUpload(upload_id) || hasOneDrive()) return false;
  bool lacks = false;
  parallelFor((part_offsets.size() + 1) / 2, kReadsAtOnce, [&](size_t pair) {
    // Two bytes, on either side of where the parts meet.
    const bool is_alone = 2 * pair + 1 == part_offsets.size();
    const uint64_t last = part_offsets[is_alone ? 2 * pair : 2 * pair + 1];
    if (!lacks && !serves(key, is_alone ? last : last - 1, last)) lacks = true;
  });
  return lacks;
}

// Such a server removes a part itself, under the upload's lock, so that nothing comes late.
bool HollowObjects::hasOneDrive() {
  const Budget::Lease turn = asking_.take();
  if (!has_one_drive_) {
    has_one_drive_ =
        client_.address().endpoints.size() == 1 &&
        client_.tryAt(0, client_.request("GET", "/minio/health/cluster")).header("x-minio-write-quorum") == "1";
  }
  return *has_one_drive_;
}

bool HollowObjects::serves(const std::string& key, uint64_t first, uint64_t last) {
  HttpRequest read = client_.objectRequest("GET", key);
  read.headers.push_back(fmt::format("Range: bytes={}-{}", first, last));
  const auto ask = client_.signing([this](const HttpRequest& made) { return client_.service().send(made, isDenial); });
  for (int tries = 1; isDenial(ask(read)); ++tries) {
    if (tries == kTries) return false;
    sleepFor(kPauseBetweenTries);
    // It waits for the end of an outage.
    client_.send(client_.objectRequest("HEAD", stored::kConfig.key()));
  }
  return true;
}

}  // namespace sheaf
