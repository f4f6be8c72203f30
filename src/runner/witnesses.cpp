#include "runner/witnesses.h"

#include <dirent.h>

#include <deque>
#include <filesystem>
#include <set>

#include "posix/mounts.h"

namespace sheaf {
namespace {

constexpr size_t kMostWitnesses = 16;
constexpr size_t kMostLooks = 128;
constexpr size_t kMostLooksInDirectory = 16;
constexpr Duration kLongestSearch = 1s;

std::optional<Witness> lookAt(const std::string& path) {
  struct stat status{};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) != 0) return std::nullopt;
  const Time ctime{status.st_ctim.tv_sec, static_cast<uint32_t>(status.st_ctim.tv_nsec)};
  return Witness{ctime, status.st_uid, status.st_gid, status.st_mode};
}

bool mayRead(const std::string& path) { return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0; }

std::vector<Bytes> firstNamesIn(const std::string& directory) {
  const auto open = [&](int flags) { return posix::Node(::open(directory.c_str(), flags | O_CLOEXEC), flags); };
  const posix::Node node = posix::openQuietly(O_RDONLY | O_DIRECTORY | O_NOFOLLOW, open);
  std::vector<Bytes> names;
  alignas(dirent64) char page[4096];
  const ssize_t size = node ? ::getdents64(node.fd(), page, sizeof(page)) : 0;
  for (ssize_t at = 0; at < size && names.size() < kMostLooksInDirectory;) {
    const auto* entry = reinterpret_cast<const dirent64*>(page + at);
    if (posix::isPlainName(entry->d_name)) names.emplace_back(entry->d_name);
    at += entry->d_reclen;
  }
  return names;
}

}  // namespace

Witnesses pickWitnesses(const std::string& top) {
  std::error_code error;
  const std::filesystem::path root = std::filesystem::canonical(top, error);
  if (error) return {};
  std::set<std::string> mount_points;
  for (posix::Mount& mount : posix::listMounts()) mount_points.insert(std::move(mount.point));
  const auto until = std::chrono::steady_clock::now() + kLongestSearch;
  Witnesses picked;
  std::set<std::tuple<uint32_t, uint32_t, bool>> kinds;
  std::deque<Bytes> left{""};
  for (size_t looks = 0; !left.empty() && looks < kMostLooks && picked.size() < kMostWitnesses; ++looks) {
    if (std::chrono::steady_clock::now() > until) break;
    const Bytes place = std::move(left.front());
    left.pop_front();
    const std::string path = place.empty() ? root : root / place;
    std::optional<Witness> seen = place.empty() || !mount_points.contains(path) ? lookAt(path) : std::nullopt;
    if (!seen || S_ISLNK(seen->mode)) continue;
    Witness& witness = *seen;
    if (kinds.emplace(witness.user, witness.group, (seen->mode & S_IROTH) != 0).second) {
      witness.readable = mayRead(path);
      picked[place] = witness;
    }
    if (!S_ISDIR(seen->mode) || looks + left.size() >= kMostLooks) continue;
    for (const Bytes& name : firstNamesIn(path)) left.push_back(posix::joinPath(place, name));
  }
  return picked;
}

Witnesses lookAgain(const std::string& top, const Witnesses& picked) {
  Witnesses found;
  for (const auto& [place, earlier] : picked) {
    const std::string path = top + '/' + place;
    // In this order a change in between shows in the time.
    const bool denied = !mayRead(path) && errno == EACCES;
    std::optional<Witness> seen = lookAt(path);
    if (!seen) continue;
    seen->readable = !denied;
    found[place] = *seen;
  }
  return found;
}

}  // namespace sheaf
