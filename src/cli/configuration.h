#pragma once

// The configuration file: TOML whose top-level keys are the options of every command, and whose
// tables hold the options of one. All mistakes throw Error(kUsage) with the file and the line.

#include <CLI/App.hpp>

namespace sheaf {

struct Setting {
  std::string command;  // empty at the top level
  std::string key;
  std::vector<std::string> values;
  std::string where;  // "file:line"

  CLI::Option& findOption(CLI::App& app) const;
  void apply(CLI::Option& option) const;
};

std::vector<Setting> readConfiguration(const std::string& path);

}  // namespace sheaf
