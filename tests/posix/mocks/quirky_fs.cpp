// quirky_fs FOLDER MOUNT_POINT [QUIRK...]: shows one folder, read-only, with the bad habits of other filesystems.
//
//   lookup-numbers  inodes are numbered in the order of their lookup, and the mtime serves as the ctime
//   one-number      every file has the same inode number
//   empty, page     every file shows the size 0, or 4096
//   no-xattrs       listing a file's xattrs is refused
//   xattrs          it could have xattrs, and has none
//   no-pathinfo     asking for an xattr of GlusterFS fails with ENOMEM, as on a dispersed volume
//   whole-seconds   times have no fraction
//   slow-clock      times are whole seconds, of a clock that is an hour behind
//   old-pages       times never move, and the kernel keeps a file's pages between opens
//   cut-at=N        of each file, the first descriptor that is read ends after so many bytes
//   caseless        a name is found in any case
//   old-names       the kernel keeps names for an hour, and does not ask whether they are still there
//   needs-search    a directory without the mode 0100 lists nothing, and its names cannot be looked up
//   sshfs           it has that type, and keeps each listing, and each directory's status, for 20 s
//   nobody          everything belongs to 65534
//   no-1042         what belongs to the user 1042 shows as 65534's
//   other-1042      the same, as 2077's
//   root-1042       the same, as root's
//   other-group-1042  the group 1042 shows as 2077
//   squash          access(2) grants only what the mode grants to others
//   stable-ids      it has the type of GlusterFS, whose inode numbers and sizes are believed
//   old-files       regular files show times that are 30 days earlier
//   data-to=N       seeking finds no data from that offset on
//   seek-error=N    seeking for data or a hole fails with that errno
//   blocks=N        files count so many percent of their blocks, and can be sought in
//   unfound         a name that starts with "odd" is listed, and no lookup finds it
//   elusive         the same, but only for the first 24 lookups
//   unopened        such a name has a status, but opening it finds nothing
//   unread          such a directory opens, but listing it finds nothing
//   outage          while FOLDER.down exists, such a name is neither listed nor found
//   shrinks         the filesystem is then a third smaller
//   quota           a directory that has a file .quota shows a tenth of the size, whatever is down
//   union           it has the type of mergerfs, and directories' times never move
//   listed-numbers  with stable-ids: listings show other inode numbers for files than their statuses do
//   top-is-1        its top has the inode number 1
//   twins           what has the xattr user.number shows that as its inode number
//   behind=N        what has the xattr user.behind shows times that are so many seconds earlier
//   seek-us=N       each seek takes so many microseconds
//   read-us=N       so does each 4 KiB that is read, one read after another
//   huge            a directory whose name starts with "odd" shows 64 MiB, and takes 7 s to give its first name
//   from=SERVER:    it is mounted from there

#define FUSE_USE_VERSION 31

#include <dirent.h>
#include <fcntl.h>
#include <fuse.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr std::chrono::seconds kSshfsCache{20};

std::string folder;  // a path, so that what is mounted there later shows
std::set<std::string> quirks;

// `name` ends with its equals sign.
std::optional<off_t> numberOf(const std::string& name) {
  const auto quirk = quirks.lower_bound(name);
  if (quirk == quirks.end() || !quirk->starts_with(name)) return std::nullopt;
  return std::stol(quirk->substr(name.size()));
}

bool isOdd(const char* path, const char* quirk) {
  return quirks.contains(quirk) && std::filesystem::path(path).filename().native().starts_with("odd");
}

bool isDown() { return std::filesystem::exists(folder + ".down"); }

