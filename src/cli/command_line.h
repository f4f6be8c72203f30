#pragma once

#include "cli/command.h"

namespace sheaf {

// All commands and options of `sheaf`, bound to one session.
class CommandLine {
 public:
  explicit CommandLine(Session& session);

  CLI::App& app() { return app_; }
  // Returns the chosen command. Where the arguments and the environment are silent, the
  // configuration file speaks. Throws CLI::ParseError or Error(kUsage).
  const Action& parse(int argc, char** argv);

 private:
  Session& session_;
  CLI::App app_;
  std::map<const CLI::App*, Action> actions_;
};

}  // namespace sheaf
