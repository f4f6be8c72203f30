#include "runner/witnesses.h"

#include <dirent.h>

#include <ctime>
#include <deque>
#include <filesystem>
#include <future>
#include <set>

#include "posix/mounts.h"

namespace sheaf {
namespace {

// The run keeps the witnesses in its parameters, and each walker gets those.
constexpr size_t kMostPathBytes = 64 * kKiB;
// Each costs several requests, which a small backup would notice.
constexpr size_t kMostListings = 32;
constexpr size_t kListedAtOnce = 16;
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

bool isOpen(const Witness& seen) { return (seen.mode & S_IROTH) != 0; }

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

// The users and groups that have a witness.
class Owners {
 public:
  // Whether the entry has a new one.
  bool add(const Witness& seen) {
    const bool has_new_user = users_.emplace(seen.user, isOpen(seen)).second;
    return groups_.insert(seen.group).second || has_new_user;
  }

 private:
  std::set<std::pair<uint32_t, bool>> users_;
  std::set<uint32_t> groups_;
};

struct Search {
  std::filesystem::path root;
  std::set<std::string> mount_points;
  Stopwatch watch;
};

struct Survey {
  size_t names = 0;
  std::vector<std::pair<Bytes, Witness>> entries;  // the subdirectories, and the files with a new owner
};

Survey survey(const Search& search, const Bytes& place, size_t most_names, Owners owners) {
  const posix::Node directory = openDirectory(place.empty() ? search.root : search.root / place);
  const std::vector<Name> names = firstNamesIn(directory, most_names);
  Survey found{.names = names.size()};
  size_t files_in_vain = 0;
  for (const auto& [name, may_be_directory] : names) {
    if (search.watch.isOver() || (!may_be_directory && files_in_vain >= kMostFilesInVain)) continue;
    Bytes path = posix::joinPath(place, name);
    std::optional<Witness> seen;
    if (!search.mount_points.contains(search.root / path)) seen = lookAt(directory.fd(), name);
    const bool is_new = seen && !S_ISLNK(seen->mode) && owners.add(*seen);
    if (!may_be_directory) files_in_vain = is_new ? 0 : files_in_vain + 1;
    if (is_new) seen->readable = !isOpen(*seen) && mayRead(directory.fd(), name);
    if (is_new || (seen && S_ISDIR(seen->mode))) found.entries.emplace_back(std::move(path), *seen);
  }
  return found;
}

}  // namespace

Witnesses pickWitnesses(const std::string& top, size_t most_looks) {
  std::error_code error;
  Search search{.root = std::filesystem::canonical(top, error)};
  std::optional<Witness> root = error ? std::nullopt : lookAt(AT_FDCWD, search.root);
  if (!root) return {};
  root->readable = !isOpen(*root) && mayRead(AT_FDCWD, search.root);
  for (posix::Mount& mount : posix::listMounts()) search.mount_points.insert(std::move(mount.point));
  Witnesses picked{{"", *root}};
  Owners owners;
  owners.add(*root);
  std::deque<Bytes> directories{""};
  size_t path_bytes = 0;
  size_t left = most_looks;
  for (size_t listings = kMostListings; listings > 0 && !directories.empty() && !search.watch.isOver();) {
    // One huge directory must not hide those beside it.
    const size_t share = left / std::min(directories.size(), listings);
    std::vector<std::future<Survey>> surveys;
    for (; listings > 0 && !directories.empty() && surveys.size() < kListedAtOnce; --listings, directories.pop_front())
      surveys.push_back(std::async(survey, std::cref(search), directories.front(), share, owners));
    for (std::future<Survey>& each : surveys) {
      const Survey found = each.get();
      left -= found.names;
      for (const auto& [place, seen] : found.entries) {
        if (S_ISDIR(seen.mode)) directories.push_back(place);
        if (!owners.add(seen) || path_bytes + place.size() > kMostPathBytes) continue;
        path_bytes += place.size();
        picked[place] = seen;
      }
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
