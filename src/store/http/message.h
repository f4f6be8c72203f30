#pragma once

// What the S3 store and the etcd ledger say over HTTP, and the encodings that they share.

#include <string>
#include <vector>

#include "base/bytes.h"

namespace sheaf {

struct HttpRequest {
  std::string method;
  std::string target;  // the path and the query, already escaped
  std::vector<std::string> headers;
  ByteView body;
  // The bytes that it moves, if those decide how long it should take. Otherwise 0.
  uint64_t weight = 0;
};

struct HttpResponse {
  long status = 0;
  Bytes body;
  std::string failure;   // why there is no status
  bool lasting = false;  // whether that will not mend by itself, as a wrong certificate won't
};

// All optional.
struct HttpCredentials {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  std::string aws_scope;  // for CURLOPT_AWS_SIGV4
  std::string aws_key_id;
  std::string aws_secret;
};

// "a:1,b:2" or "http://a:1,b:2" as URLs. A host without a scheme has that of the one before it.
// Throws Error(kUsage) unless each is a host and an optional port.
std::vector<std::string> parseEndpoints(std::string_view list, std::string_view first_scheme);

// Leaves only the unreserved characters of RFC 3986 as they are.
std::string escapeUrlPart(std::string_view text);
std::string toBase64(ByteView bytes);
// Throws Error(kDamaged) on anything else.
Bytes fromBase64(std::string_view text);
// The start of a server's own words, safe to print.
std::string printable(std::string_view text);
// Empty if it is not set.
std::string environmentVariable(const char* name);

}  // namespace sheaf
