// The least that a parallel backup, rescan or restore of a mounted filesystem must do: the roofline of
// bench/mounted.py. It has no catalog, no checkpoints and no encryption, and saves only directories, regular files and
// symlinks.
//
//   bare make DIR FILES tiny|small   a tree, with a tenth of its files in one directory and `per` in each of the others
//   bare change DIR                  appends a byte to 1% of the files
//   bare digest DIR                  prints the count of files, and a sum over their names, bytes, modes and mtimes
//   bare rescan DIR                  one status of each file, and a second look at each directory
//   bare full DIR STORE              compresses, writes and syncs; with the STORE "-" it only reads
//   bare restore DIR STORE           below a private top, whose entries are moved into place after one sync
//
// Options: threads=N, per=N, sort=1 (by inode), ahead=N (open so many files, and ask for their pages, before reading),
// remote=1 (the calls for a server with data versions).

#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

constexpr size_t kFrame = 1 << 20;
constexpr int kRead = O_RDONLY | O_NOFOLLOW | O_NOATIME;
constexpr long kCachestat = 451;

struct Options {
  size_t threads = 0;
  size_t per = 20;
  size_t sort = 0;
  size_t ahead = 0;
  size_t remote = 0;
} options;
int root = -1;
std::atomic<uint64_t> files;
std::atomic<uint64_t> sum;

template <typename Result>
Result must(Result result, const std::string& what) {
  if (result >= 0) return result;
  std::perror(what.c_str());
  ::_exit(1);
}

// Each thread gets descriptors and credentials of its own, as a process would have.
void inThreads(const std::function<void(size_t)>& work) {
  std::vector<std::jthread> all;
  all.reserve(options.threads);
  for (size_t thread = 0; thread < options.threads; ++thread) {
    all.emplace_back([&work, thread] {
      ::unshare(CLONE_FILES);
      ::prctl(PR_SET_KEEPCAPS, 0);
      work(thread);
    });
  }
}

void forEach(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  inThreads([&](size_t) {
    for (size_t i = next++; i < count; i = next++) work(i);
  });
}

using Status = struct statx;

Status statusOf(int at, const char* name = "", int flags = 0) {
  Status status;
  must(::statx(at, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | flags, STATX_BASIC_STATS | STATX_MNT_ID, &status), name);
  return status;
}

// A record is this, the path, and `size` bytes from `offset` on.
struct Head {
  uint32_t path = 0;
  uint32_t mode = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  timespec mtime{};
};

Head headOf(const std::string& path, const Status& status, uint64_t offset, uint64_t size) {
  return {static_cast<uint32_t>(path.size()), status.stx_mode, offset, size,
          timespec{status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec}};
}

void forEachRecord(std::string_view rest,
                   const std::function<void(const Head&, const std::string&, const char*)>& take) {
  for (Head head; !rest.empty(); rest.remove_prefix(sizeof head + head.path + head.size)) {
    std::memcpy(&head, rest.data(), sizeof head);
    take(head, std::string(rest.substr(sizeof head, head.path)), rest.data() + sizeof head + head.path);
  }
}

// One thread's buffers. A file of the store is a series of frames, each with its size before it.
struct Worker {
  int out = -1;
  std::unique_ptr<char[]> frame = std::make_unique_for_overwrite<char[]>(4 * kFrame);
  std::unique_ptr<char[]> packed = std::make_unique_for_overwrite<char[]>(5 * kFrame);
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{ZSTD_createCCtx(), ZSTD_freeCCtx};
  size_t used = 0;
  uint64_t total = 0;

  // Returns the room for the bytes.
  char* add(const std::string& path, const Status& status, uint64_t offset, uint64_t size) {
    const Head head = headOf(path, status, offset, size);
    char* at = static_cast<char*>(::mempcpy(::mempcpy(&frame[used], &head, sizeof head), path.data(), path.size()));
    used = at + size - frame.get();
    return at;
  }

  void flush(size_t least = kFrame) {
    if (used < least) return;
    if (out >= 0) {
      const uint64_t size = ZSTD_compressCCtx(zstd.get(), &packed[sizeof size], 4 * kFrame, frame.get(), used, 1);
      std::memcpy(packed.get(), &size, sizeof size);
      must(::write(out, packed.get(), sizeof size + size), "write");
      ::sync_file_range(out, 0, 0, SYNC_FILE_RANGE_WRITE);
    }
    used = 0;
  }
};

