#pragma once

// What an S3 server's answers mean.

#include <pugixml.hpp>

#include "store/http/message.h"

namespace sheaf {

// S3's own limit for one PutObject.
constexpr uint64_t kMaxObjectBytes = 5 * kGiB;

// An <Error> element. Servers agree on its code more than on the status.
struct S3Error {
  explicit S3Error(pugi::xml_node error);
  // Of a successful response, it has only the status.
  explicit S3Error(const HttpResponse& response);

  bool passing() const;
  // MinIO has too few sound parts of an object, or of its metadata. Its drives may be down, or the bytes have rotted.
  bool cannotDecode() const;
  bool expired() const;
  bool knowsNoSuchKeys() const { return code == "InvalidAccessKeyId" || code == "InvalidTokenId"; }
  // Newer keys may help.
  bool refusesKeys() const { return expired() || knowsNoSuchKeys() || code == "SignatureDoesNotMatch"; }
  // MinIO keeps prefixes as folders, and a removal takes the empty ones along. So it can answer a
  // write that had just made its folder, though nothing is wrong with the write.
  bool lostFolder() const { return code == "AccessDenied" || code == "NoSuchKey"; }
  std::string text() const;
  [[noreturn]] void raise(const std::string& action) const;

  long status = 0;
  std::string code;
  std::string message;
  std::string endpoint;  // where the server says that the bucket is
  std::string region;
  std::string route;  // the response's
};

// Why `request` should be sent again, if it should. That includes a success that is not the store's own answer, as
// when a filter in front of it answers with a web page.
std::optional<std::string> s3Refusal(const HttpRequest& request, const HttpResponse& response);

// For a write that carried a CRC32C: whether the server has stored it without saying that it checked that.
bool ignoresCrc32c(const HttpResponse& response);

// The code of the error that is the response's body. It may follow a status of 200.
std::string errorCodeIn(const HttpResponse& response);
// Whether the store itself has ended the request with an error, and not something in its place.
bool isStoresOwnRefusal(const HttpResponse& response);
// Whether the store says that it has not taken the request on. After any other refusal it may have done it all.
bool s3Declines(const HttpRequest& request, const HttpResponse& response);

// The top element of a successful answer, which AWS names `root`. Throws on any other.
pugi::xml_node parseS3Answer(pugi::xml_document& document, const HttpResponse& response, const char* root,
                             const std::string& action);

// The part of an object that a response holds.
struct ContentRange {
  uint64_t offset = 0;
  uint64_t object_size = 0;
};
// By its Content-Range, whatever its status: some servers say 200 of a part. Nothing if that does not fit the body.
std::optional<ContentRange> contentRange(const HttpResponse& response);

}  // namespace sheaf
