#include "runner/witnesses.h"

#include <dirent.h>

#include <deque>
#include <filesystem>
#include <set>

#include "posix/mounts.h"

namespace sheaf {
namespace {

// The run keeps the witnesses in its parameters, and each walker gets those.
constexpr size_t kMostPathBytes = 64 * kKiB;
constexpr size_t kFewestLooksInDirectory = 16;
// Less than the patience of their caller, so that a slow server leaves a smaller sample, and not none.
constexpr Duration kLongestSearch = 2s;

class Stopwatch {
 public:
  bool isOver() const { return std::chrono::steady_clock::now() > until_; }

 private:
  std::chrono::steady_clock::time_point until_ = std::chrono::steady_clock::now() + kLongestSearch;
};

std::optional<Witness> lookAt(const std::string& path) {
  struct stat status{};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) != 0) return std::nullopt;
  const auto timeOf = [](timespec time) { return Time{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)}; };
  return Witness{timeOf(status.st_ctim),
                 status.st_uid,
                 status.st_gid,
                 status.st_mode,
                 /*readable=*/false,
                 /*has_own_ctime=*/timeOf(status.st_ctim) != timeOf(status.st_mtim)};
}

bool mayRead(const std::string& path) { return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0; }

std::vector<Bytes> firstNamesIn(const std::string& directory, size_t most) {
  const auto open = [&](int flags) { return posix::Node(::open(directory.c_str(), flags | O_CLOEXEC), flags); };
  const posix::Node node = posix::openQuietly(O_RDONLY | O_DIRECTORY | O_NOFOLLOW, open);
  std::vector<Bytes> names;
  alignas(dirent64) char page[4096];
  for (ssize_t size = 0; node && names.size() < most && (size = ::getdents64(node.fd(), page, sizeof(page))) > 0;) {
    for (ssize_t at = 0; at < size && names.size() < most;) {
      const auto* entry = reinterpret_cast<const dirent64*>(page + at);
      if (posix::isPlainName(entry->d_name)) names.emplace_back(entry->d_name);
      at += entry->d_reclen;
    }
  }
  return names;
}

}  // namespace

Witnesses pickWitnesses(const std::string& top, size_t most_looks) {
  std::error_code error;
  const std::filesystem::path root = std::filesystem::canonical(top, error);
  if (error) return {};
  std::set<std::string> mount_points;
  for (posix::Mount& mount : posix::listMounts()) mount_points.insert(std::move(mount.point));
  const Stopwatch watch;
  Witnesses picked;
  size_t path_bytes = 0;
  std::set<std::pair<uint32_t, bool>> users;
  std::set<uint32_t> groups;
  std::deque<Bytes> directories;
  const auto pathOf = [&](const Bytes& place) -> std::string { return place.empty() ? root : root / place; };
  const auto visit = [&](const Bytes& place) {
    const std::string path = pathOf(place);
    std::optional<Witness> seen = place.empty() || !mount_points.contains(path) ? lookAt(path) : std::nullopt;
    if (!seen || S_ISLNK(seen->mode)) return;
    if (S_ISDIR(seen->mode)) directories.push_back(place);
    const bool has_new_user = users.emplace(seen->user, (seen->mode & S_IROTH) != 0).second;
    const bool has_new_group = groups.insert(seen->group).second;
    if ((!has_new_user && !has_new_group) || (path_bytes += place.size()) > kMostPathBytes) return;
    seen->readable = mayRead(path);
    picked[place] = *seen;
  };
  visit("");
  for (size_t left = most_looks; left > 0 && !directories.empty() && !watch.isOver();) {
    // One huge directory must not hide those beside it.
    const size_t share = std::min(left, std::max(left / directories.size(), kFewestLooksInDirectory));
    const Bytes place = std::move(directories.front());
    directories.pop_front();
    const std::vector<Bytes> names = firstNamesIn(pathOf(place), share);
    left -= std::max<size_t>(names.size(), 1);
    for (const Bytes& name : names) {
      if (!watch.isOver()) visit(posix::joinPath(place, name));
    }
  }
  return picked;
}

Witnesses lookAgain(const std::string& top, const Witnesses& picked) {
  const Stopwatch watch;
  Witnesses found;
  for (const auto& [place, earlier] : picked) {
    if (watch.isOver()) break;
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
