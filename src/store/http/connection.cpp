#include "store/http/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/error.h"
#include "base/host_names.h"
#include "store/http/proxy.h"

namespace sheaf {
namespace {

constexpr long kBufferBytes = 256 * kKiB;
constexpr long kContinueWaitMs = 100;
constexpr Duration kFirstConnectPatience = 400ms;
constexpr curl_off_t kMaxReservedBytes = 256 * kMiB;
// No object is larger.
constexpr size_t kMaxResponseBytes = 5 * kGiB;
// CURLMOPT_QUICK_EXIT, which the portable programs' libcurl needs. Debian 12's has no such option, and refuses it.
constexpr auto kMultiQuickExit = static_cast<CURLMoption>(CURLOPTTYPE_LONG + 21);

// The place that libcurl was built with may be another distribution's.
std::string systemCertificates() {
  for (const char* file : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem", "/etc/ssl/ca-bundle.pem"}) {
    if (::access(file, R_OK) == 0) return file;
  }
  return "";
}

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

HttpConnection::HttpConnection(const ConnectionOptions& options)
    : direct_(options.direct),
      easy_(curl_easy_init(), curl_easy_cleanup),
      multi_(curl_multi_init(), curl_multi_cleanup) {
  if (!easy_ || !multi_) fail(Fault::kFailed, "libcurl cannot start");
  set(CURLOPT_NOSIGNAL, 1L);
  // Otherwise giving up a request waits for the name server, on the thread of all fibers.
  set(CURLOPT_QUICK_EXIT, 1L);
  curl_multi_setopt(multi_.get(), kMultiQuickExit, 1L);
  set(CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  set(CURLOPT_USERAGENT, "sheaf/" SHEAF_VERSION);
  set(CURLOPT_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_EXPECT_100_TIMEOUT_MS, kContinueWaitMs);
  set(CURLOPT_ERRORBUFFER, error_.data());
  set(CURLOPT_WRITEFUNCTION, &receive);
  set(CURLOPT_WRITEDATA, this);
  set(CURLOPT_READFUNCTION, &supply);
  set(CURLOPT_READDATA, this);
  set(CURLOPT_SEEKFUNCTION, &seek);
  set(CURLOPT_SEEKDATA, this);
  set(CURLOPT_PREREQFUNCTION, &beforeSending);
  set(CURLOPT_PREREQDATA, this);
  set(CURLOPT_SOCKOPTFUNCTION, &noteSocket);
  set(CURLOPT_SOCKOPTDATA, this);
  set(CURLOPT_CLOSESOCKETFUNCTION, &closeSocket);
  set(CURLOPT_CLOSESOCKETDATA, this);
  const auto setIfGiven = [this](CURLoption option, const std::string& value) {
    if (!value.empty()) set(option, value.c_str());
  };
  const std::string authorities = options.ca_file.empty() ? environmentVariable("SSL_CERT_FILE") : options.ca_file;
  setIfGiven(CURLOPT_CAINFO, authorities.empty() ? systemCertificates() : authorities);
  // libcurl would also trust the directory of authorities that it was built with.
  if (!authorities.empty()) set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  setIfGiven(CURLOPT_SSLCERT, options.certificate_file);
  setIfGiven(CURLOPT_SSLKEY, options.key_file);
  setIfGiven(CURLOPT_AWS_SIGV4, options.aws_scope);
  set(CURLOPT_NOPROXY, "");
}

HttpConnection::~HttpConnection() { curl_multi_remove_handle(multi_.get(), easy_.get()); }

void HttpConnection::start(const std::string& endpoint, const HttpRequest& request) {
  response_ = {};
  error_[0] = '\0';
  once_ = request.once;
  begun_ = false;
  // "Expect:" can't be among them to turn off "100 Continue": libcurl 7.88 would sign it and not send it.
  headers_.reset();
  const auto addHeader = [this](const std::string& header) {
    headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
  };
  std::ranges::for_each(request.headers, addHeader);
  if (!request.keys.token.empty()) addHeader("x-amz-security-token: " + request.keys.token);
  if (!request.keys.id.empty()) {
    set(CURLOPT_USERNAME, request.keys.id.c_str());
    set(CURLOPT_PASSWORD, request.keys.secret.c_str());
  }
  set(CURLOPT_HTTPHEADER, headers_.get());
  proxy_ = direct_ ? "" : proxyFor(endpoint);
  set(CURLOPT_PROXY, proxy_.c_str());
  endpoint_ = endpoint;
  first_address_.clear();
  connect_patience_ = kFirstConnectPatience;
  if (proxy_.empty()) useKnownAddresses();
  set(CURLOPT_URL, (endpoint + request.target).c_str());
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set(CURLOPT_NOBODY, 0L);
  setBody(request);
  if (request.onlyReads()) set(CURLOPT_HTTPGET, 1L);
  if (request.method == "HEAD") set(CURLOPT_NOBODY, 1L);
  SHEAF_ASSERT(curl_multi_add_handle(multi_.get(), easy_.get()) == CURLM_OK);
}

void HttpConnection::setBody(const HttpRequest& request) {
  pieces_ = request.pieces;
  supplied_ = 0;
  size_t size = request.body.size();
  for (const ByteView piece : pieces_) size += piece.size();
  set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(size));
  // With null, libcurl calls supply().
  set(CURLOPT_POSTFIELDS, !pieces_.empty() ? nullptr : request.body.empty() ? "" : request.body.data());
}

size_t HttpConnection::supply(char* out, size_t /*unit*/, size_t size, void* self) {
  auto& connection = *static_cast<HttpConnection*>(self);
  size_t skipped = connection.supplied_;
  for (const ByteView piece : connection.pieces_) {
    if (skipped < piece.size()) {
      const size_t copied = piece.copy(out, size, skipped);
      connection.supplied_ += copied;
      return copied;
    }
    skipped -= piece.size();
  }
  return 0;
}

// libcurl sends a request again if the connection that it had kept turns out to be closed.
int HttpConnection::seek(void* self, curl_off_t offset, int origin) {
  if (origin != SEEK_SET) return CURL_SEEKFUNC_CANTSEEK;
  static_cast<HttpConnection*>(self)->supplied_ = offset;
  return CURL_SEEKFUNC_OK;
}

// The server may have closed the connection after it took the request.
int HttpConnection::beforeSending(void* self, char* /*to*/, char* /*from*/, int /*to_port*/, int /*from_port*/) {
  auto& connection = *static_cast<HttpConnection*>(self);
  return std::exchange(connection.begun_, true) && connection.once_ ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

int HttpConnection::noteSocket(void* self, curl_socket_t socket, curlsocktype /*purpose*/) {
  static_cast<HttpConnection*>(self)->sockets_.insert(socket);
  return CURL_SOCKOPT_OK;
}

int HttpConnection::closeSocket(void* self, curl_socket_t socket) {
  static_cast<HttpConnection*>(self)->sockets_.erase(socket);
  return ::close(socket);
}

// Ceph's gateway sends an answer's body only once its head is acknowledged, and Linux delays that by 40 ms. The option
// does not last (tcp(7)), so it is set before each wait.
void HttpConnection::acknowledgeAtOnce() {
  const int on = 1;
  for (const curl_socket_t socket : sockets_) ::setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

// libcurl would look the name up for each new connection, within the time that the request is given.
void HttpConnection::useKnownAddresses() {
  const auto [host, port] = hostAndPort(endpoint_);
  const std::vector<std::string> addresses = addressesOf(host).numeric;
  if (addresses.empty() || addresses.front() == host) return;
  std::string entry = fmt::format("{}:{}:", host, port);
  for (const std::string& address : addresses) {
    entry += (address.find(':') == std::string::npos ? address : '[' + address + ']') + ',';
  }
  entry.pop_back();
  known_addresses_.reset(curl_slist_append(nullptr, entry.c_str()));
  set(CURLOPT_RESOLVE, known_addresses_.get());
  first_address_ = addresses.size() > 1 ? addresses.front() : "";
  connecting_since_ = std::chrono::steady_clock::now();
}

// libcurl 7.88 leaves an address that drops packets only after minutes, and tries it first again for each connection.
void HttpConnection::leaveSilentAddress() {
  if (first_address_.empty() || std::chrono::steady_clock::now() - connecting_since_ < connect_patience_) return;
  for (const CURLINFO step : {CURLINFO_CONNECT_TIME_T, CURLINFO_PRETRANSFER_TIME_T}) {
    curl_off_t microseconds = 0;
    curl_easy_getinfo(easy_.get(), step, &microseconds);
    if (microseconds > 0) return first_address_.clear();
  }
  passOver(hostAndPort(endpoint_).first, first_address_);
  connect_patience_ += connect_patience_ / 2;
  curl_multi_remove_handle(multi_.get(), easy_.get());
  useKnownAddresses();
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
    leaveSilentAddress();
    const auto left_ms = (end - std::chrono::steady_clock::now()) / 1ms;
    if (left_ms <= 0) return false;
    acknowledgeAtOnce();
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
    for (curl_header* header = nullptr; (header = curl_easy_nextheader(easy_.get(), CURLH_HEADER, -1, header));) {
      response_.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
    }
  } else {
    long status = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &status);
    const bool cut = code == CURLE_PARTIAL_FILE && (status == 200 || status == 206);
    // libcurl quotes a proxy's address that it cannot parse, password and all.
    const bool has_words = error_[0] != '\0' && !std::string_view(error_.data()).starts_with("Unsupported proxy");
    response_ = {.failure = printable(has_words ? error_.data() : curl_easy_strerror(code)),
                 .lasting = isLasting(code),
                 .unsent = code == CURLE_COULDNT_CONNECT || code == CURLE_COULDNT_RESOLVE_HOST,
                 .cut_after = cut ? std::optional(response_.body.size()) : std::nullopt};
    if (code == CURLE_ABORTED_BY_CALLBACK) response_.failure = "the connection was closed without an answer";
  }
  response_.begun = begun_;
  response_.route = throughProxy(proxy_);
  curl_multi_remove_handle(multi_.get(), easy_.get());
}

}  // namespace sheaf
