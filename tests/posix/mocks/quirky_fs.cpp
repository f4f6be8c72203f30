// quirky_fs FOLDER MOUNT_POINT [QUIRK...]: shows one folder, read-only, with the bad habits of other filesystems.
//
//   lookup-numbers  inodes are numbered in the order of their lookup, and the mtime serves as the ctime
//   one-number      every file has the same inode number
//   empty, page     every file shows the size 0, or 4096
//   no-xattrs       listing a file's xattrs is refused
//   whole-seconds   times have no fraction
//   slow-clock      times are whole seconds, of a clock that is an hour behind
//   old-pages       times never move, and the kernel keeps a file's pages between opens

#define FUSE_USE_VERSION 31

#include <dirent.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>

#include <cerrno>
#include <set>
#include <string>

namespace {

int folder = -1;
std::set<std::string> quirks;

const char* below(const char* path) { return path[1] == '\0' ? "." : path + 1; }

void* start(fuse_conn_info* connection, fuse_config* config) {
  config->use_ino = quirks.contains("lookup-numbers") ? 0 : 1;
  config->entry_timeout = config->attr_timeout = 0;
  connection->want &= ~FUSE_CAP_READDIRPLUS;
  return nullptr;
}

int getStatus(const char* path, struct stat* status, fuse_file_info* /*file*/) {
  if (::fstatat(folder, below(path), status, AT_SYMLINK_NOFOLLOW) != 0) return -errno;
  if (quirks.contains("lookup-numbers")) status->st_ctim = status->st_mtim;
  if (quirks.contains("whole-seconds")) status->st_ctim.tv_nsec = status->st_mtim.tv_nsec = 0;
  if (quirks.contains("slow-clock")) status->st_ctim = status->st_mtim = {status->st_mtim.tv_sec - 3600, 0};
  if (quirks.contains("old-pages")) status->st_ctim = status->st_mtim = {1, 1};
  if (!S_ISREG(status->st_mode)) return 0;
  if (quirks.contains("one-number")) status->st_ino = 7;
  if (quirks.contains("empty")) status->st_size = 0;
  if (quirks.contains("page")) status->st_size = 4096;
  return 0;
}

int list(const char* path, void* out, fuse_fill_dir_t add, off_t /*offset*/, fuse_file_info* /*file*/,
         fuse_readdir_flags /*flags*/) {
  DIR* directory = ::fdopendir(::openat(folder, below(path), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  if (directory == nullptr) return -errno;
  while (const dirent* entry = ::readdir(directory)) add(out, entry->d_name, nullptr, 0, {});
  return ::closedir(directory);
}

int openFile(const char* path, fuse_file_info* file) {
  const int fd = ::openat(folder, below(path), O_RDONLY | O_NOFOLLOW);
  file->fh = fd;
  file->direct_io = quirks.contains("empty") || quirks.contains("page") ? 1 : 0;
  file->keep_cache = quirks.contains("old-pages") ? 1 : 0;
  return fd < 0 ? -errno : 0;
}

int readFile(const char* /*path*/, char* out, size_t size, off_t offset, fuse_file_info* file) {
  const ssize_t got = ::pread(static_cast<int>(file->fh), out, size, offset);
  return got < 0 ? -errno : static_cast<int>(got);
}

}  // namespace

int main(int count, char** words) {
  if (count < 3) return 2;
  folder = ::open(words[1], O_RDONLY | O_DIRECTORY);
  quirks = {words + 3, words + count};
  fuse_operations operations{};
  operations.init = start;
  operations.getattr = getStatus;
  operations.readdir = list;
  operations.open = openFile;
  operations.read = readFile;
  operations.release = [](const char*, fuse_file_info* file) { return ::close(static_cast<int>(file->fh)); };
  operations.listxattr = [](const char* path, char*, size_t) {
    return quirks.contains("no-xattrs") && path[1] != '\0' ? -EACCES : 0;
  };
  std::string foreground = "-f";
  char* arguments[] = {words[0], words[2], foreground.data()};
  return fuse_main(3, arguments, &operations, nullptr);
}
