#include "store/s3/client.h"

#include <algorithm>

#include "base/warnings.h"
#include "store/layout.h"
#include "store/s3/checksums.h"
#include "store/s3/reply.h"
#include "store/write_blocked.h"

namespace sheaf {
namespace {

constexpr Duration kBlockLimit = 15s;
constexpr int kBlocksWaitedOut = 3;

std::string regionOf(const AwsProfile& profile) {
  const std::string region = profile.setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region");
  if (region != escapeUrlPart(region))
    fail(Fault::kUsage, "{:?} is not a region; is there a line break in it?", region);
  return region.empty() ? "us-east-1" : region;
}

}  // namespace

S3Client::S3Client(std::string_view location, const AwsProfile& profile)
    : address_(parseS3Address(location, profile)),
      region_(regionOf(profile)),
      keys_(profile),
      tls_(std::ranges::all_of(address_.endpoints, [](const auto& url) { return url.starts_with("https:"); })),
      service_({.name = "the S3 store",
                .endpoints = address_.endpoints,
                .connection = {.ca_file = profile.setting({"AWS_CA_BUNDLE"}, "ca_bundle"),
                               .aws_scope = fmt::format("aws:amz:{}:s3", region_)},
                // One key for all processes would lie on one set of disks.
                .probe = objectRequest("GET", "probe-" + randomName()),
                .stall_limit = kStallLimit,
                .refusal = s3Refusal,
                .is_declined = s3Declines,
                .is_own_refusal = isStoresOwnRefusal,
                .block_limit = kBlockLimit,
                .write_witness = std::bind_front(&S3Client::writeWitness, this),
                .warn = warnUser,
                .ping = "/minio/health/live"}) {}

// Without TLS only the signed hash keeps somebody on the way from changing the body.
bool S3Client::signsBody(ByteView body) const { return !tls_ || body.size() < kOffloadHashFromBytes; }

HttpRequest S3Client::request(const char* method, std::string target, ByteView body) const {
  const std::string hash = signsBody(body) ? sha256Hex(body) : "UNSIGNED-PAYLOAD";
  HttpRequest made{method, std::move(target), {"x-amz-content-sha256: " + hash}, body};
  if (made.onlyReads()) made.when_late = WhenLate::kGoesAgain;
  if (!made.onlyReads()) made.headers.emplace_back("Content-Type: application/octet-stream");
  return made;
}

HttpRequest S3Client::objectRequest(const char* method, const std::string& key, ByteView body) const {
  HttpRequest made = request(method, address_.objectTarget(key), body);
  made.of_object = true;
  return made;
}

HttpService::Ask S3Client::signing(HttpService::Ask ask) {
  return [this, ask = std::move(ask)](HttpRequest request) {
    const auto attempt = [&] {
      request.keys = keys_.current();
      service_.signProbesWith(request.keys);
      return ask(request);
    };
    HttpResponse response = attempt();
    if (S3Error(response).refusesKeys() && keys_.renew(request.keys)) response = attempt();
    // MinIO no longer knows keys that have expired.
    if (const S3Error error(response); error.knowsNoSuchKeys() && (bucket_seen_ || !request.keys.token.empty())) {
      fail(Fault::kExpired, "the S3 store no longer knows these keys: {} (Renew the credentials)", error.text());
    }
    bucket_seen_ |= response.status != 0 && response.status < 300;
    if (response.status != 0 && response.status < 300) server_ = response.header("server");
    const std::string version = response.header("x-amz-version-id");
    versioned_ |= !version.empty() && version != "null";
    return response;
  };
}

HttpResponse S3Client::send(const HttpRequest& request) {
  for (int blocks = 1;; ++blocks) {
    try {
      return signing([this](const HttpRequest& signed_request) { return service_.send(signed_request); })(request);
    } catch (const WriteBlocked&) {
      if (request.once || leaves_blocked_writes_ || blocks == kBlocksWaitedOut) throw;
    }
  }
}

// A part of an upload that is never completed. Keys that may not begin it have had a prompt answer all the same.
void S3Client::writeWitness(uint64_t bytes, const HttpService::Ask& ask) {
  const std::string target = address_.objectTarget(stored::kMarkers.key("probe-" + randomName()));
  const HttpService::Ask send = signing(ask);
  pugi::xml_document answer;
  answer.load_string(send(request("POST", target + "?uploads=")).body.c_str());
  const std::string id = escapeUrlPart(answer.document_element().child_value("UploadId"));
  if (id.empty()) return;
  const Bytes zeros(bytes, '\0');
  HttpRequest part = request("PUT", fmt::format("{}?partNumber=1&uploadId={}", target, id), zeros);
  part.weight = bytes;
  send(part);
  send(request("DELETE", fmt::format("{}?uploadId={}", target, id)));
}

void S3Client::awaitListings() {
  // Keys that may not list learn it from a read without a version.
  const std::string query = "?list-type=2&max-keys=1&prefix=" + escapeUrlPart(address_.prefix);
  if (send(request("GET", address_.bucketTarget() + query)).status != 200)
    send(objectRequest("HEAD", stored::kConfig.key()));
}

HttpResponse S3Client::tryAt(size_t endpoint, const HttpRequest& made) {
  return signing([&](const HttpRequest& signed_request) { return service_.tryAt(endpoint, signed_request); })(made);
}

}  // namespace sheaf
