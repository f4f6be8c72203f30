#pragma once

// What `--help`, the manual page and a mistyped word are told.

#include <CLI/App.hpp>

namespace sheaf {

std::shared_ptr<CLI::FormatterBase> makeHelpFormatter();
// What stands for an option's value, such as "FILE"; empty for a flag.
std::string valueName(const CLI::Option& option);
// As in "-n, --dry-run".
std::string optionNames(const CLI::Option& option);
// Command lines, each with a comment above it. `command` is empty for `sheaf` itself.
std::string_view examplesOf(std::string_view command);

// Names the first word of the command line that is neither a command nor an option, and what may have been meant.
// Empty if there is none.
std::string describeUnknownWord(const CLI::App& app);
// "; did you mean X?" if one of `known` is close to `typed`, and otherwise empty.
std::string suggestion(std::string_view typed, const std::vector<std::string>& known);

}  // namespace sheaf
