#include "store/s3/upload.h"

#include <sstream>

#include "base/error.h"
#include "store/s3/reply.h"

namespace sheaf {
namespace {

class S3Upload final : public Upload {
 public:
  explicit S3Upload(S3Object object) : object_(std::move(object)) {}

  void append(ByteView part) override {
    if (id_.empty()) create();
    const std::string checksum = object_.checksum(part);
    const HttpResponse response =
        object_.send("PUT", fmt::format("partNumber={}&uploadId={}", count_ + 1, id_), {checksum}, part);
    failIfDropped(response);
    if (response.status != 200) S3Error(response).raise("write " + object_.key);
    pugi::xml_node entry = parts_.append_child("Part");
    if (object_.crc32c) entry.append_child("ChecksumCRC32C").text() = checksum.substr(checksum.rfind(' ') + 1).c_str();
    entry.append_child("ETag").text() = response.header("etag").c_str();
    entry.append_child("PartNumber").text() = ++count_;
    size_ += part.size();
  }

  void commit() override {
    std::ostringstream text;
    completion_.save(text, "", pugi::format_raw);
    const HttpResponse response = object_.send("POST", "uploadId=" + id_, {}, text.view());
    // An earlier attempt may have succeeded, and its answer been lost.
    if (isDropped(response) && object_.exists(size_)) return;
    failIfDropped(response);
    pugi::xml_document answer;
    parseS3Answer(answer, response, "CompleteMultipartUploadResult", "finish writing " + object_.key);
  }

  void abort() override {
    if (!id_.empty()) object_.send("DELETE", "uploadId=" + id_, {}, {});
  }

 private:
  void create() {
    std::vector<std::string> headers;
    if (object_.crc32c) headers.emplace_back("x-amz-checksum-algorithm: CRC32C");
    pugi::xml_document answer;
    const HttpResponse response = object_.send("POST", "uploads=", std::move(headers), {});
    id_ = escapeUrlPart(parseS3Answer(answer, response, "InitiateMultipartUploadResult", "write " + object_.key)
                            .child_value("UploadId"));
    if (id_.empty()) fail(Fault::kFailed, "the S3 store gave no id for the upload of {}", object_.key);
  }

  static bool isDropped(const HttpResponse& response) {
    const std::string code = S3Error(response).code;
    return code == "NoSuchUpload" || code == "InvalidPart";
  }

  void failIfDropped(const HttpResponse& response) const {
    if (isDropped(response)) fail(Fault::kNotFound, "the S3 store has dropped the upload of {}", object_.key);
  }

  S3Object object_;
  std::string id_;
  pugi::xml_document completion_;
  pugi::xml_node parts_ = completion_.append_child("CompleteMultipartUpload");
  unsigned count_ = 0;
  uint64_t size_ = 0;
};

}  // namespace

std::unique_ptr<Upload> makeS3Upload(S3Object object) { return std::make_unique<S3Upload>(std::move(object)); }

}  // namespace sheaf
