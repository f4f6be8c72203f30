#pragma once

#include "store/s3/client.h"
#include "store/s3/refused_writes.h"
#include "store/s3/upload.h"

namespace sheaf {

// The calls of Store that write an object.
class S3Writer {
 public:
  // `store` tells whether an upload whose answer was lost has made its object.
  S3Writer(S3Client& client, Store& store);

  // A key that is written twice can be lost: while a member is down, MinIO lays the second version out in another way,
  // and cannot choose between the two once the member is back. Any request may arrive twice, but all those of one
  // upload make one version. An empty object has no layout, and the config is replaced by design.
  void put(const std::string& key, ByteView bytes);
  HttpResponse putPlainly(const std::string& key, ByteView bytes, const std::vector<std::string>& headers);
  std::unique_ptr<Upload> begin(const std::string& key);
  // A member of MinIO knows only of those that were begun through it.
  std::vector<Store::OpenUpload> openUploads();
  void dropUpload(const Store::OpenUpload& upload);

 private:
  S3Object object(const std::string& key);
  bool answers(RefusedWrites::Witness witness);
  // `refused` tells whether the first answer was that of a lost folder.
  HttpResponse sendWrite(const HttpRequest& write, bool* refused = nullptr);
  std::string checksumHeader(std::span<const ByteView> bytes) const;
  void makeBucket();

  S3Client& client_;
  Store& store_;
  bool md5_;
  RefusedWrites refusals_{[this](RefusedWrites::Witness witness) { return answers(witness); }};
};

}  // namespace sheaf
