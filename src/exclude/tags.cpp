#include "exclude/tags.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

// Each costs a lookup in every directory that is listed.
constexpr size_t kMostMarkers = 16;
constexpr size_t kLongestName = 255;

}  // namespace

Tags::Tags(bool caches, std::vector<Bytes> markers)
    : names_(std::move(markers)), checks_caches_(caches && !has(kCacheTagName)) {
  if (names_.size() > kMostMarkers) fail(Fault::kUsage, "--exclude-if-present takes at most {} names", kMostMarkers);
  for (const Bytes& name : names_) {
    if (name.empty() || name == "." || name == ".." || name.size() > kLongestName || name.find('/') != Bytes::npos)
      fail(Fault::kUsage, "--exclude-if-present takes the name of a file, such as .nobackup, and not {:?}", name);
  }
  if (checks_caches_) names_.emplace_back(kCacheTagName);
}

bool Tags::has(ByteView name) const { return std::ranges::find(names_, name) != names_.end(); }

}  // namespace sheaf
