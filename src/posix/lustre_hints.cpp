#include "posix/lustre_hints.h"

#include <sys/xattr.h>

#include <charconv>
#include <cstring>

namespace sheaf::posix {
namespace {

// Nothing, too, if this user may not ask.
std::optional<Bytes> trustedXattr(const Node& node, const char* name) {
  try {
    return node.xattr(name);
  } catch (const Refusal& refusal) {
    if (refusal.outcome.error != EPERM && refusal.outcome.error != EACCES) throw;
    return std::nullopt;
  }
}

}  // namespace

std::optional<uint32_t> cachedLustreProject(const Node& node) {
  const std::optional<Bytes> text = trustedXattr(node, "trusted.projid");
  uint32_t project = 0;
  if (!text || std::from_chars(text->data(), text->data() + text->size(), project).ec != std::errc())
    return std::nullopt;
  return project;
}

// To list the names, the client asks the server for the directory's default layout and then for the root's. To tell
// only the length of the list, it asks for neither and counts "lustre.lov" in.
bool isBareLustreDirectory(const Node& directory) {
  const ssize_t length = ::listxattr(directory.procPath().c_str(), nullptr, 0);
  size_t bare = sizeof "lustre.lov";
  for (const char* name : {"trusted.link", "trusted.lma"}) {
    if (trustedXattr(directory, name)) bare += std::strlen(name) + 1;
  }
  return std::cmp_equal(length, bare);
}

}  // namespace sheaf::posix
