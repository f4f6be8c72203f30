#include "base/location.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <vector>

#include "base/blocking.h"
#include "base/error.h"

namespace sheaf {
namespace {

struct Scheme {
  std::string_view prefix;
  Location::Kind kind;
  bool tls = false;
};

constexpr std::array kSchemes = {
    Scheme{"s3:", Location::kS3},
    Scheme{"etcd://", Location::kEtcd},
    Scheme{"etcds://", Location::kEtcd, true},
    Scheme{"simfs://", Location::kSimfs},
};

// By Location::Kind.
constexpr std::array<std::string_view, 4> kForms = {
    "a directory", "s3:URL/BUCKET/PREFIX", "etcd://HOST:PORT,... (etcds:// for TLS)", "simfs://HOST:PORT/PATH"};

// "word:..." or "user@host.example:/...". A name with a time in it, such as "out-10:30", is neither.
bool looksRemote(std::string_view text) {
  const size_t colon = text.find(':');
  const size_t slash = text.find('/');
  if (colon == std::string_view::npos || slash < colon) return false;
  const bool word = std::isalpha(static_cast<unsigned char>(text[0])) != 0 &&
                    std::ranges::all_of(text.substr(0, colon), [](unsigned char c) { return std::isalnum(c) != 0; });
  return word || (slash != std::string_view::npos && text[slash - 1] == ':');
}

std::optional<Location> recognize(std::string_view text) {
  for (const Scheme& scheme : kSchemes) {
    if (!text.starts_with(scheme.prefix)) continue;
    return Location{scheme.kind, std::string(text), std::string(text.substr(scheme.prefix.size())), scheme.tls};
  }
  if (looksRemote(text)) return std::nullopt;
  return Location{Location::kPath, std::string(text), std::string(text)};
}

}  // namespace

std::string Location::absolute() const { return isPath() ? std::filesystem::absolute(text).string() : text; }

std::string Location::canonical() const {
  std::string result = absolute();
  if (isPath()) {
    std::error_code error;  // such as a parent that cannot be searched, which whoever opens the place reports
    const std::string resolved = std::filesystem::weakly_canonical(result, error);
    if (!error) result = resolved;
  }
  while (result.size() > 1 && result.ends_with('/')) result.pop_back();
  return result;
}

Location parseLocation(std::string_view text) {
  return parseLocation(text, "a location", {Location::kPath, Location::kS3, Location::kEtcd, Location::kSimfs});
}

Location parseLocation(std::string_view text, std::string_view role, std::initializer_list<Location::Kind> kinds) {
  std::vector<std::string_view> forms;
  for (const Location::Kind kind : kinds) forms.push_back(kForms[kind]);
  const std::string choices = fmt::format("{}", fmt::join(forms, " or "));
  if (text.empty()) fail(Fault::kUsage, "{} may not be empty: give {}", role, choices);
  const std::optional<Location> location = recognize(text);
  if (!location) {
    fail(Fault::kUsage, "'{}' is not an address that Sheaf knows: {} is {}. For a directory of that name, write ./{}",
         text, role, choices, text);
  }
  if (std::ranges::find(kinds, location->kind) == kinds.end()) {
    fail(Fault::kUsage, "{} cannot be '{}': give {}", role, text, choices);
  }
  return *location;
}

std::optional<Lookup> lookUp(const Location& location, Duration patience) {
  return answerWithin(patience, [location] {
    // Not access(2), which ignores a plain user's capabilities.
    struct statx status;
    const int error =
        ::statx(AT_FDCWD, location.text.c_str(), AT_STATX_FORCE_SYNC, STATX_MODE, &status) == 0 ? 0 : errno;
    return Lookup{location.canonical(), error};
  });
}

}  // namespace sheaf
