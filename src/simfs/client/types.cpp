#include "simfs/client/types.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf::simfs {

void merge(Attributes& attributes, const DataState& data) {
  attributes.size = data.size;
  if (data.mtime) attributes.mtime.seconds = *data.mtime;
  if (data.ctime) attributes.ctime.seconds = std::max(attributes.ctime.seconds, *data.ctime);
}

size_t objectCount(const Layout& layout) {
  size_t count = 0;
  for (const LayoutExtent& extent : layout.extents) count += extent.stripe_count;
  return count;
}

Url parseUrl(std::string_view url) {
  constexpr std::string_view kScheme = "simfs://";
  const std::string_view rest = url.starts_with(kScheme) ? url.substr(kScheme.size()) : "";
  const size_t slash = std::min(rest.find('/'), rest.size());
  Url parsed{std::string(rest.substr(0, slash)), Bytes(rest.substr(slash))};
  if (parsed.address.find(':') == std::string::npos) {
    fail(Fault::kUsage, "'{}' is not of the form simfs://host:port/path", url);
  }
  while (parsed.path.ends_with('/')) parsed.path.pop_back();
  return parsed;
}

}  // namespace sheaf::simfs
