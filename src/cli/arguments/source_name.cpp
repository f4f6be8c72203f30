#include "cli/arguments/source_name.h"

#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/error.h"
#include "base/location.h"
#include "base/time.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

constexpr size_t kLongestName = 64;

bool fitsName(char c) { return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '.' || c == '_' || c == '-'; }

}  // namespace

std::string normalLocation(const std::string& typed) {
  const Location location = parseLocation(typed, "a source", {Location::kPath, Location::kSimfs});
  if (!location.isPath()) return location.canonical();
  const std::optional<Lookup> found = lookUp(location);
  if (!found) {
    fail(Fault::kFailed, "cannot back up {}: its filesystem has not answered for {} s", sheaf::quoted(typed),
         kLongestLookup / 1s);
  }
  if (found->error != 0) failSystem(fmt::format("cannot back up {}", sheaf::quoted(typed)), found->error);
  return found->path;
}

std::string resolvedLocation(const std::string& typed) {
  const Location location = parseLocation(typed);
  if (!location.isPath()) return location.canonical();
  // A command waits for each only once.
  static std::set<std::string> silent;
  const std::optional<Lookup> found = silent.contains(typed) ? std::nullopt : lookUp(location);
  if (!found) silent.insert(typed);
  return found ? found->path : location.absolute();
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

bool isSpeltAlike(const std::string& one, const std::string& other) {
  const auto normal = [](const std::string& text) {
    return (std::filesystem::path(parseLocation(text).absolute()) / "").lexically_normal();
  };
  return normal(one) == normal(other);
}

bool couldBeName(const std::string& text) {
  return text.size() <= kLongestName && std::ranges::all_of(text, fitsName) && !text.starts_with('.');
}

void checkName(const std::string& name) {
  if (couldBeName(name)) return;
  fail(Fault::kUsage, "--name takes up to {} lower-case letters, digits and . _ -, and cannot start with a dot",
       kLongestName);
}

}  // namespace sheaf
