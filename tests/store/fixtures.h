#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <optional>
#include <random>

#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {

// A path that nothing has yet, removed with all below it.
struct ScratchPath {
  ScratchPath() = default;
  ScratchPath(const ScratchPath&) = delete;
  ~ScratchPath() { std::filesystem::remove_all(path); }

  // Files and folders, at any depth.
  size_t names() const { return std::distance(std::filesystem::recursive_directory_iterator(path), {}); }

  // Not from randomName(): under a virtual driver, tests that run side by side would draw the same.
  std::string path = fmt::format("{}sheaf-test-{}-{:x}", testing::TempDir(), getpid(), std::random_device()());
};

template <typename Call>
std::optional<Fault> faultOf(const Call& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.fault();
  }
  return std::nullopt;
}

// The kinds that a contract test runs on: the server that the variable names, or those that need none.
inline std::vector<std::string> kindsToTest(const char* variable) {
  if (std::getenv(variable) != nullptr) return {"server"};
  return {"memory", "directory"};
}

}  // namespace sheaf
