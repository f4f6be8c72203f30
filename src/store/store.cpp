#include "base/error.h"
#include "store/backends.h"

namespace sheaf {

std::unique_ptr<Store> openStore(const std::string& location) {
  if (location.starts_with("s3://")) fail(Fault::kUsage, "an S3 location names its server: write s3:URL/BUCKET/PREFIX");
  if (location.starts_with("s3:")) return makeS3Store(std::string_view(location).substr(3));
  if (location.find("://") != std::string::npos) fail(Fault::kUsage, "a store is a directory or s3:URL/BUCKET/PREFIX");
  return makeDirectoryStore(location);
}

void failMissingObject(const std::string& key) { fail(Fault::kNotFound, "object {} is missing from the store", key); }

void failShortObject(const std::string& key) { fail(Fault::kDamaged, "object {} is cut short", key); }

}  // namespace sheaf
