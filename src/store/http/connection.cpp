#include "store/http/connection.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr long kBufferBytes = 256 * kKiB;
constexpr long kContinueWaitMs = 100;
constexpr curl_off_t kMaxReservedBytes = 256 * kMiB;
// No object is larger.
constexpr size_t kMaxResponseBytes = 5 * kGiB;

bool isLasting(CURLcode code) {
  switch (code) {
    case CURLE_URL_MALFORMAT:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CERTPROBLEM:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_BAD_FUNCTION_ARGUMENT:
    case CURLE_WRITE_ERROR:
      return true;
    default:
      return false;
  }
}

}  // namespace

template <typename T>
void HttpConnection::set(CURLoption option, T value) {
  const CURLcode code = curl_easy_setopt(easy_.get(), option, value);
  if (code != CURLE_OK) fail(Fault::kFailed, "libcurl: {}", curl_easy_strerror(code));
}

HttpConnection::HttpConnection(const HttpCredentials& credentials)
    : easy_(curl_easy_init(), curl_easy_cleanup), multi_(curl_multi_init(), curl_multi_cleanup) {
  if (!easy_ || !multi_) fail(Fault::kFailed, "libcurl cannot start");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  set(CURLOPT_USERAGENT, "sheaf/" SHEAF_VERSION);
  set(CURLOPT_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_EXPECT_100_TIMEOUT_MS, kContinueWaitMs);
  set(CURLOPT_ERRORBUFFER, error_.data());
  set(CURLOPT_WRITEFUNCTION, &receive);
  set(CURLOPT_WRITEDATA, this);
  const auto setIfGiven = [this](CURLoption option, const std::string& value) {
    if (!value.empty()) set(option, value.c_str());
  };
  setIfGiven(CURLOPT_CAINFO, credentials.ca_file);
  setIfGiven(CURLOPT_SSLCERT, credentials.certificate_file);
  setIfGiven(CURLOPT_SSLKEY, credentials.key_file);
  setIfGiven(CURLOPT_AWS_SIGV4, credentials.aws_scope);
  setIfGiven(CURLOPT_USERNAME, credentials.aws_key_id);
  setIfGiven(CURLOPT_PASSWORD, credentials.aws_secret);
}

HttpConnection::~HttpConnection() { curl_multi_remove_handle(multi_.get(), easy_.get()); }

void HttpConnection::start(const std::string& endpoint, const HttpRequest& request) {
  response_ = {};
  error_[0] = '\0';
  // "Expect:" can't be among them to turn off "100 Continue": libcurl 7.88 would sign it and not send it.
  headers_.reset();
  for (const std::string& header : request.headers)
    headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
  set(CURLOPT_HTTPHEADER, headers_.get());
  set(CURLOPT_URL, (endpoint + request.target).c_str());
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  if (request.method == "GET") set(CURLOPT_HTTPGET, 1L);
  SHEAF_ASSERT(curl_multi_add_handle(multi_.get(), easy_.get()) == CURLM_OK);
}

bool HttpConnection::pump(Duration limit) {
  for (const Instant end = std::chrono::steady_clock::now() + limit;;) {
    int count = 0;
    if (curl_multi_perform(multi_.get(), &count) != CURLM_OK) {
      finish(CURLE_OUT_OF_MEMORY);
      return true;
    }
    if (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
      finish(message->data.result);
      return true;
    }
    const auto left_ms = (end - std::chrono::steady_clock::now()) / 1ms;
    if (left_ms <= 0) return false;
    curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(left_ms), nullptr);
  }
}

uint64_t HttpConnection::bytesMoved() const {
  curl_off_t sent = 0;
  curl_easy_getinfo(easy_.get(), CURLINFO_SIZE_UPLOAD_T, &sent);
  return sent + response_.body.size();
}

size_t HttpConnection::receive(char* bytes, size_t /*unit*/, size_t size, void* self) {
  auto& connection = *static_cast<HttpConnection*>(self);
  Bytes& body = connection.response_.body;
  if (body.size() + size > kMaxResponseBytes) return 0;
  if (curl_off_t length = 0;
      body.empty() && curl_easy_getinfo(connection.easy_.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length) == 0) {
    body.reserve(std::clamp<curl_off_t>(length, 0, kMaxReservedBytes));
  }
  body.append(bytes, size);
  return size;
}

void HttpConnection::finish(CURLcode code) {
  if (code == CURLE_OK) {
    curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &response_.status);
  } else {
    response_ = {.failure = printable(error_[0] != '\0' ? error_.data() : curl_easy_strerror(code)),
                 .lasting = isLasting(code)};
  }
  curl_multi_remove_handle(multi_.get(), easy_.get());
}

}  // namespace sheaf
