// An S3 server on loopback whose connections are as slow as a distant one's. It throws the bytes of bundles away, keeps
// all else in memory, and checks no signature or checksum. So it shows what a client can send, and no restore can
// follow.
//
//   sink PORT [MB/s FOR EACH CONNECTION [ms BEFORE EACH ANSWER]]
//
// GET /BUCKET?writes= tells how many requests there were that write.

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <charconv>
#include <chrono>
#include <map>
#include <mutex>
#include <thread>

#include "base/descriptor.h"

namespace {

using std::string;
using std::string_view;

struct Object {
  size_t size = 0;
  string bytes;  // empty if they were thrown away
};

struct Request {
  string method;
  string path;
  string query;  // with a '&' before each parameter
  string range;
  bool only_if_absent = false;
  Object body;
};

struct Manner {
  double bytes_a_second = 0;
  double delay_seconds = 0;
};

string between(string_view text, string_view before, string_view after) {
  const size_t start = text.find(before);
  if (start == string_view::npos) return "";
  text.remove_prefix(start + before.size());
  return string(text.substr(0, text.find(after)));
}

size_t numberIn(string_view text, size_t otherwise = 0, int base = 10) {
  std::from_chars(text.begin(), text.end(), otherwise, base);
  return otherwise;
}

string unescaped(string_view text) {
  string out;
  for (size_t i = 0; i < text.size(); i += text[i] == '%' ? 3 : 1)
    out += text[i] == '%' ? static_cast<char>(numberIn(text.substr(i + 1, 2), 0, 16)) : text[i];
  return out;
}

string tag(string_view name, const auto& content) { return fmt::format("<{0}>{1}</{0}>", name, content); }

string reply(int status, string_view body = "", string_view headers = "") {
  return fmt::format("HTTP/1.1 {} X\r\nETag: \"e\"\r\nContent-Length: {}\r\n{}\r\n{}", status, body.size(), headers,
                     body);
}

string error(int status, string_view code) { return reply(status, tag("Error", tag("Code", code))); }

class Objects {
 public:
  string answer(Request request) {
    const std::lock_guard lock(mutex_);
    const auto has = [&](const string& name) { return request.query.find('&' + name + '=') != string::npos; };
    const auto value = [&](const string& name) { return unescaped(between(request.query, '&' + name + '=', "&")); };
    const string bucket = request.path.substr(0, request.path.find('/', 1)) + '/';
    if (has("writes")) return reply(200, std::to_string(writes_));
    writes_ += request.method == "GET" || request.method == "HEAD" ? 0 : 1;
    if (has("uploads")) return reply(200, tag("InitiateMultipartUploadResult", tag("UploadId", ++last_upload_)));
    if (has("uploadId")) return goOn(request, numberIn(value("uploadId")), numberIn(value("partNumber")));
    if (has("delete")) return remove(bucket, request.body.bytes);
    if (has("list-type")) return list(bucket, bucket + value("prefix"), bucket + value("start-after"));
    if (has("versioning")) return reply(200, tag("VersioningConfiguration", ""));
    if (request.method != "PUT") return read(request);
    if (request.only_if_absent && objects_.contains(request.path)) return error(412, "PreconditionFailed");
    objects_[request.path] = std::move(request.body);
    return reply(200);
  }

 private:
  string goOn(Request& request, size_t upload, size_t part) {
    if (request.method == "PUT") {
      uploads_[upload][part] = std::move(request.body);
      return reply(200);
    }
    const auto parts = uploads_.extract(upload);
    if (!parts) return error(404, "NoSuchUpload");
    if (request.method == "DELETE") return reply(204);
    Object& whole = objects_[request.path] = {};
    for (const auto& [number, each] : parts.mapped()) {
      whole.size += each.size;
      whole.bytes += each.bytes;
    }
    return reply(200, tag("CompleteMultipartUploadResult", ""));
  }

  string remove(const string& bucket, string_view keys) {
    for (size_t at = 0; (at = keys.find("<Key>", at)) != string::npos; ++at)
      objects_.erase(bucket + between(keys.substr(at), "<Key>", "<"));
    return reply(200, tag("DeleteResult", ""));
  }

  string list(const string& bucket, const string& prefix, const string& after) const {
    string page = tag("IsTruncated", "false");
    for (auto at = objects_.lower_bound(prefix); at != objects_.end() && at->first.starts_with(prefix); ++at) {
      if (at->first > after)
        page += tag("Contents", tag("Key", at->first.substr(bucket.size())) + tag("Size", at->second.size));
    }
    return reply(200, tag("ListBucketResult", page));
  }

