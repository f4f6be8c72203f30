#include "base/status.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <optional>

#include "base/descriptor.h"

namespace sheaf {
namespace {

// Neither way asks a server. The first needs a filesystem with file handles.
std::optional<int> mountIdAt(int directory, const char* name, bool follow) {
  int id = -1;
  file_handle none{};
  ::name_to_handle_at(directory, name, &none, &id, AT_EMPTY_PATH | (follow ? AT_SYMLINK_FOLLOW : 0));
  if (id >= 0) return id;
  Descriptor named;
  if (*name != '\0') {
    named = Descriptor(::openat(directory, name, O_PATH | O_CLOEXEC | (follow ? 0 : O_NOFOLLOW)));
    if (!named) return std::nullopt;
  }
  std::ifstream about(fmt::format("/proc/self/fdinfo/{}", named ? named.get() : directory));
  for (std::string word; about >> word && word != "mnt_id:";) continue;
  return about >> id ? std::optional(id) : std::nullopt;
}

// A file has no "..", so its path is walked. That is spared for the mount that has last shown a directory.
bool isMountedFile(int directory, const char* name, int id) {
  if (*name != '\0') return directory != AT_FDCWD && mountIdAt(directory, "", false).value_or(id) != id;
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory), error);
  return !error && mountIdAt(AT_FDCWD, path.c_str(), false) == id &&
         mountIdAt(AT_FDCWD, path.parent_path().c_str(), false).value_or(id) != id;
}

}  // namespace

int statusAt(int directory, const char* name, int flags, unsigned mask, struct statx* status) {
  if (::statx(directory, name, flags, mask, status) != 0) return -1;
  if ((status->stx_mask & STATX_MNT_ID) != 0) return 0;
  const std::optional<int> id = mountIdAt(directory, name, (flags & AT_SYMLINK_NOFOLLOW) == 0);
  if (!id) return -1;
  status->stx_mask |= STATX_MNT_ID;
  status->stx_mnt_id = *id;
  static std::atomic<int> with_directories = -1;
  if (!S_ISDIR(status->stx_mode)) {
    status->stx_attributes_mask |= STATX_ATTR_MOUNT_ROOT;
    if (*id != with_directories && isMountedFile(directory, name, *id)) status->stx_attributes |= STATX_ATTR_MOUNT_ROOT;
    return 0;
  }
  with_directories = *id;
  // A directory that cannot be searched stays unknown.
  const std::string above = *name == '\0' ? ".." : fmt::format("{}/..", name);
  if (const std::optional<int> outer = mountIdAt(directory, above.c_str(), false)) {
    status->stx_attributes_mask |= STATX_ATTR_MOUNT_ROOT;
    if (outer != id) status->stx_attributes |= STATX_ATTR_MOUNT_ROOT;
  }
  return 0;
}

}  // namespace sheaf
