#include "store/http/message.h"

#include <absl/cleanup/cleanup.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kMaxPrintedBytes = 512;

bool isAlphanumericOr(char c, std::string_view others) {
  return std::isalnum(static_cast<unsigned char>(c)) != 0 || others.find(c) != std::string_view::npos;
}

}  // namespace

std::vector<std::string> parseEndpoints(std::string_view list, std::string_view first_scheme) {
  std::vector<std::string> urls;
  std::string_view scheme = first_scheme;
  for (size_t start = 0; start <= list.size();) {
    std::string_view host = list.substr(start, list.find(',', start) - start);
    start += host.size() + 1;
    for (const std::string_view named : {"http://", "https://"}) {
      if (!host.starts_with(named)) continue;
      scheme = named;
      host.remove_prefix(named.size());
    }
    if (host.find('@') != std::string_view::npos) {
      fail(Fault::kUsage, "a server's address holds no user or password: set them in the environment");
    }
    if (host.empty() || !std::ranges::all_of(host, [](char c) { return isAlphanumericOr(c, ".-_:[]"); })) {
      fail(Fault::kUsage, "\"{}\" is not a server's address, such as HOST:PORT", printable(host));
    }
    urls.push_back(fmt::format("{}{}", scheme, host));
  }
  return urls;
}

bool isLoopback(std::string_view url) {
  if (const size_t scheme = url.find("://"); scheme != std::string_view::npos) url.remove_prefix(scheme + 3);
  const std::string_view host = url.substr(0, url.find(':'));
  const bool numeric = host.find_first_not_of("0123456789.") == std::string_view::npos;
  return (numeric && host.starts_with("127.")) || host == "localhost" || host.ends_with(".localhost") ||
         url.starts_with("[::1]");
}

std::pair<std::string, std::string> splitPort(const std::string& address) {
  const bool bracketed = address.starts_with('[');
  const size_t colon = address.find(':', bracketed ? address.find(']') : 0);
  return {bracketed ? address.substr(1, address.find(']') - 1) : address.substr(0, colon),
          colon == std::string::npos ? "" : address.substr(colon + 1)};
}

std::pair<std::string, std::string> hostAndPort(const std::string& endpoint) {
  auto [host, port] = splitPort(endpoint.substr(endpoint.find("://") + 3));
  if (port.empty()) port = endpoint.starts_with("https") ? "443" : "80";
  return {host, port};
}

std::string escapeUrlPart(std::string_view text) {
  if (text.empty()) return "";
  char* escaped = curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size()));
  if (escaped == nullptr) throw std::bad_alloc();
  const absl::Cleanup release = [escaped] { curl_free(escaped); };
  return escaped;
}

std::string toBase64(ByteView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

Bytes fromBase64(std::string_view text) {
  Bytes bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  if (size < padding) fail(Fault::kDamaged, "a server sent malformed base64");
  bytes.resize(size - padding);
  return bytes;
}

std::string printable(std::string_view text) {
  std::string shown(text.substr(0, kMaxPrintedBytes));
  std::ranges::replace_if(shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  return shown;
}

std::string environmentVariable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace sheaf
