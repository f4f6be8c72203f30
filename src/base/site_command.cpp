#include "base/site_command.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/fiber.h"
#include "base/spawning.h"
#include "base/warnings.h"

namespace sheaf {
namespace {

constexpr size_t kMostKeptBytes = 1 * kMiB;
constexpr size_t kReadBytes = 64 * kKiB;
constexpr Duration kLongestPoll = 50ms;
constexpr Duration kTimeToTidy = 1s;
constexpr Duration kLongestSilenceAfterEnd = 5s;

std::vector<char*> environmentOf(const SiteCommand& command) {
  std::vector<char*> all;
  all.reserve(command.variables.size());
  for (const std::string& variable : command.variables) all.push_back(const_cast<char*>(variable.c_str()));
  for (char** next = environ; *next != nullptr; ++next) {
    const std::string_view entry = *next;
    const std::string_view name = entry.substr(0, entry.find('=') + 1);
    const auto replaces = [&](const std::string& variable) { return variable.starts_with(name); };
    const bool secret = (name.starts_with("AWS_") && !command.gets_aws_variables) ||
                        (name.starts_with("SHEAF_") && name.find("PASSWORD") != name.npos);
    if (!secret && std::ranges::none_of(command.variables, replaces)) all.push_back(*next);
  }
  all.push_back(nullptr);
  return all;
}

// The command may then ask for a code or a password, which only the terminal's own process group can.
bool isAttended() { return ::tcgetpgrp(STDIN_FILENO) == ::getpgrp(); }

Descriptor fileWith(ByteView input, const std::string& what) {
  Descriptor file(::memfd_create("input", MFD_CLOEXEC));
  if (!file || ::pwrite(file.get(), input.data(), input.size(), 0) != std::ssize(input))
    failSystem(fmt::format("cannot make a file for the input of {}", what));
  return file;
}

class Shell {
 public:
  // It gets none of the signals ignored or blocked that this process has.
  Shell(const SiteCommand& command, const Descriptor& output) : what_(command.what) {
    posix_spawn_file_actions_t actions;
    posix_spawnattr_t attributes;
    posix_spawn_file_actions_init(&actions);
    posix_spawnattr_init(&attributes);
    const absl::Cleanup release = [&] {
      posix_spawn_file_actions_destroy(&actions);
      posix_spawnattr_destroy(&attributes);
    };
    if (own_group_) posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    const Descriptor input = command.input ? fileWith(*command.input, what_) : Descriptor();
    if (input) posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
    closeOtherDescriptors(actions);
    sigset_t signals;
    sigemptyset(&signals);
    posix_spawnattr_setsigmask(&attributes, &signals);
    sigfillset(&signals);
    posix_spawnattr_setsigdefault(&attributes, &signals);
    posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | (own_group_ ? POSIX_SPAWN_SETPGROUP : 0));
    const char* words[] = {"sh", "-c", command.text.c_str(), nullptr};
    const int error = posix_spawn(&pid_, "/bin/sh", &actions, &attributes, const_cast<char* const*>(words),
                                  environmentOf(command).data());
    if (error != 0) failSystem("cannot start /bin/sh", error);
  }
  Shell(const Shell&) = delete;
  Shell& operator=(const Shell&) = delete;

  // A fiber that is cancelled cannot wait, so the thread does. The shell is reaped last, as it keeps the group's id.
  ~Shell() {
    if (pid_ == 0) return;
    const pid_t all = own_group_ ? -pid_ : pid_;
    ::kill(all, SIGTERM);
    awaitEnd();
    ::kill(all, SIGKILL);
    awaitEnd();
    ::waitpid(pid_, nullptr, WNOHANG);
  }

  // What it has left running stays, such as the server of a mount.
  void wait() {
    int status = 0;
    pid_t ended = 0;
    for (Duration pause = 1ms; (ended = ::waitpid(pid_, &status, WNOHANG)) == 0;) {
      sleepFor(pause = std::min(2 * pause, kLongestPoll));
    }
    pid_ = 0;
    if (ended < 0) fail(Fault::kFailed, "{} has ended in an unknown way", what_);
    if (WIFSIGNALED(status)) fail(Fault::kFailed, "{} was ended by signal {}", what_, WTERMSIG(status));
    if (WEXITSTATUS(status) != 0) fail(Fault::kFailed, "{} exited with {}", what_, WEXITSTATUS(status));
  }

  bool hasEnded() const {
    siginfo_t ended{};
    return ::waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT) != 0 || ended.si_pid != 0;
  }

 private:
  void awaitEnd() const {
    for (Duration waited{}; waited < kTimeToTidy && !hasEnded(); waited += 1ms) std::this_thread::sleep_for(1ms);
  }

  std::string what_;
  bool own_group_ = !isAttended();
  pid_t pid_ = 0;
};

void withinLimit(const SiteCommand& command, const std::function<void()>& body) {
  race({body, [&] {
          sleepFor(command.limit / 3);
          warnUser(fmt::format("still waiting for {}", command.what));
          if (isAttended()) Signal().wait();
          sleepFor(command.limit - command.limit / 3);
          fail(Fault::kFailed, "{} has not ended within {} s", command.what, command.limit / 1s);
        }});
}

Bytes endOfOutput(const Descriptor& output, const std::string& what) {
  const auto size = static_cast<size_t>(::lseek(output.get(), 0, SEEK_END));
  Bytes text(std::min(size, kMostKeptBytes), '\0');
  if (::pread(output.get(), text.data(), text.size(), static_cast<off_t>(size - text.size())) != std::ssize(text)) {
    failSystem(fmt::format("cannot read what {} printed", what));
  }
  return text;
}

}  // namespace

Bytes runSiteCommand(const SiteCommand& command) {
  // Not a pipe, which a daemon that the command starts would hold open.
  const Descriptor output(::memfd_create("output", MFD_CLOEXEC));
  if (!output) failSystem(fmt::format("cannot make a file for the output of {}", command.what));
  Shell shell(command, output);
  withinLimit(command, [&] { shell.wait(); });
  return endOfOutput(output, command.what);
}

void streamSiteCommand(const SiteCommand& command, const std::function<void(const ReadSome&)>& consume) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) failSystem("cannot make a pipe");
  const Descriptor output(ends[0]);
  Shell shell(command, Descriptor(ends[1]));
  bool read_all = false;
  // A filter such as tee may outlive the command, and a job that it has left running may hold the pipe open for good.
  const auto awaitOutput = [&] {
    while (!shell.hasEnded()) {
      if (waitReadable(output.get(), kLongestPoll)) return true;
    }
    return waitReadable(output.get(), std::min(kLongestSilenceAfterEnd, command.limit / 4));
  };
  withinLimit(command, [&] {
    consume([&] {
      Bytes bytes = !read_all && awaitOutput() ? readSome(output) : Bytes();
      read_all = bytes.empty();
      return bytes;
    });
    if (read_all) shell.wait();
  });
}

Bytes readSome(const Descriptor& input) {
  Bytes bytes(kReadBytes, '\0');
  ::fcntl(input.get(), F_SETFL, O_NONBLOCK);
  ssize_t got = 0;
  yieldIfBusy();
  while ((got = ::read(input.get(), bytes.data(), bytes.size())) < 0 && errno == EAGAIN) waitReadable(input.get());
  if (got < 0) fail(Fault::kFailed, "cannot read: {}", std::strerror(errno));
  bytes.resize(got);
  return bytes;
}

}  // namespace sheaf
