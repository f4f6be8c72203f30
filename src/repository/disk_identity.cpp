#include "repository/disk_identity.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace sheaf {

std::string diskIdentity(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  std::string device = fmt::format("/sys/dev/block/{}:{}/", major(status.st_dev), minor(status.st_dev));
  const auto read = [&](const char* name) {
    std::string line;
    std::getline(std::ifstream(device + name), line);
    return line;
  };
  if (!read("partition").empty()) device += "../";
  // That uuid holds the name under which the disk was unlocked.
  if (read("dm/uuid").find("CRYPT-") != std::string::npos) return {};
  for (const char* kind : {"dm/uuid", "md/uuid", "serial", "device/serial", "device/wwid"}) {
    if (const std::string value = read(kind); !value.empty()) return fmt::format("{} {}", kind, value);
  }
  // Inode numbers do not last everywhere.
  struct statx image{};
  if (::statx(AT_FDCWD, read("loop/backing_file").c_str(), 0, STATX_BTIME, &image) != 0) return {};
  if ((image.stx_mask & STATX_BTIME) == 0) return {};
  return fmt::format("loop {}.{}", image.stx_btime.tv_sec, image.stx_btime.tv_nsec);
}

}  // namespace sheaf
