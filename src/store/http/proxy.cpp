#include "store/http/proxy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <bitset>

#include "store/http/message.h"

namespace sheaf {
namespace {

std::string_view withoutScheme(std::string_view url) {
  const size_t end = url.find("://");
  return end == std::string_view::npos ? url : url.substr(end + 3);
}

// A digit for each bit. Empty if `host` is a name.
std::string bitsOf(const std::string& host) {
  const bool is_v6 = host.find(':') != std::string::npos;
  std::array<unsigned char, 16> bytes{};
  if (inet_pton(is_v6 ? AF_INET6 : AF_INET, host.c_str(), bytes.data()) != 1) return "";
  std::string bits;
  for (size_t i = 0; i < (is_v6 ? 16 : 4); ++i) bits += std::bitset<8>(bytes[i]).to_string();
  return bits;
}

std::string plainName(std::string name) {
  if (name.starts_with('.')) name.erase(0, 1);
  if (name.ends_with('.')) name.pop_back();
  return absl::AsciiStrToLower(name);
}

bool covers(std::string_view entry, const std::string& host, const std::string& port) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(withoutScheme(entry)), '/');
  const auto& [place, width] = parts;
  const auto [name, its_port] = bitsOf(place).empty() ? splitPort(place) : std::pair(place, std::string());
  if (!its_port.empty() && its_port != port) return false;
  if (const std::string network = bitsOf(name); !network.empty()) {
    size_t bits = network.size();
    if (!width.empty() && !absl::SimpleAtoi(width, &bits)) return false;
    const std::string address = bitsOf(host);
    return address.size() == network.size() && address.starts_with(network.substr(0, bits));
  }
  const std::string pattern = plainName(name);
  return host.ends_with('.' + pattern) || fnmatch(pattern.c_str(), host.c_str(), 0) == 0;
}

}  // namespace

bool isExemptFromProxy(const std::string& endpoint, std::string_view no_proxy) {
  const auto [host, port] = hostAndPort(endpoint);
  const std::vector<std::string> entries =
      absl::StrSplit(std::string(no_proxy), absl::ByAnyChar(",;| \t\r\n\"'"), absl::SkipEmpty());
  return std::ranges::any_of(entries, [&](const std::string& entry) { return covers(entry, plainName(host), port); });
}

std::string proxyFor(const std::string& endpoint) {
  const std::string no_proxy = environmentVariable("no_proxy") + ',' + environmentVariable("NO_PROXY");
  if (isLoopback(endpoint) || isExemptFromProxy(endpoint, no_proxy)) return "";
  // There is no HTTP_PROXY, as in curl: a web server sets it from a request's header.
  const auto variables = endpoint.starts_with("https:")
                             ? std::vector{"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"}
                             : std::vector{"http_proxy", "all_proxy", "ALL_PROXY"};
  for (const char* variable : variables) {
    if (std::string proxy = environmentVariable(variable); !proxy.empty()) return proxy;
  }
  return "";
}

std::string throughProxy(std::string_view proxy) {
  if (proxy.empty()) return "";
  return " through the proxy " + printable(withoutScheme(proxy.substr(proxy.rfind('@') + 1)));
}

}  // namespace sheaf