std::vector<std::string> namesIn(const std::string& path) {
  std::vector<std::string> names;
  DIR* directory = ::fdopendir(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  if (directory == nullptr) return names;
  while (const dirent* entry = ::readdir(directory)) names.emplace_back(entry->d_name);
  ::closedir(directory);
  return names;
}

std::string below(const char* path) {
  std::string found = folder;
  for (std::string name : std::filesystem::path(path).relative_path()) {
    if (quirks.contains("caseless")) {
      for (const std::string& other : namesIn(found))
        name = ::strcasecmp(other.c_str(), name.c_str()) == 0 ? other : name;
    }
    found += "/" + name;
  }
  return found;
}

bool isShut(const std::string& directory) {
  struct stat status{};
  return quirks.contains("needs-search") && ::fstatat(AT_FDCWD, directory.c_str(), &status, 0) == 0 &&
         (status.st_mode & S_IXUSR) == 0;
}

void* start(fuse_conn_info* connection, fuse_config* config) {
  config->use_ino = quirks.contains("lookup-numbers") ? 0 : 1;
  config->entry_timeout = config->attr_timeout = 0;
  if (quirks.contains("old-names")) config->entry_timeout = 3600;
  connection->want &= ~FUSE_CAP_READDIRPLUS;
  return nullptr;
}

void putCachedStatus(const char* path, struct stat& status) {
  static std::mutex mutex;
  static std::map<std::string, std::pair<Clock::time_point, struct stat>> statuses;
  const std::lock_guard lock(mutex);
  auto& [until, kept] = statuses[path];
  if (Clock::now() >= until) {
    kept = status;
    until = Clock::now() + kSshfsCache;
  }
  status = kept;
}

int getStatus(const char* path, struct stat* status, fuse_file_info* /*file*/) {
  if (isShut(below(std::filesystem::path(path).parent_path().c_str()))) return -EACCES;
  if (::fstatat(AT_FDCWD, below(path).c_str(), status, AT_SYMLINK_NOFOLLOW) != 0) return -errno;
  if (isOdd(path, "outage") && isDown()) return -ENOENT;
  if (isOdd(path, "huge")) status->st_size = 64 << 20;
  if (quirks.contains("union") && S_ISDIR(status->st_mode)) status->st_ctim = status->st_mtim = {1'000'000'000, 1};
  if (quirks.contains("top-is-1") && path[1] == '\0') status->st_ino = 1;
  static std::atomic<int> evasions;
  if (isOdd(path, "unfound") || (isOdd(path, "elusive") && ++evasions <= 24)) return -ENOENT;
  if (char number[24]{}; quirks.contains("twins") && ::lgetxattr(below(path).c_str(), "user.number", number, 20) > 0)
    status->st_ino = std::stoul(number);
  status->st_blocks = status->st_blocks * numberOf("blocks=").value_or(100) / 100;
  if (quirks.contains("lookup-numbers")) status->st_ctim = status->st_mtim;
  if (quirks.contains("nobody")) status->st_uid = status->st_gid = 65534;
  if (quirks.contains("no-1042") && status->st_uid == 1042) status->st_uid = 65534;
  if (quirks.contains("other-1042") && status->st_uid == 1042) status->st_uid = 2077;
  if (quirks.contains("other-group-1042") && status->st_gid == 1042) status->st_gid = 2077;
  if (quirks.contains("root-1042") && status->st_uid == 1042) status->st_uid = 0;
  if (quirks.contains("whole-seconds")) status->st_ctim.tv_nsec = status->st_mtim.tv_nsec = 0;
  if (quirks.contains("slow-clock")) status->st_ctim = status->st_mtim = {status->st_mtim.tv_sec - 3600, 0};
  if (quirks.contains("old-pages")) status->st_ctim = status->st_mtim = {1, 1};
  if (quirks.contains("sshfs") && S_ISDIR(status->st_mode)) putCachedStatus(path, *status);
  if (!S_ISREG(status->st_mode)) return 0;
  if (quirks.contains("old-files")) {
    for (timespec* time : {&status->st_ctim, &status->st_mtim}) time->tv_sec -= time_t{30} * 86400;
  }
  if (const auto behind = numberOf("behind=");
      behind && ::lgetxattr(below(path).c_str(), "user.behind", nullptr, 0) >= 0) {
    for (timespec* time : {&status->st_ctim, &status->st_mtim}) time->tv_sec -= *behind;
  }
  if (quirks.contains("one-number")) status->st_ino = 7;
  if (quirks.contains("empty")) status->st_size = 0;
  if (quirks.contains("page")) status->st_size = 4096;
  return 0;
}

int squashedAccess(const char* path, int wanted) {
  struct stat status{};
  if (const int error = getStatus(path, &status, nullptr)) return error;
  return (wanted & ~status.st_mode & S_IRWXO) == 0 ? 0 : -EACCES;
}

int list(const char* path, void* out, fuse_fill_dir_t add, off_t /*offset*/, fuse_file_info* /*file*/,
         fuse_readdir_flags /*flags*/) {
  if (isShut(below(path))) return 0;
  if (isOdd(path, "unread")) return -ENOENT;
  if (isOdd(path, "huge")) std::this_thread::sleep_for(std::chrono::seconds(7));
  static std::mutex mutex;
  static std::map<std::string, std::pair<Clock::time_point, std::vector<std::string>>> listings;
  const std::lock_guard lock(mutex);
  auto& [until, names] = listings[path];
  if (Clock::now() >= until) {
    names = namesIn(below(path));
    until = Clock::now() + (quirks.contains("sshfs") ? kSshfsCache : std::chrono::seconds());
  }
  for (const std::string& name : names) {
    if (isOdd(name.c_str(), "outage") && isDown()) continue;
    struct stat status{};
    if (quirks.contains("stable-ids") && name != "..")
      getStatus((std::filesystem::path(path) / name).c_str(), &status, nullptr);
    if (quirks.contains("listed-numbers") && S_ISREG(status.st_mode)) status.st_ino += 1 << 30;
    add(out, name.c_str(), status.st_ino != 0 ? &status : nullptr, 0, static_cast<fuse_fill_dir_flags>(0));
  }
  return names.empty() ? -errno : 0;
}

int openFile(const char* path, fuse_file_info* file) {
  if (isOdd(path, "unopened")) return -ENOENT;
  const int fd = ::open(below(path).c_str(), O_RDONLY | O_NOFOLLOW);
  static std::atomic<uint64_t> openings;
  file->fh = ++openings << 32 | static_cast<uint32_t>(fd);
  file->direct_io = quirks.contains("empty") || quirks.contains("page") ? 1 : 0;
  file->keep_cache = quirks.contains("old-pages") ? 1 : 0;
  return fd < 0 ? -errno : 0;
}

off_t endOf(const char* path, uint64_t opening) {
  static std::mutex mutex;
  static std::map<std::string, uint64_t> first;
  const std::optional<off_t> cut = numberOf("cut-at=");
  if (!cut) return INT64_MAX;
  const std::lock_guard lock(mutex);
  return first.try_emplace(path, opening).first->second == opening ? *cut : INT64_MAX;
}

void crossLink(off_t microseconds) {
  static std::mutex mutex;
  static Clock::time_point free_at;
  std::unique_lock lock(mutex);
  const Clock::time_point sent = free_at = std::max(free_at, Clock::now()) + std::chrono::microseconds(microseconds);
  lock.unlock();
  std::this_thread::sleep_until(sent);
}

int readFile(const char* path, char* out, size_t size, off_t offset, fuse_file_info* file) {
  size = std::min<size_t>(size, std::max<off_t>(endOf(path, file->fh >> 32) - offset, 0));
  const ssize_t got = ::pread(static_cast<int>(file->fh), out, size, offset);
  if (const std::optional<off_t> each = numberOf("read-us="); each && got > 0) crossLink(got / 4096 * *each);
  return got < 0 ? -errno : static_cast<int>(got);
}

off_t seek(const char* /*path*/, off_t offset, int whence, fuse_file_info* file) {
  if (const std::optional<off_t> error = numberOf("seek-error=")) return -*error;
  std::this_thread::sleep_for(std::chrono::microseconds(numberOf("seek-us=").value_or(0)));
  const off_t found = ::lseek(static_cast<int>(file->fh), offset, whence);
  if (found < 0) return -errno;
  const off_t end = numberOf("data-to=").value_or(INT64_MAX);
  if (whence == SEEK_DATA) return found < end ? found : -ENXIO;
  return std::min(found, std::max(offset, end));
}

}  // namespace

int main(int count, char** words) {
  if (count < 3) return 2;
  folder = std::filesystem::canonical(words[1]);
  quirks = {words + 3, words + count};
  fuse_operations operations{};
  operations.init = start;
  operations.getattr = getStatus;
  if (quirks.contains("squash")) operations.access = squashedAccess;
  operations.readdir = list;
  operations.open = openFile;
  operations.opendir = [](const char* path, fuse_file_info*) { return isOdd(path, "unopened") ? -ENOENT : 0; };
  operations.read = readFile;
  if (numberOf("data-to=") || numberOf("seek-error=") || numberOf("blocks=")) operations.lseek = seek;
  operations.release = [](const char*, fuse_file_info* file) { return ::close(static_cast<int>(file->fh)); };
  operations.listxattr = [](const char* path, char*, size_t) {
    return quirks.contains("no-xattrs") && path[1] != '\0' ? -EACCES : 0;
  };
  if (quirks.contains("xattrs")) operations.getxattr = [](const char*, const char*, char*, size_t) { return -ENODATA; };
  if (quirks.contains("no-pathinfo")) {
    operations.getxattr = [](const char*, const char* name, char*, size_t) {
      return std::string_view(name).starts_with("glusterfs.") ? -ENOMEM : -ENODATA;
    };
  }
  operations.statfs = [](const char* path, struct statvfs* about) {
    *about = {.f_bsize = 512, .f_frsize = 512, .f_namemax = 255};
    if (quirks.contains("shrinks")) about->f_blocks = isDown() ? 2000 : 3000;
    if (quirks.contains("quota") && std::filesystem::exists(below(path) + "/.quota")) about->f_blocks = 300;
    return 0;
  };
  std::string foreground = "-f";
  std::string options = quirks.contains("sshfs") ? "-osubtype=sshfs" : "-osubtype=quirky_fs";
  if (quirks.contains("stable-ids")) options = "-osubtype=glusterfs";
  if (quirks.contains("union")) options = "-osubtype=mergerfs";
  for (const std::string& quirk : quirks) options += quirk.starts_with("from=") ? ",fsname=" + quirk.substr(5) : "";
  char* arguments[] = {words[0], words[2], foreground.data(), options.data()};
  return fuse_main(4, arguments, &operations, nullptr);
}
