#pragma once

// One file for each command. It registers itself:
//
//   const Command kCommand("snapshots", "List the snapshots", [](CLI::App& app) -> Action {
//     auto options = std::make_shared<Options>();
//     app.add_option(...);
//     return [options](Session& session) { ...; return Exit::kComplete; };
//   });

#include <CLI/App.hpp>
#include <functional>

#include "cli/session.h"

namespace sheaf {

// Runs as a fiber. main() prints an Error that escapes, and turns it into the exit code.
using Action = std::function<Exit(Session&)>;

struct Command {
  // An empty description hides the command from the help.
  Command(const char* name, const char* description, Action (*define)(CLI::App&)) noexcept;
  static const std::vector<const Command*>& all();

  const char* name;
  const char* description;
  Action (*define)(CLI::App&);
};

}  // namespace sheaf
