#include "target/posix/spellings.h"

#include <algorithm>

namespace sheaf::posix {
namespace {

// What is `path` below `from`, below `to`.
std::optional<std::string> carriedOver(const std::string& path, const std::string& from, const std::string& to) {
  const std::optional<ByteView> rest = pathBelow(from, path);
  if (!rest) return std::nullopt;
  return rest->empty() ? to : (to == "/" ? "" : to) + '/' + std::string(*rest);
}

std::string innerPath(const Mount& mount, const std::string& path) {
  return carriedOver(path, mount.point, mount.root).value_or("");
}

}  // namespace

// Of those on the way, each covers the one that it is mounted on, and whatever is mounted deeper on that.
const Mount* Spellings::mountAt(const std::string& path) const {
  for (const Mount* found = nullptr;;) {
    const Mount* next = nullptr;
    for (const Mount& mount : mounts_) {
      const bool lies_on_it = found == nullptr || (&mount != found && mount.parent == found->id);
      if (lies_on_it && pathBelow(mount.point, path) && (next == nullptr || mount.point.size() < next->point.size()))
        next = &mount;
    }
    if (next == nullptr) return found;
    found = next;
  }
}

std::vector<std::string> Spellings::of(const std::string& path) const {
  std::vector<std::string> paths{path};
  const Mount* own = mountAt(path);
  for (const Mount& mount : mounts_) {
    if (own == nullptr || &mount == own || mount.number != own->number) continue;
    const std::optional<std::string> other = carriedOver(innerPath(*own, path), mount.root, mount.point);
    if (other && mountAt(*other) == &mount) paths.push_back(*other);
  }
  return paths;
}

std::vector<std::string> Spellings::ofAllBelow(const std::string& path) const {
  std::vector<std::string> paths = of(path);
  const auto is_below = [&](const std::string& other) { return pathBelow(path, other).has_value(); };
  for (const Mount& mount : mounts_) {
    const std::vector<std::string> tops = of(mount.point);
    if (std::ranges::any_of(tops, is_below)) paths.insert(paths.end(), tops.begin(), tops.end());
  }
  return paths;
}

std::optional<std::string> Spellings::inPartialMount(const std::string& path) const {
  const Mount* mount = mountAt(path);
  return mount != nullptr && mount->root != "/" ? std::optional(innerPath(*mount, path)) : std::nullopt;
}

}  // namespace sheaf::posix
