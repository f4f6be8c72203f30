#include "runner/witnesses.h"

#include <dirent.h>

#include <ctime>
#include <deque>
#include <filesystem>
#include <set>

#include "posix/mounts.h"

namespace sheaf {
namespace {

// The run keeps the witnesses in its parameters, and each walker gets those.
constexpr size_t kMostPathBytes = 64 * kKiB;
// Each costs several requests, which a small backup would notice.
constexpr size_t kMostListings = 32;
// Most directories have the files of one owner. So after that many in a row with no new id, only directories count.
constexpr size_t kMostFilesInVain = 2;
// Less than the patience of their caller, so that a slow server leaves a smaller sample, and not none.
constexpr Duration kLongestSearch = 2s;
// How far a server's clock may be behind ours.
constexpr int64_t kSkewSeconds = 600;

class Stopwatch {
 public:
  bool isOver() const { return std::chrono::steady_clock::now() > until_; }

 private:
  std::chrono::steady_clock::time_point until_ = std::chrono::steady_clock::now() + kLongestSearch;
};

std::optional<Witness> lookAt(int directory, const std::string& path) {
  struct stat status{};
  if (::fstatat(directory, path.c_str(), &status, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) != 0) return std::nullopt;
  const auto timeOf = [](timespec time) { return Time{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)}; };
  return Witness{
      timeOf(status.st_ctim),
      status.st_uid,
      status.st_gid,
      status.st_mode,
      /*readable=*/false,
      /*has_own_ctime=*/timeOf(status.st_ctim) != timeOf(status.st_mtim),
      /*is_young=*/status.st_ctim.tv_nsec == 0 && status.st_ctim.tv_sec >= std::time(nullptr) - kSkewSeconds};
}

bool mayRead(int directory, const std::string& path) {
  return ::faccessat(directory, path.c_str(), R_OK, AT_EACCESS) == 0;
}

posix::Node openDirectory(const std::string& path) {
  const auto open = [&](int flags) { return posix::Node(::open(path.c_str(), flags | O_CLOEXEC), flags); };
  return posix::openQuietly(O_RDONLY | O_DIRECTORY | O_NOFOLLOW, open);
}

struct Name {
  Bytes name;
  bool may_be_directory = false;
};

std::vector<Name> firstNamesIn(const posix::Node& node, size_t most) {
  std::vector<Name> names;
  alignas(dirent64) char page[4096];
  for (ssize_t size = 0; node && names.size() < most && (size = ::getdents64(node.fd(), page, sizeof(page))) > 0;) {
    for (ssize_t at = 0; at < size && names.size() < most;) {
      const auto* entry = reinterpret_cast<const dirent64*>(page + at);
      if (posix::isPlainName(entry->d_name))
        names.push_back({entry->d_name, entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN});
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
  // Whether it has become a witness.
  const auto visit = [&](int directory, const Bytes& name, const Bytes& place) {
    const std::string path = pathOf(place);
    std::optional<Witness> seen =
        place.empty() || !mount_points.contains(path) ? lookAt(directory, name) : std::nullopt;
    if (!seen || S_ISLNK(seen->mode)) return false;
    if (S_ISDIR(seen->mode)) directories.push_back(place);
    const bool is_open = (seen->mode & S_IROTH) != 0;
    const bool has_new_user = users.emplace(seen->user, is_open).second;
    const bool has_new_group = groups.insert(seen->group).second;
    if ((!has_new_user && !has_new_group) || path_bytes + place.size() > kMostPathBytes) return false;
    path_bytes += place.size();
    seen->readable = !is_open && mayRead(directory, name);
    picked[place] = *seen;
    return true;
  };
  visit(AT_FDCWD, root, "");
  size_t left = most_looks;
  for (size_t listings = kMostListings; listings > 0 && !directories.empty() && !watch.isOver(); --listings) {
    // One huge directory must not hide those beside it.
    const size_t share = left / std::min(directories.size(), listings);
    const Bytes place = std::move(directories.front());
    directories.pop_front();
    const posix::Node directory = openDirectory(pathOf(place));
    const std::vector<Name> names = firstNamesIn(directory, share);
    left -= names.size();
    size_t files_in_vain = 0;
    for (const auto& [name, may_be_directory] : names) {
      if (watch.isOver() || (!may_be_directory && files_in_vain >= kMostFilesInVain)) continue;
      const bool is_new = visit(directory.fd(), name, posix::joinPath(place, name));
      if (!may_be_directory) files_in_vain = is_new ? 0 : files_in_vain + 1;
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
    const bool denied = earlier.readable && !mayRead(AT_FDCWD, path) && errno == EACCES;
    std::optional<Witness> seen = lookAt(AT_FDCWD, path);
    if (!seen) continue;
    seen->readable = !denied;
    found[place] = *seen;
  }
  return found;
}

}  // namespace sheaf