struct Name {
  std::string name;
  uint64_t inode = 0;
  int type = 0;
};

// A directory to list, or some of its files.
struct Task {
  std::string path;
  std::vector<Name> names;
};

using Visit = void (*)(Worker&, int directory, const Task&);

void askDataVersion(int fd) {
  struct {
    uint64_t version = 0;
    uint32_t layout = 0;
    uint32_t flags = 1;
  } request;
  ::ioctl(fd, _IOR('f', 218, request), &request);
}

// The id, the xattrs, the project and the layout.
void askExtras(int fd) {
  alignas(file_handle) char room[1024];
  int mount = 0;
  ::name_to_handle_at(fd, "", new (room) file_handle{.handle_bytes = MAX_HANDLE_SZ}, &mount, AT_EMPTY_PATH);
  ::flistxattr(fd, room, sizeof room);
  fsxattr project{};
  ::ioctl(fd, FS_IOC_FSGETXATTR, &project);
  if (options.remote != 0) ::fgetxattr(fd, "user.simfs.layout", room, sizeof room);
}

// Those, and what it takes to trust a copy.
void askBeforeReading(int fd, uint64_t size) {
  askExtras(fd);
  if (options.remote != 0) return askDataVersion(fd);
  if (size == 0) return;
  uint64_t range[] = {0, size};
  uint64_t pages[5];
  ::syscall(kCachestat, fd, range, pages, 0);
  ::lseek(fd, 0, SEEK_HOLE);
}

void saveFile(Worker& worker, int fd, const std::string& path) {
  const Status status = statusOf(fd, "", AT_STATX_DONT_SYNC);
  askBeforeReading(fd, status.stx_size);
  for (uint64_t offset = 0; offset == 0 || offset < status.stx_size; offset += kFrame) {
    const uint64_t size = std::min<uint64_t>(kFrame, status.stx_size - offset);
    char* room = worker.add(path, status, offset, size);
    if (size > 0) must(::pread(fd, room, size, static_cast<off_t>(offset)), path);
    worker.flush();
  }
  options.remote != 0 ? askDataVersion(fd) : void(statusOf(fd, "", AT_STATX_FORCE_SYNC));
  ::close(fd);
}

void save(Worker& worker, int at, const Task& task) {
  std::vector<const std::string*> regular;
  for (const auto& [name, inode, type] : task.names) {
    if (type == DT_REG) regular.push_back(&name);
    if (type != DT_LNK) continue;
    const Status status = statusOf(at, name.c_str());
    char* room = worker.add(task.path + "/" + name, status, 0, status.stx_size);
    must(::readlinkat(at, name.c_str(), room, status.stx_size), name);
    worker.flush();
  }
  std::vector<int> fds;
  for (size_t i = 0; i < regular.size(); ++i) {
    while (fds.size() < std::min(regular.size(), i + 1 + options.ahead)) {
      fds.push_back(must(::openat(at, regular[fds.size()]->c_str(), kRead), task.path));
      if (options.ahead > 0) ::posix_fadvise(fds.back(), 0, kFrame, POSIX_FADV_WILLNEED);
    }
    saveFile(worker, fds[i], task.path + "/" + *regular[i]);
  }
}

void look(Worker& worker, int at, const Task& task) {
  for (const auto& [name, inode, type] : task.names) {
    if (options.remote == 0 || type != DT_REG) {
      worker.total += statusOf(at, name.c_str(), AT_STATX_DONT_SYNC).stx_size;
      continue;
    }
    const int fd = must(::openat(at, name.c_str(), kRead), name);
    askBeforeReading(fd, statusOf(fd, "", AT_STATX_DONT_SYNC).stx_size);
    ::close(fd);
  }
}

