#pragma once

#include <filesystem>
#include <optional>

namespace sheaf {

// The least CPU quota of a process's control groups and their parents, in cores, rounded up. `membership` is a file
// like /proc/self/cgroup, and `mounts` the folder in which the hierarchies of version 1 or 2 are mounted.
std::optional<unsigned> cpuQuota(const std::filesystem::path& membership, const std::filesystem::path& mounts);

}  // namespace sheaf
