#include "repository/disk_identity.h"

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
  for (const char* kind : {"dm/uuid", "md/uuid", "serial", "device/serial", "device/wwid"}) {
    if (const std::string value = read(kind); !value.empty()) return fmt::format("{} {}", kind, value);
  }
  return ::stat(read("loop/backing_file").c_str(), &status) == 0 ? fmt::format("loop {}", status.st_ino) : "";
}

}  // namespace sheaf
