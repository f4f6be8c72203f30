#pragma once

#include "store/s3/client.h"

namespace sheaf {

// The calls of Store that remove objects, or all versions of one.
class S3Remover {
 public:
  explicit S3Remover(S3Client& client) : client_(client) {}

  void remove(const std::vector<std::string>& keys);
  void ignoreDeniedRemovals();
  bool purge(const std::string& key);
  // Credentials that may not ask still see the version ids of what they read and write.
  std::optional<bool> keepsVersions();

 private:
  struct ObjectVersion {
    std::string key;
    std::string version;  // empty for the current one
    bool is_marker = false;
  };

  // The first page of them, delete markers included.
  // False if one may be left.
  bool removeVersions(const std::string& key);
  std::vector<ObjectVersion> versionsOf(const std::string& key);
  void removeBatch(const std::vector<ObjectVersion>& objects);
  // The status is 200 even if some keys failed.
  static void requireRemoved(const HttpResponse& response);

  S3Client& client_;
  bool ignores_denials_ = false;
};

}  // namespace sheaf
