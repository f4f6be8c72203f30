#include "source/posix/automounter.h"

#include <absl/strings/ascii.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace sheaf::posix {
namespace {

bool browsesByDefault() {
  std::ifstream settings("/etc/autofs.conf");
  for (std::string line; std::getline(settings, line);) {
    std::erase_if(line, [](char each) { return each == '"' || absl::ascii_isspace(each); });
    if (absl::AsciiStrToLower(line) == "browse_mode=yes") return true;
  }
  return false;
}

// Nothing if it lists no name at all.
std::optional<bool> listsIdleName(const Node& top) {
  struct stat own{};
  ::fstat(top.fd(), &own);
  std::optional<bool> lists;
  std::error_code error;
  for (std::filesystem::directory_iterator each(top.procPath(), error), end; each != end; each.increment(error)) {
    Status status{};
    constexpr int kHow = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
    if (::statx(top.fd(), each->path().filename().c_str(), kHow, STATX_TYPE, &status) != 0) continue;
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == own.st_dev) return true;
    lists = false;
  }
  return lists;
}

}  // namespace

bool isAutomounter(const Tree& tree, const Found& directory) {
  return tree.crossesMounts() && directory.parts->traits().mounts_on_demand &&
         directory.trail.path.size() == directory.trail.mount_end;
}

AutomountMap mapOf(const Mount& mount) {
  struct stat about{};
  if (!mount.device.starts_with('/') || ::stat(mount.device.c_str(), &about) != 0 || !S_ISREG(about.st_mode))
    return {.is_whole = mount.device.starts_with("systemd-")};
  // One that can be run is a program, which is asked for one name at a time.
  if ((about.st_mode & S_IXUSR) != 0) return {};
  std::ifstream file(mount.device);
  AutomountMap map{.is_whole = file.is_open()};
  bool goes_on = false;
  for (std::string line; std::getline(file, line);) {
    std::string key;
    std::istringstream(line) >> key;
    if (key.starts_with('#') && !goes_on) continue;
    if (std::exchange(goes_on, line.ends_with('\\')) || key.empty() || key.starts_with('/')) continue;
    map.takes_any_name |= key == "*";
    if (key.starts_with('+') || key.find_first_of("*\\\"") != std::string::npos || !isPlainName(key)) {
      map.is_whole = false;
    } else {
      map.names.insert(key);
    }
  }
  map.is_whole &= !file.bad();
  return map;
}

bool mayHideNames(const Node& top, const Mount& mount) {
  const AutomountMap map = mapOf(mount);
  if (map.is_whole || map.takes_any_name) return map.takes_any_name;
  const std::optional<bool> lists_idle = listsIdleName(top);
  return !lists_idle || (!*lists_idle && !browsesByDefault());
}

}  // namespace sheaf::posix
