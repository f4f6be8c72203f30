// Makes the tmpfs that is mounted from "lustre:/mock" answer as a client of Lustre 2.15 does. Its change log is the
// file /dev/changelog-mock-MDT0000, with records of one size. A FID is the inode number, the generation and a version
// of 0.
//
// Files have xattrs for what a tmpfs lacks:
//   trusted.lmv        a directory has two stripes, whose FIDs have the versions 1 and 2, and cannot be opened. A new
//                      xattr leaves its ctime as it was.
//   trusted.encrypted  a directory is encrypted
//   trusted.lov        a file's layout. Its data version then differs from process to process, as that of a mirror may.
//   trusted.projid     a project. A directory passes its own on.
//   user.lov           a directory's default. With LUSTRE_PLAIN the user is not root, and is shown the root's for none.
// With LUSTRE_DAYS_OLD, every ctime is so much older. LUSTRE_BORN is every time of birth.
// There are two metadata servers, and only a path that ends in "on-second/directory" lies on the second.
// With LUSTRE_FOLDS, FIDs have a sequence of today's servers and do not open, and inode numbers are folded from them.
// With LUSTRE_SYNCS, that file gets the path of each volatile file that is synced.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <fstream>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, readability-identifier-naming): they replace others
#define REAL(name) reinterpret_cast<decltype(&(name))>(::dlsym(RTLD_NEXT, #name))

namespace {

namespace fs = std::filesystem;

constexpr off_t kRecordBytes = 256;
constexpr int kFidHandle = 0x97;
constexpr uint64_t kSequence = 0x200000401;

struct Fid {
  uint64_t sequence = 0;
  uint32_t object = 0;
  uint32_t version = 0;
};

// Of a tmpfs.
struct Handle {
  uint32_t size = 12, type = 1, generation = 0, inode = 0, high = 0;
};

fs::path pathOf(int fd) {
  std::error_code none;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(fd), none);
}

bool isMock(int fd) {
  struct stat status{};
  return ::fstat(fd, &status) == 0 && std::to_string(status.st_dev) == std::getenv("LUSTRE_DEVICE");
}

bool folds() { return std::getenv("LUSTRE_FOLDS") != nullptr; }
bool isLog(int fd) { return pathOf(fd).native().starts_with("/dev/changelog-"); }
bool has(int fd, const char* xattr) {
  return ::getxattr(("/proc/self/fd/" + std::to_string(fd)).c_str(), xattr, nullptr, 0) >= 0;
}

int openFid(int mount, Fid fid, int flags) {
  Handle own{.generation = fid.object, .inode = static_cast<uint32_t>(fid.sequence)};
  return REAL(open_by_handle_at)(mount, reinterpret_cast<file_handle*>(&own), flags);
}

Fid fidOf(int fd) {
  Handle own;
  int mount = 0;
  REAL(name_to_handle_at)(fd, "", reinterpret_cast<file_handle*>(&own), &mount, AT_EMPTY_PATH);
  return folds() ? Fid{kSequence, own.inode} : Fid{own.inode, own.generation};
}

int tellPath(int top, char* request) {
  Fid fid;
  std::memcpy(&fid, request, sizeof fid);
  const int fd = openFid(top, fid, O_PATH);
  if (fd < 0) return errno = ENOENT, -1;
  const std::string path = pathOf(fd).lexically_relative(pathOf(top));
  request[32 + path.copy(request + 32, path.size())] = '\0';
  return ::close(fd);
}

int tellStripes(int fd, uint32_t* answer) {
  answer[1] = 2;
  for (Fid stripe = fidOf(fd); ++stripe.version <= 2;)
    std::memcpy(answer + 6 + size_t{6} * stripe.version, &stripe, sizeof stripe);
  return 0;
}

int tellDataVersion(int fd, uint64_t* version) {
  struct stat status{};
  ::fstat(fd, &status);
  *version = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec + (has(fd, "trusted.lov") ? ::getpid() : 0);
  return 0;
}

std::string childOf(int directory, const char* name) { return pathOf(directory) / name; }

uint32_t projectOf(const std::string& path) {
  char text[16] = {};
  return ::lgetxattr(path.c_str(), "trusted.projid", text, sizeof text - 1) > 0 ? std::stoul(text) : 0;
}

int setProject(const std::string& path, uint32_t project) {
  const std::string text = std::to_string(project);
  return ::lsetxattr(path.c_str(), "trusted.projid", text.data(), text.size(), 0);
}

