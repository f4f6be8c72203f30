// Makes the listing of the directory LISTING_FAULT_AT misbehave, as LISTING_FAULT says:
//   fail     every page but the first is an I/O error
//   hiccup   the same, but only once in each process
//   short    it ends after the first page, with no error
//   restart  the second page starts over, once in each process
//   vanish   the file "doomed" is deleted as soon as it has been listed

#include <dirent.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string_view>

namespace {

bool isChosen(int fd) {
  struct stat chosen, given;
  const char* path = std::getenv("LISTING_FAULT_AT");
  return path != nullptr && ::stat(path, &chosen) == 0 && ::fstat(fd, &given) == 0 && chosen.st_dev == given.st_dev &&
         chosen.st_ino == given.st_ino;
}

}  // namespace

extern "C" ssize_t getdents64(int fd, void* buffer, size_t length) noexcept {
  static std::atomic<bool> happened = false;
  const std::string_view fault = isChosen(fd) ? std::getenv("LISTING_FAULT") : "";
  if (!fault.empty() && ::lseek(fd, 0, SEEK_CUR) != 0) {
    if (fault == "fail" || (fault == "hiccup" && !happened.exchange(true))) {
      errno = EIO;
      return -1;
    }
    if (fault == "short") return 0;
    if (fault == "restart" && !happened.exchange(true)) ::lseek(fd, 0, SEEK_SET);
  }
  const ssize_t size = ::syscall(SYS_getdents64, fd, buffer, length);
  if (fault == "vanish" && size > 0 &&
      std::string_view(static_cast<char*>(buffer), size).find("doomed") != std::string_view::npos) {
    ::unlinkat(fd, "doomed", 0);
  }
  return size;
}
