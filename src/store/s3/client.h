#pragma once

#include "store/http/service.h"
#include "store/s3/address.h"
#include "store/s3/credentials.h"

namespace sheaf {

// Makes, signs and sends the requests of one store, and keeps what their answers tell of the server.
class S3Client {
 public:
  static constexpr Duration kStallLimit = 30s;

  S3Client(std::string_view location, const AwsProfile& profile);

  const S3Address& address() const { return address_; }
  const std::string& region() const { return region_; }
  HttpService& service() { return service_; }
  bool hasSeenBucket() const { return bucket_seen_; }
  bool hasSeenVersions() const { return versioned_; }
  // These two go by a server's own word, since a balancer in front of MinIO may give any other.
  bool bearsRepeatedWrites() const { return server_ == "AmazonS3" || server_.starts_with("Ceph Object Gateway"); }
  bool speaksWithMinio() const { return server_.starts_with("MinIO"); }
  bool leavesBlockedWrites() const { return leaves_blocked_writes_; }
  void leaveBlockedWrites() { leaves_blocked_writes_ = true; }

  bool signsBody(ByteView body) const;
  HttpRequest request(const char* method, std::string target, ByteView body = {}) const;
  HttpRequest objectRequest(const char* method, const std::string& key, ByteView body = {}) const;
  // Signs what goes through `ask`, and tries once more with new keys if the server refuses those.
  HttpService::Ask signing(HttpService::Ask ask);
  HttpResponse send(const HttpRequest& request);
  HttpResponse tryAt(size_t endpoint, const HttpRequest& made);
  // SeaweedFS denies every version while its gateway is without the filer, and only its listings fail. So a version is
  // absent only if it is denied again after this. Throws Error(kUnavailable).
  void awaitListings();

 private:
  void writeWitness(uint64_t bytes, const HttpService::Ask& ask);

  S3Address address_;
  std::string region_;
  AwsKeySource keys_;
  bool tls_;
  bool bucket_seen_ = false;
  std::string server_;  // as it has last called itself
  bool versioned_ = false;
  bool leaves_blocked_writes_ = false;
  HttpService service_;
};

}  // namespace sheaf
