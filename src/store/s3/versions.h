#pragma once

#include "store/s3/address.h"
#include "store/versions.h"

namespace sheaf {

// Signs and sends a request, with the MD5 of its body. `result` is as in HttpRequest.
using S3Send =
    std::function<HttpResponse(const char* method, const std::string& target, ByteView body, const char* result)>;

std::unique_ptr<BucketVersions> makeS3Versions(S3Address address, S3Send send);

}  // namespace sheaf