void digest(Worker& worker, int at, const Task& task) {
  char* room = worker.frame.get();
  for (const auto& [name, inode, type] : task.names) {
    if (type != DT_REG && type != DT_LNK) continue;
    const Status status = statusOf(at, name.c_str());
    const std::string path = task.path + "/" + name;
    const uint64_t seed = (status.stx_mode & ACCESSPERMS) + (type == DT_REG ? status.stx_mtime.tv_sec << 16 : 0);
    uint64_t hash = XXH3_64bits_withSeed(path.data(), path.size(), seed);
    if (type == DT_LNK)
      hash = XXH3_64bits_withSeed(room, must(::readlinkat(at, name.c_str(), room, kFrame), path), hash);
    if (type == DT_REG) {
      const int fd = must(::openat(at, name.c_str(), kRead), path);
      while (const ssize_t size = must(::read(fd, room, kFrame), path)) hash = XXH3_64bits_withSeed(room, size, hash);
      ::close(fd);
    }
    worker.total += hash;
  }
}

void change(Worker& worker, int at, const Task& task) {
  for (const auto& [name, inode, type] : task.names) {
    if (type != DT_REG || std::hash<std::string>()(task.path + name) % 100 != 0) continue;
    const int fd = must(::openat(at, name.c_str(), O_WRONLY | O_APPEND), name);
    worker.total += must(::write(fd, "x", 1), name);
    ::close(fd);
  }
}

class Walk {
 public:
  Walk(Visit visit, const std::string& store) : visit_(visit) {
    inThreads([&](size_t thread) {
      Worker worker;
      if (store != "-") worker.out = must(::creat((store + "/" + std::to_string(thread)).c_str(), 0600), store);
      work(worker);
      worker.flush(1);
      sum += worker.total;
      if (worker.out >= 0) must(::fsync(worker.out), store);
    });
  }

  // The records of all of them.
  const std::string& directories() const { return directories_; }

  // A rename during the walk shows in a directory's times.
  void lookAgain() const {
    std::vector<std::string> paths;
    forEachRecord(directories_, [&](const Head&, const std::string& path, const char*) { paths.push_back(path); });
    forEach(paths.size(), [&](size_t i) { statusOf(root, paths[i].c_str(), AT_STATX_DONT_SYNC); });
  }

 private:
  void work(Worker& worker) {
    std::string directories;
    uint64_t count = 0;
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [&] { return !tasks_.empty() || busy_ == 0; });
      if (tasks_.empty()) {
        directories_ += directories;
        files += count;
        return;
      }
      Task task = std::move(tasks_.back());
      tasks_.pop_back();
      ++busy_;
      lock.unlock();
      const int at = must(::openat(root, task.path.c_str(), kRead | O_DIRECTORY), task.path);
      if (task.names.empty()) {
        const Head head = headOf(task.path, statusOf(at), 0, 0);
        directories.append(reinterpret_cast<const char*>(&head), sizeof head).append(task.path);
        if (visit_ == save) askExtras(at);
        list(at, task);
      }
      visit_(worker, at, task);
      count += std::ranges::count_if(task.names,
                                     [](const Name& each) { return each.type == DT_REG || each.type == DT_LNK; });
      ::close(at);
      lock.lock();
      if (--busy_ == 0) changed_.notify_all();
    }
  }

  void list(int at, Task& task) {
    std::vector<Task> more;
    alignas(dirent64) char page[32768];
    for (int64_t position = 0; position != INT64_MAX;) {
      const ssize_t size = must(::getdents64(at, page, sizeof page), task.path);
      if (size == 0) break;
      for (ssize_t offset = 0; offset < size;) {
        const auto* entry = reinterpret_cast<const dirent64*>(page + offset);
        const std::string_view name = page + offset + offsetof(dirent64, d_name);
        offset += entry->d_reclen;
        position = entry->d_off;
        if (entry->d_type != DT_DIR) {
          task.names.push_back({std::string(name), entry->d_ino, entry->d_type});
        } else if (name != "." && name != "..") {
          more.push_back({task.path + "/" + name.data()});
        }
      }
      if (options.sort == 0) share(task, more);
    }
    if (options.sort != 0) std::ranges::sort(task.names, {}, &Name::inode);
    share(task, more);
  }

  void share(Task& task, std::vector<Task>& more) {
    std::vector<Name>& names = task.names;
    for (const ptrdiff_t most = options.remote != 0 ? 16 : 256; std::ssize(names) > most;) {
      more.push_back({task.path, {std::move_iterator(names.end() - most), std::move_iterator(names.end())}});
      names.erase(names.end() - most, names.end());
    }
    if (more.empty()) return;
    // The large directory goes first, since one thread has to list it.
    std::ranges::partition(more, [](const Task& each) { return each.path != "./big"; });
    const std::lock_guard lock(mutex_);
    for (Task& each : std::exchange(more, {})) {
      tasks_.push_back(std::move(each));
      changed_.notify_one();
    }
  }

  Visit visit_;
  std::mutex mutex_;  // guards all that follows
  std::condition_variable changed_;
  std::vector<Task> tasks_{{"."}};
  size_t busy_ = 0;
  std::string directories_;
};

