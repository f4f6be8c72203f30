// without_call NUMBER COMMAND...: runs a command for which one system call does not exist.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <string>

int main(int count, char** words) {
  if (count < 3) return 2;
  const auto call = static_cast<unsigned>(std::stoul(words[1]));
  sock_filter rules[] = {
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, call},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | ENOSYS},
  };
  const sock_fprog program{std::size(rules), rules};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  // The filter must be seen to work.
  if (::syscall(call, -1, 0, 0, 0, 0) == -1 && errno == ENOSYS) ::execvp(words[2], words + 2);
  return 2;
}