  string read(const Request& request) const {
    const auto found = objects_.find(request.path);
    if (found == objects_.end()) return error(404, "NoSuchKey");
    const auto& [size, bytes] = found->second;
    if (request.method == "HEAD")
      return fmt::format("HTTP/1.1 200 X\r\nETag: \"e\"\r\nContent-Length: {}\r\n\r\n", size);
    if (request.range.empty()) return reply(200, bytes);
    const size_t first = numberIn(request.range);
    if (first >= size) return error(416, "InvalidRange");
    const size_t last = std::min(numberIn(between(request.range, "-", "\r"), size), size - 1);
    return reply(206, bytes.size() == size ? bytes.substr(first, last + 1 - first) : string(last + 1 - first, '\0'),
                 fmt::format("Content-Range: bytes {}-{}/{}\r\n", first, last, size));
  }

  std::mutex mutex_;
  std::map<string, Object> objects_;
  std::map<size_t, std::map<size_t, Object>> uploads_;
  size_t last_upload_ = 0;
  size_t writes_ = 0;
};

class Connection {
 public:
  explicit Connection(int peer) : peer_(peer) {}

  void serve(Objects& objects, const Manner& manner) {
    for (string head; !(head = receiveHead()).empty();) {
      const auto began = std::chrono::steady_clock::now();
      const string target = between(head, " ", " ");
      const size_t mark = std::min(target.find('?'), target.size());
      Request request{between(head, "", " "), unescaped(target.substr(0, mark)),
                      '&' + target.substr(std::min(mark + 1, target.size())), between(head, "Range: bytes=", "\r"),
                      head.find("If-None-Match: *") != string::npos};
      const size_t size = request.body.size = numberIn(between(head, "Content-Length: ", "\r"));
      if (head.find("100-continue") != string::npos) say("HTTP/1.1 100 Continue\r\n\r\n");
      const bool drops = request.method == "PUT" && request.path.ends_with(".bundle");
      if (!receiveBody(request.body, drops)) return;
      const string answer = objects.answer(std::move(request));
      const double carrying =
          manner.bytes_a_second > 0 ? static_cast<double>(size + answer.size()) / manner.bytes_a_second : 0;
      std::this_thread::sleep_until(began + std::chrono::duration<double>(manner.delay_seconds + carrying));
      say(answer);
    }
  }

 private:
  void say(string_view text) const { ::send(peer_.get(), text.data(), text.size(), MSG_NOSIGNAL); }

  // Empty at the end.
  string receiveHead() {
    constexpr string_view kEnd = "\r\n\r\n";
    while (early_.find(kEnd) == string::npos) {
      std::array<char, 4096> some;
      const ssize_t got = ::recv(peer_.get(), some.data(), some.size(), 0);
      if (got <= 0) return "";
      early_.append(some.data(), got);
    }
    string head = early_.substr(0, early_.find(kEnd) + kEnd.size());
    early_.erase(0, head.size());
    return head;
  }

  bool receiveBody(Object& body, bool drops) {
    body.bytes = early_.substr(0, body.size);
    size_t have = body.bytes.size();
    early_.erase(0, have);
    body.bytes.resize(drops ? 0 : body.size);
    while (have < body.size) {
      const ssize_t got = ::recv(peer_.get(), drops ? nullptr : &body.bytes[have], body.size - have,
                                 MSG_WAITALL | (drops ? MSG_TRUNC : 0));
      if (got <= 0) return false;
      have += got;
    }
    return true;
  }

  sheaf::Descriptor peer_;
  string early_;  // what has come after a head
};

}  // namespace

int main(int count, char** arguments) {
  const auto number = [&](int place) { return place < count ? static_cast<double>(numberIn(arguments[place])) : 0; };
  const Manner manner{number(2) * 1e6, number(3) / 1e3};
  const sheaf::Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  const int on = 1;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  ::setsockopt(listener.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  const sockaddr_in address{AF_INET, htons(static_cast<uint16_t>(number(1))), {htonl(INADDR_LOOPBACK)}};
  if (::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    std::perror("sink");
    return 1;
  }
  static Objects objects;
  for (int peer = 0; (peer = ::accept(listener.get(), nullptr, nullptr)) >= 0;)
    std::thread([peer, manner] { Connection(peer).serve(objects, manner); }).detach();
}
