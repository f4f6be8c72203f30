// as_rhel8 COMMAND...: runs a command with only what the kernel of RHEL 8.9 offers, going by that kernel's headers.
// It shows the interface, and none of that kernel's behaviour. It traces the command, so nothing else can.

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <sys/fanotify.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <queue>
#include <string_view>
#include <vector>

#ifdef __x86_64__
namespace {

constexpr int kCannotRun = 125;
constexpr uint32_t kCollapse = 25;  // MADV_COLLAPSE

using Rules = std::vector<sock_filter>;

Rules operator+(Rules first, const Rules& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Rules load(uint32_t offset) { return {{BPF_LD | BPF_W | BPF_ABS, 0, 0, offset}}; }
Rules argument(uint32_t index) { return load(offsetof(seccomp_data, args) + index * sizeof(uint64_t)); }
Rules answer(uint32_t action) { return {{BPF_RET | BPF_K, 0, 0, action}}; }
Rules error(int code) { return answer(SECCOMP_RET_ERRNO | code); }

// What `then` leaves undecided is allowed.
Rules when(uint16_t test, uint32_t value, const Rules& then) {
  const sock_filter jump{static_cast<uint16_t>(BPF_JMP | test | BPF_K), 0, static_cast<uint8_t>(then.size() + 1),
                         value};
  return Rules{jump} + then + answer(SECCOMP_RET_ALLOW);
}

bool filterCalls() {
  Rules ioctls = argument(1);
  constexpr auto kGetFilesystemUuid = _IOR(0x15, 0, char[17]);
  for (const auto request :
       {kGetFilesystemUuid, BLKGETDISKSEQ, FS_IOC_GET_ENCRYPTION_POLICY_EX, FS_IOC_GET_ENCRYPTION_KEY_STATUS}) {
    ioctls = ioctls + when(BPF_JEQ, request, error(ENOTTY));
  }
  const Rules trace = answer(SECCOMP_RET_TRACE);
  Rules rules = load(offsetof(seccomp_data, nr));
  for (const Rules& rule : {
           when(BPF_JGT, SYS_faccessat2, error(ENOSYS)),
           when(BPF_JEQ, SYS_clone3, error(ENOSYS)),
           when(BPF_JEQ, SYS_madvise, argument(2) + when(BPF_JEQ, kCollapse, error(EINVAL))),
           when(BPF_JEQ, SYS_io_uring_setup, error(ENOSYS)),
           when(BPF_JEQ, SYS_fanotify_init, argument(0) + when(BPF_JGE, FAN_REPORT_FID, error(EINVAL))),
           when(BPF_JEQ, SYS_ioctl, ioctls),
           when(BPF_JEQ, SYS_statx, trace),
           when(BPF_JEQ, SYS_openat, argument(2) + when(BPF_JEQ, O_RDONLY, trace)),  // as a C++ stream opens a file
           answer(SECCOMP_RET_ALLOW),
       }) {
    rules = rules + rule;
  }
  const sock_fprog program{static_cast<uint16_t>(rules.size()), rules.data()};
  if (::geteuid() != 0) ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

// Between `value` and the traced process. `copy` is process_vm_readv() or process_vm_writev().
template <typename T>
void transfer(decltype(&::process_vm_readv) copy, pid_t pid, uint64_t address, T& value, size_t size = sizeof(T)) {
  const iovec own{&value, size};
  const iovec its{reinterpret_cast<void*>(address), size};
  copy(pid, &own, 1, &its, 1, 0);
}

user_regs_struct registersOf(pid_t pid) {
  user_regs_struct registers{};
  ::ptrace(PTRACE_GETREGS, pid, 0, &registers);
  return registers;
}

void beforeCall(pid_t pid) {
  user_regs_struct registers = registersOf(pid);
  std::array<char, 64> path{};
  if (registers.orig_rax == SYS_openat) transfer(::process_vm_readv, pid, registers.rsi, path, path.size() - 1);
  if (const std::string_view name(path.data()); name.starts_with("/sys/") && name.ends_with("/diskseq")) {
    registers.orig_rax = -1;  // skips the call
    registers.rax = -ENOENT;
    ::ptrace(PTRACE_SETREGS, pid, 0, &registers);
  }
  ::ptrace(registers.orig_rax == SYS_statx ? PTRACE_SYSCALL : PTRACE_CONT, pid, 0, 0);
}

void afterStatx(pid_t pid) {
  if (const user_regs_struct registers = registersOf(pid); registers.rax == 0) {
    struct statx status{};
    transfer(::process_vm_readv, pid, registers.r8, status, offsetof(struct statx, stx_mnt_id));
    status.stx_mask &= STATX_BASIC_STATS | STATX_BTIME;
    status.stx_attributes &= ~STATX_ATTR_MOUNT_ROOT;
    status.stx_attributes_mask &= ~STATX_ATTR_MOUNT_ROOT;
    transfer(::process_vm_writev, pid, registers.r8, status);
  }
  ::ptrace(PTRACE_CONT, pid, 0, 0);
}

// waitpid() prefers the newest threads, so busy ones would starve the rest. Here all that wait are served in turn.
class Stops {
 public:
  pid_t next(int& status) {
    if (waiting_.empty()) {
      for (pid_t pid = 0; (pid = ::waitpid(-1, &status, __WALL | (waiting_.empty() ? 0 : WNOHANG))) > 0;) {
        waiting_.emplace(pid, status);
      }
    }
    if (waiting_.empty()) return -1;
    const pid_t pid = waiting_.front().first;
    status = waiting_.front().second;
    waiting_.pop();
    return pid;
  }

 private:
  std::queue<std::pair<pid_t, int>> waiting_;
};

int traceToItsEnd(pid_t command) {
  Stops stops;
  int status = 0;
  for (pid_t pid = 0; (pid = stops.next(status)) > 0;) {
    const int event = status >> 16;
    if (!WIFSTOPPED(status)) {
      if (pid == command) return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    } else if (event == PTRACE_EVENT_SECCOMP) {
      beforeCall(pid);
    } else if (WSTOPSIG(status) == (SIGTRAP | 0x80)) {
      afterStatx(pid);
    } else if (event == PTRACE_EVENT_STOP && WSTOPSIG(status) != SIGTRAP) {
      ::ptrace(PTRACE_LISTEN, pid, 0, 0);
    } else {
      ::ptrace(PTRACE_CONT, pid, 0, event != 0 ? 0 : WSTOPSIG(status));
    }
  }
  return kCannotRun;
}

}  // namespace

int main(int count, char** words) {
  std::array<int, 2> traced{};
  if (count < 2 || ::pipe2(traced.data(), O_CLOEXEC) != 0) return kCannotRun;
  const pid_t command = ::fork();
  constexpr long kOptions = PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK |
                            PTRACE_O_TRACEVFORK | PTRACE_O_EXITKILL;
  if (char byte = 0; command == 0) {
    ::close(traced[1]);
    if (::read(traced[0], &byte, 1) != 1) return kCannotRun;
    if (filterCalls()) ::execvp(words[1], words + 1);
  } else if (::ptrace(PTRACE_SEIZE, command, 0, kOptions) == 0 && ::write(traced[1], &byte, 1) == 1) {
    ::signal(SIGINT, SIG_IGN);  // The command gets it from the terminal too, and may have to clear up.
    return traceToItsEnd(command);
  }
  std::perror("as_rhel8");
  return kCannotRun;
}
#else
int main() {
  std::fputs("as_rhel8 knows only x86-64\n", stderr);
  return 125;
}
#endif
