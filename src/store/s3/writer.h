#pragma once

#include "store/s3/client.h"
#include "store/s3/hollow_objects.h"
#include "store/s3/late_completions.h"
#include "store/s3/refused_writes.h"
#include "store/s3/upload.h"

namespace sheaf {

// The calls of Store that write an object.
class S3Writer {
 public:
  // `store` tells whether an upload has made its object.
  S3Writer(S3Client& client, Store& store);

  // A key that is written twice can be lost: while a member is down, MinIO lays the second version out in another way,
  // and cannot choose between the two once the member is back. A PUT may arrive twice, but all the requests of one
  // upload make one version. An empty object has no layout, and the config is replaced by design. What a run
  // can store under any key risks one PUT, which is never sent again (journal/fixed-costs.md).
  void put(const std::string& key, ByteView bytes);
  HttpResponse putPlainly(const std::string& key, ByteView bytes, const std::vector<std::string>& headers);
  std::unique_ptr<Upload> begin(const std::string& key);
  // A member of MinIO knows only of those that were begun through it.
  std::vector<Store::OpenUpload> openUploads();
  // It leaves one that may have become an object: SeaweedFS can go on listing that, and would free the object's bytes.
  void dropUpload(const Store::OpenUpload& upload);
  // Before their removal: aborts the uploads whose late completions could bring them back.
  void endUploadsOf(const std::vector<std::string>& keys);

 private:
  // Throws KeySpent unless the answer is clear.
  void putOnce(const std::string& key, ByteView bytes);
  S3Object object(const std::string& key);
  // SeaweedFS answers a second completion by freeing the parts, which are the object's bytes.
  bool completeOnce(const std::string& key, const S3Completion& completion);
  bool confirm(const std::string& key, std::string_view upload_id, std::span<const uint64_t> part_offsets);
  bool mayBeginAgain(const std::string& key) const;
  bool seemsToExist(const std::string& key);
  bool hasMade(const std::string& key, const S3Completion& completion);
  bool mayBeObject(const Store::OpenUpload& upload);
  std::vector<Store::OpenUpload> uploadsThrough(const HttpService::Ask& ask, const std::string& key = {});
  void abort(const Store::OpenUpload& upload);
  std::string targetOf(const Store::OpenUpload& upload) const;
  bool answers(RefusedWrites::Witness witness);
  HttpResponse sendWrite(const HttpRequest& write);
  void makeBucket();

  S3Client& client_;
  Store& store_;
  bool md5_;
  Instant careful_until_;
  // The completions without a clear answer, of keys that are not a run's. A hold that it has written stays with none.
  std::map<std::string, size_t> undecided_;
  HollowObjects hollow_{client_};
  LateCompletions late_{[this](const std::string& key) { return seemsToExist(key); }};
  RefusedWrites refusals_{[this](RefusedWrites::Witness witness) { return answers(witness); }};
};

}  // namespace sheaf
