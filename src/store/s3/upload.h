#pragma once

#include <functional>
#include <memory>

#include "store/http/message.h"
#include "store/store.h"

namespace sheaf {

// The request that makes an object of an upload's parts.
struct S3Completion {
  std::string query;
  std::string body;
  size_t endpoint = 0;  // that took the last part
  uint64_t size = 0;    // of the object
  ByteView bytes;       // of the object, if they are still at hand
};

// What a multipart upload needs of its store, for one key.
struct S3Object {
  std::string key;
  // The store's own, for all objects: writes carry an MD5, and no CRC32C. It is set once a server ignores the latter.
  bool& uses_md5;
  // Sends a request for the object. `query` is escaped, and its parameters are in order. `result` is
  // HttpRequest's.
  std::function<HttpResponse(const char* method, const std::string& query, std::vector<std::string> headers,
                             const char* result)>
      send;
  // The same for a part, with the headers that guard it. Throws WriteBlocked once a sending has ended without the
  // store's own answer. It is KeySpent unless the store is sitting on the key.
  std::function<HttpResponse(const std::string& query, const std::vector<std::string>& checksums,
                             std::span<const ByteView> part, WhenLate when_late)>
      send_part;
  // Sends it once. False if the store has dropped the upload. Throws WriteBlocked if nobody knows what came of it.
  std::function<bool(const S3Completion& completion)> complete;
  // After that: whether the object has all its parts, which begin at those offsets. If not, it counts as dropped.
  std::function<bool(std::string_view upload_id, std::span<const uint64_t> part_offsets)> confirm;
  // After a drop or a block, whether another upload may take this one's place.
  std::function<bool()> may_begin_again;
};

std::unique_ptr<Upload> makeS3Upload(S3Object object);

// Whether the store says that it does not have the upload, or not all of it.
bool isDroppedUpload(const HttpResponse& response);

// Store::openUploads(), for the keys that begin with `prefix`. `get` asks the bucket. With `start`, they go on with
// that.
std::vector<Store::OpenUpload> listUploads(const std::function<HttpResponse(const std::string& query)>& get,
                                           const std::string& prefix, const std::string& start = {});

// Store::put() as an upload of one part, which must not be empty. Throws WriteBlocked if its completion is undecided.
void putByUpload(const S3Object& object, ByteView bytes);

}  // namespace sheaf
