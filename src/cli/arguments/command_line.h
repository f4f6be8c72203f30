#pragma once

#include "cli/arguments/configuration.h"
#include "cli/command.h"

namespace sheaf {

// All commands and options of `sheaf`, bound to one session. Call parse(), parts(), slots(), configure(), and then the
// action. Each throws CLI::ParseError or Error(kUsage).
class CommandLine {
 public:
  explicit CommandLine(Session& session);

  CLI::App& app() { return app_; }
  // Reads the arguments and the environment. What is required may still be missing.
  void parse(std::vector<std::string> arguments);
  // The plain configurations (cli/arguments/repositories.h) that the command must be run for.
  std::vector<Configuration> parts(const Configuration& configuration) const;
  // The sources that the command must be run for. A null one is no source of the file's.
  // It applies the options of every command, and may open the repository, so call it on a fiber.
  std::vector<const ConfiguredSource*> slots(const Configuration& configuration);
  // Where the arguments and the environment are silent, the source's settings speak, and then the file's. Lists add up.
  const Action& configure(const Configuration& configuration, const ConfiguredSource* source);

 private:
  void checkValue(const std::string& value) const;
  std::string given(const char* option) const;
  std::vector<const ConfiguredSource*> slotsOfForget(const std::vector<ConfiguredSource>& sources);
  // Whether the table [backup] names a source, and another was typed.
  bool namesOtherSource(const Configuration& configuration) const;
  void apply(const std::vector<Setting>& settings);

  Session& session_;
  CLI::App app_;
  std::map<const CLI::App*, Action> actions_;
  std::vector<std::string> arguments_;
  CLI::App* command_ = nullptr;
};

// Reads the file, and tries every setting, so that a mistake shows today and not on the night that it matters.
Configuration loadConfiguration(const std::string& path);

}  // namespace sheaf
