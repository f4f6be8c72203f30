#include "cli/source_name.h"

#include <xxhash.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "cli/output.h"

namespace sheaf {
namespace {

constexpr size_t kLongestName = 64;

bool fitsName(char c) { return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '.' || c == '_' || c == '-'; }

}  // namespace

bool isUrl(const std::string& location) { return location.find("://") != std::string::npos; }

std::string normalLocation(std::string location) {
  if (location.empty()) fail(Fault::kUsage, "the source is empty: give a path, or simfs://host:port/path");
  if (!isUrl(location)) {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(location, error);
    if (error) failSystem(fmt::format("cannot back up {}", sheaf::quoted(location)), error.value());
    return path;
  }
  while (location.ends_with('/')) location.pop_back();
  return location;
}

std::string defaultName(const std::string& location) {
  std::string name;
  for (const char c : location.substr(location.rfind('/') + 1, kLongestName / 2)) {
    const char lower = static_cast<char>(c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c);
    name += fitsName(lower) && lower != '.' ? lower : '_';
  }
  const auto hash = static_cast<uint32_t>(XXH3_64bits(location.data(), location.size()));
  return fmt::format("{}-{:08x}", name.empty() ? "root" : name, hash);
}

void checkName(const std::string& name) {
  if (name.size() <= kLongestName && std::ranges::all_of(name, fitsName) && !name.starts_with('.')) return;
  fail(Fault::kUsage, "--name takes up to {} lower-case letters, digits and . _ -, and cannot start with a dot",
       kLongestName);
}

}  // namespace sheaf