void full(const std::string& store) {
  const Walk walk(save, store);
  walk.lookAgain();
  if (store == "-") return;
  const int fd = must(::creat((store + "/directories").c_str(), 0600), store);
  must(::write(fd, walk.directories().data(), walk.directories().size()), store);
  must(::fsync(fd), store);
  must(::fsync(::open(store.c_str(), O_RDONLY)), store);
}

void setTime(int at, const char* name, const Head& head) {
  const timespec times[] = {{0, UTIME_OMIT}, head.mtime};
  must(name != nullptr ? ::utimensat(at, name, times, AT_SYMLINK_NOFOLLOW) : ::futimens(at, times), "utimensat");
}

void restoreFrame(int top, int fd, off_t offset, size_t size) {
  thread_local const Worker buffers;
  must(::pread(fd, buffers.packed.get(), size, offset), "pread");
  const size_t length = ZSTD_decompress(buffers.frame.get(), 4 * kFrame, buffers.packed.get(), size);
  std::string above;
  int at = -1;
  forEachRecord({buffers.frame.get(), length}, [&](const Head& head, const std::string& path, const char* bytes) {
    const size_t slash = path.rfind('/');
    if (std::string_view(path).substr(0, slash) != above) {
      ::close(at);
      above = path.substr(0, slash);
      at = must(::openat(top, above.c_str(), O_PATH), above);
    }
    const char* name = path.c_str() + slash + 1;
    files += head.offset == 0 ? 1 : 0;
    if (S_ISLNK(head.mode)) {
      must(::symlinkat(std::string(bytes, head.size).c_str(), at, name), path);
      return setTime(at, name, head);
    }
    const int file = must(::openat(at, name, O_WRONLY | O_CREAT, head.mode), path);
    if (head.size > 0) must(::pwrite(file, bytes, head.size, static_cast<off_t>(head.offset)), path);
    setTime(file, nullptr, head);
    ::close(file);
  });
  ::close(at);
}

void restore(const std::string& store) {
  must(::mkdirat(root, ".work", 0700), ".work");
  const int top = must(::openat(root, ".work", O_RDONLY), ".work");
  const int list = must(::open((store + "/directories").c_str(), O_RDONLY), store);
  std::string records(statusOf(list).stx_size, '\0');
  must(::read(list, records.data(), records.size()), store);
  std::map<ptrdiff_t, std::vector<std::pair<std::string, Head>>> levels;
  forEachRecord(records, [&](const Head& head, const std::string& path, const char*) {
    levels[std::ranges::count(path, '/')].emplace_back(path, head);
  });
  for (const auto& [depth, level] : levels) {
    constexpr size_t kTogether = 16;
    forEach((level.size() - 1) / kTogether + 1, [&](size_t part) {
      for (size_t i = part * kTogether; i < std::min(level.size(), (part + 1) * kTogether); ++i)
        ::mkdirat(top, level[i].first.c_str(), level[i].second.mode | S_IRWXU);
    });
  }
  std::vector<std::tuple<int, off_t, uint64_t>> frames;
  for (int number = 0, fd = 0; (fd = ::open((store + "/" + std::to_string(number)).c_str(), O_RDONLY)) >= 0; ++number) {
    uint64_t size = 0;
    for (off_t at = 0; ::pread(fd, &size, sizeof size, at) > 0; at += static_cast<off_t>(sizeof size + size))
      frames.emplace_back(fd, at + sizeof size, size);
  }
  {
    const std::jthread all_along([](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ::usleep(20000)) ::syncfs(root);
    });
    forEach(frames.size(), [&](size_t i) { std::apply(std::bind_front(restoreFrame, top), frames[i]); });
  }
  must(::syncfs(root), "syncfs");
  std::vector<std::string> names;
  for (DIR* stream = ::fdopendir(top); const dirent* entry = ::readdir(stream);) names.emplace_back(entry->d_name);
  for (const std::string& name : names) ::renameat(top, name.c_str(), root, name.c_str());
  must(::unlinkat(root, ".work", AT_REMOVEDIR), ".work");
  for (const auto& [depth, level] : levels)
    forEach(level.size(), [&](size_t i) { setTime(root, level[i].first.c_str(), level[i].second); });
  must(::syncfs(root), "syncfs");
}

