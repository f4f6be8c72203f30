#pragma once

#include <curl/curl.h>

#include <array>
#include <memory>
#include <set>

#include "base/time.h"
#include "store/http/message.h"

namespace sheaf {

// One request at a time through libcurl, over a connection that is kept open. The request advances
// only inside pump(), which any thread may call. Destroying it abandons the request.
class HttpConnection {
 public:
  explicit HttpConnection(const ConnectionOptions& options);
  HttpConnection(const HttpConnection&) = delete;
  HttpConnection& operator=(const HttpConnection&) = delete;
  ~HttpConnection();

  // The request's body must stay until it has ended.
  void start(const std::string& endpoint, const HttpRequest& request);
  // Blocks for up to `limit`. True once the request has ended.
  bool pump(Duration limit);
  // Grows while the request makes headway.
  uint64_t bytesMoved() const;
  // Whether any of the request may have left this process.
  bool hasBegun() const { return begun_; }
  HttpResponse takeResponse() { return std::move(response_); }

 private:
  template <typename T>
  void set(CURLoption option, T value);
  static size_t receive(char* bytes, size_t, size_t size, void* self);
  static size_t supply(char* out, size_t, size_t size, void* self);
  static int seek(void* self, curl_off_t offset, int origin);
  static int beforeSending(void* self, char*, char*, int, int);
  static int noteSocket(void* self, curl_socket_t socket, curlsocktype);
  static int closeSocket(void* self, curl_socket_t socket);
  void acknowledgeAtOnce();
  void setBody(const HttpRequest& request);
  void useKnownAddresses();
  void leaveSilentAddress();
  void finish(CURLcode code);

  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> known_addresses_{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error_{};
  std::set<curl_socket_t> sockets_;  // several only while it connects
  HttpResponse response_;
  std::span<const ByteView> pieces_;
  size_t supplied_ = 0;
  bool direct_;
  // Of the present request.
  bool once_ = false;
  bool begun_ = false;
  std::string endpoint_;
  std::string proxy_;
  std::string first_address_;  // if its host has several
  Instant connecting_since_;
  Duration connect_patience_{};
  std::unique_ptr<CURL, void (*)(CURL*)> easy_;
  std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> multi_;
};

}  // namespace sheaf
