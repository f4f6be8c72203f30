#include "browse/difference.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace sheaf {
namespace {

bool sameShape(const Layout& a, const Layout& b) {
  const auto shape = [](const LayoutExtent& e) { return std::tie(e.end, e.stripe_size, e.stripe_count, e.pool); };
  return a.directory_stripes == b.directory_stripes && a.default_directory_stripes == b.default_directory_stripes &&
         std::ranges::equal(a.extents, b.extents, {}, shape, shape);
}

}  // namespace

std::string_view differenceName(Difference::Kind kind) {
  constexpr std::array<std::string_view, Difference::kKinds> kNames{"added",    "removed",    "moved",
                                                                    "modified", "attributes", "unreadable"};
  return kNames.at(kind);
}

Likeness compareUnread(const ObjectRecord& before, const Attributes& after, uint64_t after_version, bool one_object) {
  const Attributes& saved = before.attributes;
  if (saved.size != after.size || saved.link_target != after.link_target || saved.device != after.device) {
    return Likeness::kDifferent;
  }
  if (saved.type != FileType::kRegular || saved.size == 0) return Likeness::kSame;
  if (saved.mtime != after.mtime) return Likeness::kDifferent;
  return one_object && before.settled && before.version == after_version ? Likeness::kSame : Likeness::kUnknown;
}

std::optional<Difference> compareAttributes(const Attributes& before, const Attributes& after, bool same_contents) {
  const bool timed = before.type != FileType::kDirectory;
  const std::array<std::pair<const char*, bool>, 8> fields{{
      {"size", before.size != after.size},
      {"mtime", timed && before.mtime != after.mtime},
      {"mode", before.mode != after.mode},
      {"owner", before.uid != after.uid},
      {"group", before.gid != after.gid},
      {"project", before.project != after.project},
      {"xattrs", before.xattrs != after.xattrs},
      {"layout", !sameShape(before.layout, after.layout)},
  }};
  Difference difference{same_contents ? Difference::kAttributes : Difference::kModified, after.type};
  for (const auto& [name, differs] : fields) {
    if (differs) difference.detail.emplace_back(name);
  }
  if (same_contents && difference.detail.empty()) return std::nullopt;
  return difference;
}

}  // namespace sheaf
