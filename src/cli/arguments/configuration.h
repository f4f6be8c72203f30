#pragma once

// The configuration file: TOML whose top-level keys are the options of every command, and whose
// tables hold the options of one. Each [[source]] table holds a source with its own options of `backup` and `forget`.
// All mistakes throw Error(kUsage) with the file and the line.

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

// A [[source.class]] table: some projects, with rules of `forget` for their extracts.
struct ConfiguredClass {
  std::string name;
  std::vector<std::string> projects;
  std::vector<Setting> rules;
};

struct ConfiguredSource {
  std::string name;
  std::string path;
  std::vector<Setting> settings;
  std::vector<ConfiguredClass> classes;
};

struct Configuration {
  std::vector<Setting> settings;
  std::vector<ConfiguredSource> sources;

  // Empty if it is not set.
  std::string value(std::string_view command, std::string_view key) const;
};

Configuration readConfiguration(const std::string& path);

}  // namespace sheaf
