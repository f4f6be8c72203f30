#include "cli/used_places.h"

#include <xxhash.h>

#include <filesystem>

#include "base/error.h"
#include "base/location.h"
#include "runner/cache_folder.h"

namespace sheaf {
namespace {

// Empty without a cache.
std::filesystem::path noteOf(const std::string& location) {
  const Location parsed = parseLocation(location);
  const std::filesystem::path cache = userCacheFolder();
  if (cache.empty()) return {};
  const std::string path =
      parsed.isPath() ? std::filesystem::absolute(location + '/').lexically_normal().string() : parsed.canonical();
  return cache / "places" / fmt::format("{:016x}", XXH3_64bits(path.data(), path.size()));
}

}  // namespace

void noteUsedPlace(const std::string& location) {
  const std::filesystem::path note = noteOf(location);
  if (note.empty() || isUsedPlace(location)) return;
  std::error_code ignored;
  std::filesystem::create_directories(note, ignored);
}

bool isUsedPlace(const std::string& location) {
  std::error_code ignored;
  return std::filesystem::exists(noteOf(location), ignored);
}

}  // namespace sheaf
