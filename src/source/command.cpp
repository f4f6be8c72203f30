#include "source/command.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr off_t kMostOutputBytes = 4 * kGiB;

std::vector<char*> environmentWith(const std::vector<std::string>& variables) {
  std::vector<char*> all;
  all.reserve(variables.size());
  for (const std::string& variable : variables) all.push_back(const_cast<char*>(variable.c_str()));
  for (char** next = environ; *next != nullptr; ++next) {
    const std::string_view entry = *next;
    const std::string_view name = entry.substr(0, entry.find('=') + 1);
    const auto replaces = [&](const std::string& variable) { return variable.starts_with(name); };
    const bool secret = name.starts_with("AWS_") || (name.starts_with("SHEAF_") && name.find("PASSWORD") != name.npos);
    if (!secret && std::ranges::none_of(variables, replaces)) all.push_back(*next);
  }
  all.push_back(nullptr);
  return all;
}

// It gets none of the signals ignored or blocked that this process has.
pid_t spawnShell(const std::string& command, char* const* environment, const Descriptor& output) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup release = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const char* words[] = {"sh", "-c", command.c_str(), nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/bin/sh", &actions, &attributes, const_cast<char* const*>(words), environment);
  if (error != 0) failSystem("cannot start /bin/sh", error);
  return pid;
}

}  // namespace

Bytes runSiteCommand(std::string_view what, const std::string& command, const std::vector<std::string>& variables) {
  // Not a pipe, which a daemon that the command starts would hold open.
  const Descriptor output(::memfd_create("output", MFD_CLOEXEC));
  if (!output) failSystem("cannot make a file in memory");
  const pid_t pid = spawnShell(command, environmentWith(variables).data(), output);
  int status = 0;
  offload([&] {
    while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  });
  if (WIFSIGNALED(status)) fail(Fault::kFailed, "{} was ended by signal {}", what, WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) fail(Fault::kFailed, "{} exited with {}", what, WEXITSTATUS(status));
  const off_t size = ::lseek(output.get(), 0, SEEK_END);
  if (size > kMostOutputBytes) fail(Fault::kFailed, "{} printed over 4 GiB", what);
  Bytes text(size, '\0');
  for (off_t done = 0; done < size;) {
    const ssize_t got = ::pread(output.get(), text.data() + done, size - done, done);
    if (got <= 0) failSystem(fmt::format("cannot read what {} printed", what));
    done += got;
  }
  return text;
}

}  // namespace sheaf
