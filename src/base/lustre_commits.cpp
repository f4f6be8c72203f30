#include "base/lustre_commits.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cerrno>

namespace sheaf {
namespace {

constexpr long kLustreMagic = 0x0BD00BD0;
constexpr unsigned long kCountServers = _IOR('f', 168, long);
constexpr int kWithoutObjects = O_NOCTTY | FASYNC;
constexpr uint32_t kMostServers = 1024;  // their numbers may have gaps

}  // namespace

int LustreCommits::open(int directory) {
  uint32_t count = 1;
  if (::ioctl(directory, kCountServers, &count) != 0) return errno;
  std::vector<Descriptor> files;
  for (uint32_t server = 0; server < kMostServers && files.size() < count; ++server) {
    const std::string name = fmt::format(".\x0c\x13\x14\x12:VOLATILE:{:04X}:{:04X}", server, ::gettid() & 0xffff);
    Descriptor file(
        ::openat(directory, name.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC | kWithoutObjects, mode_));
    if (!file && (errno == EACCES || errno == EROFS || errno == ENOENT)) return 0;
    if (!file && errno != ENODEV && errno != EINVAL) return errno;
    if (file) files.push_back(std::move(file));
  }
  files_ = std::move(files);
  return 0;
}

int LustreCommits::commit() {
  // A server takes only a new mode or owner for a change that it must commit, and not a new time.
  mode_ ^= S_IWUSR;
  for (const Descriptor& file : files_) {
    if (::fchmod(file.get(), mode_) != 0 || ::fsync(file.get()) != 0) return errno;
  }
  return 0;
}

int syncDirectory(int directory) {
  struct statfs about;
  if (::fsync(directory) != 0 || ::fstatfs(directory, &about) != 0) return errno;
  if (about.f_type != kLustreMagic) return 0;
  LustreCommits commits;
  const int error = commits.open(directory);
  return error != 0 ? error : commits.commit();
}

}  // namespace sheaf
