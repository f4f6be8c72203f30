#pragma once

#include <spawn.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace sheaf {

// As the last action: the child gets only the three standard descriptors. One that this process has inherited may lead
// to its password. glibc 2.28 has no action that closes them all.
inline void closeOtherDescriptors(posix_spawn_file_actions_t& actions) {
  std::error_code without_proc;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", without_proc)) {
    if (const int fd = std::stoi(entry.path().filename()); fd > STDERR_FILENO)
      posix_spawn_file_actions_addclose(&actions, fd);
  }
}

}  // namespace sheaf
