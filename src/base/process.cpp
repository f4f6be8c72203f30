#include "base/process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <system_error>
#include <thread>

#include "base/cgroup.h"
#include "base/error.h"
#include "base/fiber.h"
#include "base/shared_numbers.h"

namespace sheaf {
namespace {

constexpr int kParentSocket = 3;
constexpr int kParentMemory = 4;
constexpr Duration kDeathWait = 200ms;
constexpr Duration kDescendantsWait = 3s;
constexpr int kSocketBufferBytes = 4 * kMiB;
constexpr int kLargestHeapBlock = 32 * kMiB;
constexpr int kMostSpareHeap = 64 * kMiB;
constexpr rlim_t kSpareDescriptors = 32;
// A job's second walker may be the only one for its background tasks, and the job has by then opened most of its own.
constexpr rlim_t kSpareBesideSecondChild = 12;

std::atomic<size_t> children = 0;

// Killed children that no thread could be started to wait for. Each holds a process id until it is reaped.
std::vector<pid_t>& unreaped() {
  static std::vector<pid_t> pids;
  return pids;
}

// A new descriptor gets the lowest free number, which so tells how many are in use.
void requireSpareDescriptors(const Descriptor& newest) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  if (newest.get() + (children == 1 ? kSpareBesideSecondChild : kSpareDescriptors) <= files.rlim_cur) return;
  fail(Fault::kUnavailable, "cannot start a process: {} file descriptors are too few (see `ulimit -Hn`)",
       files.rlim_cur);
}

// A heap on huge pages takes a quarter of the page faults (journal/heap-on-huge-pages.md). glibc, from 2.35, reads that
// wish only as a process starts. Settings that the user has made stand.
std::vector<char*> environmentOfChild() {
  std::vector<char*> variables;
  for (char** each = environ; *each != nullptr; ++each) variables.push_back(*each);
  if (std::ranges::none_of(variables, [](std::string_view each) { return each.starts_with("GLIBC_TUNABLES="); }))
    variables.push_back(const_cast<char*>("GLIBC_TUNABLES=glibc.malloc.hugetlb=1"));
  variables.push_back(nullptr);
  return variables;
}

class ChildProcess : public Process {
 public:
  ChildProcess(pid_t pid, Descriptor socket, Descriptor memory)
      : pid_(pid), stream_(socketStream(std::move(socket))), memory_(std::move(memory)) {
    ++children;
  }
  ~ChildProcess() override {
    --children;
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    // A process that hangs in the kernel dies only when its call returns, so nobody waits for it.
    try {
      std::thread([pid = pid_] { waitpid(pid, nullptr, 0); }).detach();
    } catch (const std::system_error&) {
      unreaped().push_back(pid_);
    }
  }

  Stream& stream() override { return *stream_; }
  const Descriptor* sharedMemory() override { return &memory_; }

  bool stop() override {
    if (pid_ == 0) return false;
    kill(pid_, SIGKILL);
    int status = 0;
    for (const Instant deadline = now() + kDeathWait; waitpid(pid_, &status, WNOHANG) == 0; sleepFor(1ms)) {
      if (now() > deadline) return false;
    }
    pid_ = 0;
    return WIFSIGNALED(status) && WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM;
  }

 private:
  pid_t pid_;
  std::unique_ptr<Stream> stream_;
  Descriptor memory_;
};

}  // namespace

std::unique_ptr<Process> spawnSelf(const std::vector<std::string>& arguments, Descriptor shared_memory) {
  std::erase_if(unreaped(), [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) failSystem("cannot make a socket");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  requireSpareDescriptors(ours);
  setsockopt(theirs.get(), SOL_SOCKET, SO_SNDBUF, &kSocketBufferBytes, sizeof kSocketBufferBytes);

  std::vector<char*> argv{program_invocation_short_name};
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), kParentSocket);
  if (shared_memory) {
    posix_spawn_file_actions_adddup2(&actions, shared_memory.get(), kParentMemory);
  } else {
    posix_spawn_file_actions_addopen(&actions, kParentMemory, "/", O_PATH, 0);
  }
  if (const Descriptor& numbers = sharedNumbersMemory())
    posix_spawn_file_actions_adddup2(&actions, numbers.get(), kInheritedNumbers);
  pid_t pid = 0;
  const int code = posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, argv.data(), environmentOfChild().data());
  posix_spawn_file_actions_destroy(&actions);
  if (code == EAGAIN) fail(Fault::kUnavailable, "cannot start a process: {}", kNoProcessIds);
  if (code != 0) failSystem("cannot start a process", code);
  return std::make_unique<ChildProcess>(pid, std::move(ours), std::move(shared_memory));
}

std::unique_ptr<Stream> parentStream() {
  struct stat status{};
  if (fstat(kParentSocket, &status) != 0 || !S_ISSOCK(status.st_mode)) {
    fail(Fault::kUsage, "this command is started by other commands only");
  }
  inheritSharedNumbers();
  // A parent that died before this call shows as a closed socket.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, program_invocation_short_name);
  // A child's threads only make blocking calls for its fibers. With a heap each, every one of them
  // would hold on to the buffers that the fibers have freed.
  mallopt(M_ARENA_MAX, 1);
  // Chunks come and go by the thousand a second. Fresh pages for each would cost more than encrypting it.
  mallopt(M_MMAP_THRESHOLD, kLargestHeapBlock);
  mallopt(M_TRIM_THRESHOLD, kMostSpareHeap);
  return socketStream(Descriptor(kParentSocket));
}

Descriptor parentMemory() {
  Descriptor memory(kParentMemory);
  return fcntl(memory.get(), F_GET_SEALS) > 0 ? std::move(memory) : Descriptor();
}

void takeParentsPipeAsOutput() {
  const Descriptor pipe(kParentMemory);
  if (dup2(pipe.get(), STDOUT_FILENO) < 0 || fcntl(kParentSocket, F_SETFD, FD_CLOEXEC) != 0)
    failSystem("cannot take the parent's pipe");
}

void tellParent(char byte) { send(kParentSocket, &byte, 1, MSG_NOSIGNAL); }

void awaitDescendants(const std::function<void()>& kill_children) {
  // Orphans then become this process's children, and can be waited for.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const absl::Cleanup restore = [] { prctl(PR_SET_CHILD_SUBREAPER, 0); };
  kill_children();
  for (const Instant deadline = now() + kDescendantsWait; now() < deadline;) {
    const pid_t ended = waitpid(-1, nullptr, WNOHANG);
    if (ended < 0) return;
    if (ended == 0) sleepFor(1ms);
  }
}

unsigned usableCores() {
  cpu_set_t cores;
  const unsigned allowed =
      sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
  return std::min(allowed, cpuQuota("/proc/self/cgroup", "/sys/fs/cgroup").value_or(allowed));
}

std::string hostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace sheaf
