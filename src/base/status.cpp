#include "base/status.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <optional>

#include "base/descriptor.h"

namespace sheaf {
namespace {

std::optional<int> mountIdInProc(int fd) {
  const Descriptor file(::open(fmt::format("/proc/self/fdinfo/{}", fd).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) < 0) return std::nullopt;
  constexpr std::string_view kLabel = "mnt_id:";
  if (const char* line = std::strstr(text.data(), kLabel.data())) return std::strtol(line + kLabel.size(), nullptr, 10);
  errno = ENOSYS;
  return std::nullopt;
}

std::optional<int> mountIdAt(int directory, const char* name, bool follow) {
  int id = -1;
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room;
  auto* unused = new (room.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  ::name_to_handle_at(directory, name, unused, &id, AT_EMPTY_PATH | (follow ? AT_SYMLINK_FOLLOW : 0));
  if (id >= 0) return id;
  if (*name == '\0') return mountIdInProc(directory);
  const Descriptor named(::openat(directory, name, O_PATH | O_CLOEXEC | (follow ? 0 : O_NOFOLLOW)));
  return named ? mountIdInProc(named.get()) : std::nullopt;
}

}  // namespace

int statusAt(int directory, const char* name, int flags, unsigned mask, struct statx* status) {
  if (::statx(directory, name, flags, mask, status) != 0) return -1;
  if ((status->stx_mask & STATX_MNT_ID) != 0) return 0;
  const std::optional<int> id = mountIdAt(directory, name, (flags & AT_SYMLINK_NOFOLLOW) == 0);
  if (!id) return -1;
  status->stx_mask |= STATX_MNT_ID;
  status->stx_mnt_id = *id;
  return 0;
}

}  // namespace sheaf
