// Four ways to prove a clean read, against three writers. usage: torn_copies DIRECTORY
// Prints, for each pair, torn / accepted copies, and how the writer fared.

#include <fcntl.h>
#include <linux/fs.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <functional>
#include <string>

using Clock = std::chrono::steady_clock;
constexpr size_t kSize = 1 << 20;
static char first[kSize], second[kSize];
struct Fate {
  long opens, failed, waited_1ms;
};

static bool sameTimes(int fd, const struct stat& before) {
  struct stat after;
  fstat(fd, &after);
  return memcmp(&before.st_ctim, &after.st_ctim, sizeof after.st_ctim) == 0;
}

static void writeForEver(const std::string& path, const std::string& kind, Fate* fate) {
  char* map = nullptr;
  if (kind == "mmap") map = (char*)mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, open(path.c_str(), O_RDWR), 0);
  for (char value = 0;; ++value) {
    memset(map ? map : first, value, kSize);
    if (!map) {
      const auto start = Clock::now();
      const int fd = open(path.c_str(), O_WRONLY | (kind == "nonblock" ? O_NONBLOCK : 0));
      ++fate->opens;
      fate->failed += fd < 0;
      fate->waited_1ms += Clock::now() - start > std::chrono::milliseconds(1);
      if (fd >= 0 && (pwrite(fd, first, kSize, 0) < 0 || close(fd) != 0)) _exit(1);
    }
    usleep(random() % 1000);
  }
}

int main(int, char** argv) {
  signal(SIGIO, SIG_IGN);
  const std::string path = std::string(argv[1]) + "/torn";
  auto* fate = (Fate*)mmap(nullptr, sizeof(Fate), PROT_WRITE | PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const auto whole = [](int fd, char* out) { return pread(fd, out, kSize, 0) == kSize; };
  const std::pair<const char*, std::function<bool(int)>> methods[] = {
      {"stat", [&](int fd) { return whole(fd, first); }},
      {"lease", [&](int fd) { return fcntl(fd, F_SETLEASE, F_RDLCK) == 0 && whole(fd, first); }},
      {"lease probe",
       [&](int fd) {
         return fcntl(fd, F_SETLEASE, F_RDLCK) == 0 && fcntl(fd, F_SETLEASE, F_UNLCK) == 0 && whole(fd, first);
       }},
      {"reflink",
       [&](int fd) {
         const int clone = open(argv[1], O_TMPFILE | O_RDWR, 0600);
         const bool read = ioctl(clone, FICLONE, fd) == 0 && whole(clone, first);
         close(clone);
         return read;
       }},
      {"second read", [&](int fd) { return whole(fd, first) && whole(fd, second) && !memcmp(first, second, kSize); }},
      {"seek, second read",
       [&](int fd) {
         return lseek(fd, 0, SEEK_HOLE) > 0 && whole(fd, first) && lseek(fd, 0, SEEK_HOLE) > 0 && whole(fd, second) &&
                !memcmp(first, second, kSize);
       }},
  };
  for (const std::string kind : {"write", "nonblock", "mmap"}) {
    for (const auto& [name, method] : methods) {
      memset(first, 0, kSize);
      const int made = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
      if (write(made, first, kSize) < 0 || close(made) != 0) return 1;
      *fate = {};
      const pid_t writer = fork();
      if (writer == 0) writeForEver(path, kind, fate);
      usleep(20000);
      long accepted = 0, torn = 0;
      for (const auto end = Clock::now() + std::chrono::seconds(3); Clock::now() < end;) {
        const int fd = open(path.c_str(), O_RDONLY);
        struct stat before;
        fstat(fd, &before);
        if (method(fd) && (name[0] == 'r' || sameTimes(fd, before))) {
          ++accepted;
          torn += memcmp(first, first + 1, kSize - 1) != 0;
        }
        close(fd);
      }
      kill(writer, SIGKILL);
      waitpid(writer, nullptr, 0);
      printf("%-9s %-18s torn %5ld / %-6ld writer: %ld opens, %ld failed, %ld waited 1 ms\n", kind.c_str(), name, torn,
             accepted, fate->opens, fate->failed, fate->waited_1ms);
    }
  }
  return unlink(path.c_str());
}