int serveProject(int directory, uint32_t* request) {
  const std::string path = childOf(directory, reinterpret_cast<char*>(request + 4));
  return request[0] == 1 ? setProject(path, request[1]) : (request[1] = projectOf(path), 0);
}

int tellProject(int fd, fsxattr& answer) {
  answer = {.fsx_projid = projectOf(pathOf(fd))};
  if (answer.fsx_projid != 0 && fs::is_directory(pathOf(fd))) answer.fsx_xflags = FS_XFLAG_PROJINHERIT;
  return 0;
}

int inheritProject(int result, int directory, const char* name) {
  const uint32_t project = result == 0 && isMock(directory) ? projectOf(pathOf(directory)) : 0;
  return project != 0 ? setProject(childOf(directory, name), project) : result;
}

bool isPlainUser() { return std::getenv("LUSTRE_PLAIN") != nullptr; }

// As a plain user is shown it.
ssize_t tellDefault(fs::path path, void* value, size_t room) {
  if (const ssize_t size = ::lgetxattr(path.c_str(), "user.lov", value, room); size >= 0) return size;
  while (path.filename() != "mount" && path.has_relative_path()) path = path.parent_path();
  return ::lgetxattr(path.c_str(), "user.lov", value, room);
}

}  // namespace

extern "C" {

const char* mnt_fs_get_fstype(void* entry) {
  static const auto source_of = reinterpret_cast<const char* (*)(void*)>(::dlsym(RTLD_NEXT, "mnt_fs_get_source"));
  const char* source = source_of(entry);
  return source != nullptr && std::strcmp(source, "lustre:/mock") == 0 ? "lustre" : REAL(mnt_fs_get_fstype)(entry);
}

int name_to_handle_at(int fd, const char* name, file_handle* handle, int* mount, int flags) noexcept {
  if (!isMock(fd)) return REAL(name_to_handle_at)(fd, name, handle, mount, flags);
  const Fid fids[2] = {fidOf(fd)};
  handle->handle_type = kFidHandle;
  std::memcpy(handle->f_handle, fids, handle->handle_bytes = sizeof fids);
  return 0;
}

int open_by_handle_at(int mount, file_handle* handle, int flags) {
  if (handle->handle_type != kFidHandle) return REAL(open_by_handle_at)(mount, handle, flags);
  Fid fid;
  std::memcpy(&fid, handle->f_handle, sizeof fid);
  return fid.version == 0 ? openFid(mount, fid, flags) : (errno = ESTALE, -1);
}

int statx(int fd, const char* name, int flags, unsigned mask, struct statx* status) noexcept {
  const int result = REAL(statx)(fd, name, flags, mask, status);
  if (result != 0 || !isMock(fd)) return result;
  if (folds()) status->stx_ino += kSequence << 24;
  if (has(fd, "trusted.encrypted")) status->stx_attributes |= STATX_ATTR_ENCRYPTED;
  if (*name == '\0' && has(fd, "trusted.lmv")) status->stx_ctime = status->stx_mtime;
  if (const char* days = std::getenv("LUSTRE_DAYS_OLD")) status->stx_ctime.tv_sec -= std::stol(days) * 86400;
  if (const char* born = std::getenv("LUSTRE_BORN")) status->stx_btime.tv_sec = std::stol(born);
  return 0;
}

ssize_t getdents64(int fd, void* buffer, size_t room) noexcept {
  const ssize_t size = REAL(getdents64)(fd, buffer, room);
  for (ssize_t at = 0; at < size && folds() && isMock(fd);) {
    auto* entry = reinterpret_cast<dirent64*>(static_cast<char*>(buffer) + at);
    entry->d_ino += kSequence << 24;
    at += entry->d_reclen;
  }
  return size;
}

int mkdirat(int directory, const char* name, mode_t mode) noexcept {
  return inheritProject(REAL(mkdirat)(directory, name, mode), directory, name);
}

int symlinkat(const char* target, int directory, const char* name) noexcept {
  return inheritProject(REAL(symlinkat)(target, directory, name), directory, name);
}

uid_t geteuid() noexcept { return isPlainUser() ? 1000 : REAL(geteuid)(); }

ssize_t getxattr(const char* path, const char* name, void* value, size_t room) noexcept {
  if (isPlainUser() && std::string_view(name).starts_with("trusted.")) return errno = ENODATA, -1;
  std::error_code none;
  if (isPlainUser() && std::strcmp(name, "lustre.lov") == 0) return tellDefault(fs::canonical(path, none), value, room);
  return REAL(getxattr)(path, name, value, room);
}

ssize_t fgetxattr(int fd, const char* name, void* value, size_t room) noexcept {
  if (isPlainUser()) return ::getxattr(("/proc/self/fd/" + std::to_string(fd)).c_str(), name, value, room);
  return REAL(fgetxattr)(fd, std::strcmp(name, "lustre.lov") == 0 ? "trusted.lov" : name, value, room);
}

int ioctl(int fd, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  const unsigned number = _IOC_TYPE(request) == 'f' && isMock(fd) ? _IOC_NR(request) : 0;
  if (number == 150) return tellPath(fd, static_cast<char*>(argument));
  if (number == 168) return *static_cast<int*>(argument) = 2, 0;
  if (number == 175)
    return *static_cast<int*>(argument) = pathOf(fd).native().ends_with("/on-second/directory") ? 1 : 0, 0;
  if (number == 218) return tellDataVersion(fd, static_cast<uint64_t*>(argument));
  if (number == 241 && has(fd, "trusted.lmv")) return tellStripes(fd, static_cast<uint32_t*>(argument));
  if (number == 253) return serveProject(fd, static_cast<uint32_t*>(argument));
  if (request == FS_IOC_FSGETXATTR && isMock(fd)) return tellProject(fd, *static_cast<fsxattr*>(argument));
  if (request == FS_IOC_FSSETXATTR && isMock(fd))
    return setProject(pathOf(fd), static_cast<fsxattr*>(argument)->fsx_projid);
  if (request == _IOWR('i', 21, void*) && isMock(fd))
    return ::lgetxattr(childOf(fd, static_cast<char*>(argument)).c_str(), "user.lov", argument, 4096) < 0 ? -1 : 0;
  return REAL(ioctl)(fd, request, argument);
}

int fstatfs(int fd, struct statfs* about) noexcept {
  const int result = REAL(fstatfs)(fd, about);
  if (result == 0 && isMock(fd)) about->f_type = 0x0BD00BD0;
  return result;
}

int fsync(int fd) {
  const fs::path path = pathOf(fd);
  if (path.native().find(":VOLATILE:") != std::string::npos) {
    std::ofstream(std::getenv("LUSTRE_SYNCS"), std::ios::app) << path.native() << '\n';
    ::unlink(path.c_str());
  }
  return REAL(fsync)(fd);
}

// An offset in the log is the index of a record. A clear takes the first, unless another user has never cleared.
off_t lseek(int fd, off_t offset, int whence) noexcept {
  const bool in_log = whence == SEEK_SET && offset > 0 && isLog(fd);
  if (in_log && offset == 1 && fs::exists(pathOf(fd).replace_filename("cleared")) &&
      !fs::exists(pathOf(fd).replace_filename("idle-user")))
    offset = 2;
  return REAL(lseek)(fd, in_log ? (offset - 1) * kRecordBytes : offset, whence);
}

// /dev/read gets how many records each read of the log has given.
ssize_t read(int fd, void* bytes, size_t room) {
  static const auto real = REAL(read);
  const ssize_t size = real(fd, bytes, room);
  if (size >= kRecordBytes && size % kRecordBytes == 0 && isLog(fd))
    std::ofstream(pathOf(fd).replace_filename("read"), std::ios::app) << size / kRecordBytes << '\n';
  return size;
}

// The log keeps all else that is cleared, and /dev/cleared gets each such command of its one user.
ssize_t write(int fd, const void* bytes, size_t size) {
  static const auto real = REAL(write);
  const std::string_view command(static_cast<const char*>(bytes), size);
  if (!command.starts_with("clear:") || !isLog(fd)) return real(fd, bytes, size);
  const uint64_t numbered = fs::file_size(pathOf(fd)) / kRecordBytes;
  if (std::stoull(std::string(command.substr(command.rfind(':') + 1))) > numbered) return errno = EINVAL, -1;
  if (!command.starts_with("clear:cl1:")) return errno = ENOENT, -1;
  std::ofstream(pathOf(fd).replace_filename("cleared"), std::ios::app) << command << '\n';
  return static_cast<ssize_t>(size);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, readability-identifier-naming)
