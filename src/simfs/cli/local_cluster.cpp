#include "simfs/cli/local_cluster.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/retry.h"
#include "base/spawning.h"
#include "simfs/client/channel.h"

namespace sheaf::simfs {
namespace {

constexpr Duration kPoll = 5ms;
constexpr Duration kProbePatience = 200ms;
// Replaying a journal of many gigabytes takes minutes.
constexpr Duration kLongestStart = 30min;
constexpr Duration kLongestStop = 5min;

std::string lastLine(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory) : directory_(std::filesystem::absolute(directory)) {
  if (!exists(directory)) fail(Fault::kNotFound, "there is no simfs cluster in {}", directory.string());
  config_ = *State(directory / "mds0").config();
}

pid_t LocalCluster::launch(size_t server) const {
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::string kind = serverName(config_.cluster, server).substr(0, 3);
  std::string directory = state(server).path();
  const std::array<char*, 4> arguments{program.data(), kind.data(), directory.data(), nullptr};

  // It must hold nothing of its parent's, or whoever reads that one's output would wait for ever.
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, (directory + "/log").c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  closeOtherDescriptors(files);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) failSystem("cannot start a server in " + directory, error);
  return child;
}

// `child` is 0 for a server that was running already.
void LocalCluster::awaitServing(size_t server, pid_t child) const {
  const std::string name = serverName(config_.cluster, server);
  const Channel::Peer peer{serverAddress(config_.cluster, server), config_.cluster.filesystem,
                           static_cast<uint32_t>(server)};
  const Instant deadline = now() + (child == 0 ? 10s : kLongestStart);
  while (!tolerate(Fault::kUnavailable, [&] { Channel(peer, {kProbePatience}).ask<Welcome>(Hello{}); })) {
    if (child != 0 && waitpid(child, nullptr, WNOHANG) == child) {
      fail(Fault::kFailed, "{} did not start: {}", name, lastLine(state(server).path() / "log"));
    }
    if (now() > deadline) fail(Fault::kUnavailable, "{} is running, but does not answer", name);
  }
}

void LocalCluster::start(const std::vector<size_t>& servers) const {
  std::vector<pid_t> children;
  children.reserve(servers.size());
  for (const size_t server : servers) children.push_back(state(server).owner() ? 0 : launch(server));
  parallelFor(servers.size(), servers.size(), [&](size_t i) { awaitServing(servers[i], children[i]); });
}

void LocalCluster::stop(const std::vector<size_t>& servers) const {
  parallelFor(servers.size(), servers.size(), [&](size_t i) {
    const std::string name = serverName(config_.cluster, servers[i]);
    const std::optional<pid_t> owner = state(servers[i]).owner();
    if (!owner) return;
    // A process in another pid namespace shows as 0, which kill() would take for this process group.
    if (*owner <= 0) fail(Fault::kFailed, "{} runs in another container", name);
    if (kill(*owner, SIGKILL) != 0 && errno != ESRCH) failSystem("cannot stop " + name);
    for (const Instant deadline = now() + kLongestStop; state(servers[i]).owner(); sleepFor(kPoll)) {
      if (now() > deadline) fail(Fault::kFailed, "{} does not end", name);
    }
    // Its lock goes a moment before its socket does.
    sleepFor(kPoll);
  });
}

}  // namespace sheaf::simfs