// Contents compress 2:1. Tiny files have up to 1 KiB; small ones a median of 4 KiB, and up to 1 MiB.
void make(size_t count, bool tiny) {
  using std::to_string;
  forEach(count / options.per, [&](size_t unit) {
    const std::string path = unit % 10 == 0 ? "big"
                                            : "top" + to_string(unit / 20 % 64) + "/set" + to_string(unit / 1280) +
                                                  "/run" + to_string(unit % 20);
    for (size_t end = 0; end != std::string::npos;) {
      end = path.find('/', end + 1);
      ::mkdirat(root, path.substr(0, end).c_str(), 0755);
    }
    const int at = must(::openat(root, path.c_str(), O_PATH), path);
    std::mt19937_64 chance(unit);
    thread_local std::vector<uint64_t> words(kFrame / 8 + 1);
    for (size_t i = unit * options.per; i < (unit + 1) * options.per; ++i, ++files) {
      const double drawn =
          tiny ? static_cast<double>(1 + chance() % 1024) : std::lognormal_distribution(std::log(4096), 1.7)(chance);
      const auto size = static_cast<size_t>(std::min<double>(drawn, kFrame - 1));
      for (size_t k = 0; k <= size / 8; ++k) words[k] = k % 32 < 16 ? chance() : 0x646572757361656d;
      const int fd = must(::openat(at, ("file-" + to_string(i)).c_str(), O_WRONLY | O_CREAT, 0644), path);
      sum += must(::write(fd, words.data(), size), path);
      ::close(fd);
    }
    ::close(at);
  });
}

bool run(const std::vector<std::string>& words) {
  const auto is = [&](const char* mode, size_t count) { return words.size() == count && words[0] == mode; };
  if (words.size() < 2) return false;
  root = must(::open(words[1].c_str(), O_RDONLY | O_DIRECTORY), words[1]);
  if (is("make", 4)) {
    make(std::stoul(words[2]), words[3] == "tiny");
  } else if (is("change", 2) || is("digest", 2)) {
    const Walk walk(is("change", 2) ? change : digest, "-");
  } else if (is("rescan", 2)) {
    Walk(look, "-").lookAgain();
  } else if (is("full", 3) || is("restore", 3)) {
    (is("full", 3) ? full : restore)(words[2]);
  } else {
    return false;
  }
  return true;
}

}  // namespace

int main(int count, char** given) {
  cpu_set_t cores;
  ::sched_getaffinity(0, sizeof cores, &cores);
  options.threads = CPU_COUNT(&cores);
  const std::map<std::string, size_t*> known{{"threads", &options.threads},
                                             {"per", &options.per},
                                             {"sort", &options.sort},
                                             {"ahead", &options.ahead},
                                             {"remote", &options.remote}};
  std::vector<std::string> words;
  for (const std::string word : std::span(given + 1, count - 1)) {
    const size_t sign = word.find('=');
    const auto option = sign == std::string::npos ? known.end() : known.find(word.substr(0, sign));
    option == known.end() ? words.push_back(word) : void(*option->second = std::stoul(word.substr(sign + 1)));
  }
  ::umask(0);
  if (!run(words)) {
    std::fputs("usage: see the top of bench/bare.cpp\n", stderr);
    return 2;
  }
  std::printf("%lu %lu\n", files.load(), sum.load());
}
