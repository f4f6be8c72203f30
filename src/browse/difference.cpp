#include "browse/difference.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <tuple>

#include "model/native_layout.h"
#include "target/xattrs.h"

namespace sheaf {
namespace {

bool sameLayout(const Attributes& saved, const Attributes& copy) {
  const Layout& a = saved.layout;
  const Layout& b = copy.layout;
  if (saved.type != FileType::kDirectory && a == Layout{}) return true;
  const auto shape = [](const LayoutExtent& e) { return std::tie(e.end, e.stripe_size, e.stripe_count, e.pool); };
  // The particulars of one kind of filesystem are no loss where the saved layout had none.
  return std::max(a.directory_stripes, 1U) == std::max(b.directory_stripes, 1U) &&
         a.default_directory_stripes == b.default_directory_stripes &&
         std::ranges::equal(a.extents, b.extents, {}, shape, shape) && b.native.ends_with(particularsOf(a.native));
}

bool sameXattrs(const Attributes& saved, const Attributes& copy) {
  if (saved.xattrs == copy.xattrs) return true;
  const auto counts = std::views::filter([&](const Xattr& xattr) {
    const bool was_saved = std::ranges::binary_search(saved.xattrs, xattr.name, {}, &Xattr::name);
    return !onlyRestatesMode(xattr) && !isUnlisted(xattr) && (was_saved || !isSecurityLabel(xattr.name));
  });
  return std::ranges::equal(saved.xattrs | counts, copy.xattrs | counts);
}

std::vector<std::string> unlistedOnlyIn(const Attributes& one, const Attributes& other) {
  std::vector<std::string> fields;
  for (const UnlistedXattr& each : kCephXattrs) {
    const auto xattr = std::ranges::find(one.xattrs, each.name, &Xattr::name);
    if (xattr != one.xattrs.end() && std::ranges::count(other.xattrs, *xattr) == 0) fields.emplace_back(each.field);
  }
  return fields;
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
  if (saved.type != FileType::kRegular) return Likeness::kSame;
  if (saved.mtime != after.mtime) return Likeness::kDifferent;
  if (saved.size == 0) return Likeness::kSame;
  return one_object && before.settled && before.version == after_version ? Likeness::kSame : Likeness::kUnknown;
}

std::vector<std::string> differingFields(const Attributes& saved, const Attributes& copy) {
  if (saved.type != copy.type) return {"type"};
  const std::array<std::pair<const char*, bool>, 10> fields{{
      {"size", saved.size != copy.size},
      {"target", saved.link_target != copy.link_target},
      {"device", saved.device != copy.device},
      {"mtime", saved.mtime != copy.mtime},
      {"mode", saved.mode != copy.mode && saved.type != FileType::kSymlink},
      {"owner", saved.uid != copy.uid},
      {"group", saved.gid != copy.gid},
      {"project", !hasSameProject(saved, copy)},
      {"xattrs", !sameXattrs(saved, copy)},
      {"layout", !sameLayout(saved, copy)},
  }};
  std::vector<std::string> names;
  for (const auto& [name, differs] : fields) {
    if (differs) names.emplace_back(name);
  }
  return joinFields(std::move(names), unlistedOnlyIn(saved, copy));
}

std::vector<std::string> gainedFields(const Attributes& saved, const Attributes& copy) {
  Attributes gained{.xattrs = copy.xattrs};
  std::erase_if(gained.xattrs,
                [&](const Xattr& each) { return std::ranges::count(saved.xattrs, each.name, &Xattr::name) > 0; });
  return unlistedOnlyIn(gained, saved);
}

std::vector<std::string> joinFields(std::vector<std::string> fields, const std::vector<std::string>& more) {
  for (const std::string& field : more) {
    if (std::ranges::count(fields, field) == 0) fields.push_back(field);
  }
  return fields;
}

bool isPlacedAnew(const Layout& saved, const Layout& copy) {
  const auto as_saved = [](const LayoutExtent& was, const LayoutExtent& now) {
    return was.servers.empty() || was.servers == now.servers;
  };
  const ByteView was = placementOf(saved.native);
  const ByteView now = placementOf(copy.native);
  return (!saved.extents.empty() && !std::ranges::equal(saved.extents, copy.extents, as_saved)) ||
         (!was.empty() && !now.empty() && was != now);
}

std::optional<Difference> compareAttributes(const Attributes& before, const Attributes& after, bool same_contents) {
  Difference difference{same_contents ? Difference::kAttributes : Difference::kModified, after.type};
  difference.detail = joinFields(differingFields(before, after), gainedFields(before, after));
  if (before.type == FileType::kDirectory) std::erase(difference.detail, "mtime");
  if (same_contents && difference.detail.empty()) return std::nullopt;
  return difference;
}

std::optional<Difference> compareVersions(const Attributes& before, const Attributes& after, bool same_contents) {
  std::optional<Difference> lost = compareAttributes(before, after, same_contents);
  // NOLINTNEXTLINE(readability-suspicious-call-argument): the other way round
  std::optional<Difference> gained = compareAttributes(after, before, same_contents);
  if (!lost || !gained) return lost ? lost : gained;
  lost->detail = joinFields(std::move(lost->detail), gained->detail);
  return lost;
}

}  // namespace sheaf
