#pragma once

// One file for each command of the simfs program. It registers itself:
//
//   const Command kCommand("walk", "Walk the tree", [](CLI::App& app) -> Action {
//     auto url = std::make_shared<std::string>();
//     app.add_option("url", *url)->required();
//     return [url] { ...; return 0; };
//   });

#include <CLI/App.hpp>
#include <functional>
#include <vector>

namespace sheaf::simfs {

// Runs as a fiber and returns the exit code. main() prints an Error that escapes, and exits with 2
// for Fault::kUsage and otherwise 1.
using Action = std::function<int()>;

struct Command {
  // With `own_fibers` the action is called outside of any fiber, so that it can fork first.
  Command(const char* name, const char* description, Action (*define)(CLI::App&), bool own_fibers = false) noexcept;
  static std::vector<const Command*>& all();

  const char* name;
  const char* description;
  Action (*define)(CLI::App&);
  bool own_fibers;
};

}  // namespace sheaf::simfs
