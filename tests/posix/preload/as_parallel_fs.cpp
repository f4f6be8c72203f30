// Makes a tmpfs that is mounted from "mock:TYPE" answer as a client of that type does. What a tmpfs lacks is kept in
// xattrs, with "user." before their names.
//
//   ceph    No ceph.* xattr is listed or can be removed, and pins have a value where they are unset. A directory with
//           max_files=1 takes no link. With CEPH_OLD there are no ephemeral pins. CEPH_ASKED gets each name asked for.
//   gpfs    A chmod discards system.gpfs_nfs4_acl and system.other. A file with user.clone or user.offline counts no
//           blocks, and seeking finds no data in it. Under the name libgpfs.so this library tells the two apart.
//   beegfs  With BEEGFS_HIDES=acls it shows no ACL, and with "all" no xattr.
// With CHMOD_LEAVES_ACL, a chmod does not move an ACL's mask.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <string>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, readability-identifier-naming): they replace others
#define REAL(name) reinterpret_cast<decltype(&(name))>(::dlsym(RTLD_NEXT, #name))

namespace {

constexpr std::string_view kKept = "user.";

std::string pathOf(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

bool isMock(const char* path) {
  struct stat status{};
  return ::stat(path, &status) == 0 && std::to_string(status.st_dev) == std::getenv("MOCK_DEVICE");
}

bool isSpecial(std::string_view name) {
  return name.starts_with("ceph.") || name == "system.gpfs_nfs4_acl" || name == "system.other";
}

std::string keptName(const char* path, const char* name) {
  return isSpecial(name) && isMock(path) ? std::string(kKept) + name : name;
}

bool isHidden(const char* path, std::string_view name) {
  const char* hides = std::getenv("BEEGFS_HIDES");
  return hides != nullptr && (name.starts_with("system.") || std::string_view(hides) == "all") && isMock(path);
}

bool has(const std::string& path, const char* name) { return REAL(getxattr)(path.c_str(), name, nullptr, 0) >= 0; }

bool isBare(const std::string& path) { return has(path, "user.clone") || has(path, "user.offline"); }

int refuse(int error) {
  errno = error;
  return -1;
}

ssize_t answer(const std::string& value, void* out, size_t room) {
  if (room > 0 && room < value.size()) return refuse(ERANGE);
  value.copy(static_cast<char*>(out), room);
  return static_cast<ssize_t>(value.size());
}

bool isFull(int directory) {
  char quota[256];
  const ssize_t size = REAL(getxattr)(pathOf(directory).c_str(), "user.ceph.quota", quota, sizeof quota);
  return size > 0 && std::string_view(quota, size).ends_with("max_files=1");
}

}  // namespace

extern "C" {

const char* mnt_fs_get_source(void* entry);

const char* mnt_fs_get_fstype(void* entry) {
  const char* source = REAL(mnt_fs_get_source)(entry);
  return source != nullptr && std::strncmp(source, "mock:", 5) == 0 ? source + 5 : REAL(mnt_fs_get_fstype)(entry);
}

ssize_t getxattr(const char* path, const char* name, void* out, size_t room) noexcept {
  const std::string_view asked = name;
  if (isHidden(path, name)) return refuse(ENOTSUP);
  if (const char* log = std::getenv("CEPH_ASKED")) std::ofstream(log, std::ios::app) << name << '\n';
  const bool is_ephemeral = asked.starts_with("ceph.dir.pin.");
  if (is_ephemeral && std::getenv("CEPH_OLD") != nullptr) return refuse(ENODATA);
  const ssize_t size = REAL(getxattr)(path, keptName(path, name).c_str(), out, room);
  if (size >= 0 || errno != ENODATA || !asked.starts_with("ceph.dir.pin")) return size;
  return answer(is_ephemeral ? "0" : "-1", out, room);
}

ssize_t listxattr(const char* path, char* out, size_t room) noexcept {
  std::string kept(4096, '\0');
  const ssize_t size = REAL(listxattr)(path, kept.data(), kept.size());
  if (size < 0) return size;
  std::string shown;
  for (const char* at = kept.data(); at < kept.data() + size; at += std::strlen(at) + 1) {
    std::string_view name = at;
    if (name.starts_with(kKept) && isSpecial(name.substr(kKept.size()))) name.remove_prefix(kKept.size());
    if (!name.starts_with("ceph.") && !isHidden(path, name)) shown.append(name).push_back('\0');
  }
  return answer(shown, out, room);
}

int setxattr(const char* path, const char* name, const void* value, size_t size, int flags) noexcept {
  return REAL(setxattr)(path, keptName(path, name).c_str(), value, size, flags);
}

int chmod(const char* path, mode_t mode) noexcept {
  for (const char* name : {"user.system.gpfs_nfs4_acl", "user.system.other"}) ::removexattr(path, name);
  char acl[1024];
  const ssize_t size = REAL(getxattr)(path, "system.posix_acl_access", acl, sizeof acl);
  const int result = REAL(chmod)(path, mode);
  if (size > 0 && std::getenv("CHMOD_LEAVES_ACL") != nullptr) ::setxattr(path, "system.posix_acl_access", acl, size, 0);
  return result;
}

ssize_t fgetxattr(int fd, const char* name, void* out, size_t room) noexcept {
  return ::getxattr(pathOf(fd).c_str(), name, out, room);
}
ssize_t flistxattr(int fd, char* out, size_t room) noexcept { return ::listxattr(pathOf(fd).c_str(), out, room); }
int fsetxattr(int fd, const char* name, const void* value, size_t size, int flags) noexcept {
  return ::setxattr(pathOf(fd).c_str(), name, value, size, flags);
}
int fchmod(int fd, mode_t mode) noexcept { return ::chmod(pathOf(fd).c_str(), mode); }

int linkat(int from, const char* name, int to, const char* new_name, int flags) noexcept {
  return isFull(to) ? refuse(EDQUOT) : REAL(linkat)(from, name, to, new_name, flags);
}

int statx(int fd, const char* name, int flags, unsigned mask, struct statx* status) noexcept {
  const int result = REAL(statx)(fd, name, flags, mask, status);
  if (result == 0 && isBare(*name == '\0' ? pathOf(fd) : pathOf(fd) + '/' + name)) status->stx_blocks = 0;
  return result;
}

off_t lseek(int fd, off_t offset, int whence) noexcept {
  if ((whence != SEEK_DATA && whence != SEEK_HOLE) || !isBare(pathOf(fd))) return REAL(lseek)(fd, offset, whence);
  return whence == SEEK_HOLE ? offset : refuse(ENXIO);
}

// The flags follow a time of two words.
int gpfs_get_winattrs(int fd, uint32_t* words) {
  words[2] = has(pathOf(fd), "user.offline") ? 0x100 : 0;
  return 0;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name, readability-identifier-naming)
