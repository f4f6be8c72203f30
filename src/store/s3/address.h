#pragma once

#include <string>
#include <vector>

#include "store/s3/credentials.h"

namespace sheaf {

// Where requests for an S3 store go.
struct S3Address {
  std::vector<std::string> endpoints;  // with virtual-host addresses, the bucket is in their host names
  std::string bucket_path;             // otherwise "/bucket", escaped
  std::string prefix;                  // of keys: empty, or it ends in '/'

  // The target of a request to the bucket, and of one for an object.
  std::string bucketTarget() const { return bucket_path.empty() ? "/" : bucket_path; }
  std::string objectTarget(const std::string& key) const;
};

// The endpoints and the path of what follows "s3:".
std::pair<std::string, std::string> splitS3Location(std::string_view text);
// The same store through each of its endpoints alone, as locations with "s3:".
std::vector<std::string> locationsByEndpoint(std::string_view text);
// "URL/bucket/prefix", where the URL may name several hosts. Throws Error(kUsage).
S3Address parseS3Address(std::string_view text, const AwsProfile& profile);

}  // namespace sheaf
