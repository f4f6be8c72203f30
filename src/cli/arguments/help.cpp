#include "cli/arguments/help.h"

#include <fmt/format.h>

#include <CLI/Formatter.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <numeric>

namespace sheaf {
namespace {

constexpr size_t kDescriptionColumn = 32;
constexpr size_t kMaxTypoBytes = 64;

class HelpFormatter final : public CLI::Formatter {
 public:
  HelpFormatter() {
    column_width(kDescriptionColumn);
    label("Positionals", "Arguments");
    label("SUBCOMMAND", "COMMAND");
  }

  std::string make_option_name(const CLI::Option* option, bool is_positional) const override {
    return is_positional ? Formatter::make_option_name(option, true) : optionNames(*option);
  }

  std::string make_option_opts(const CLI::Option* option) const override {
    return option->nonpositional() && !valueName(*option).empty() ? " " + valueName(*option) : "";
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    if (!option->get_default_str().empty()) text += fmt::format(" (default: {})", option->get_default_str());
    if (!option->get_envname().empty()) text += fmt::format(" (or set {})", option->get_envname());
    return text;
  }

  std::string make_footer(const CLI::App* app) const override {
    const bool top = app->get_parent() == nullptr;
    const std::string examples =
        boost::replace_all_copy(std::string(examplesOf(top ? "" : app->get_name())), "\n", "\n  ");
    return fmt::format("{}{}\n", examples.empty() ? "" : "Examples:\n  " + examples + "\n\n",
                       top ? "See 'sheaf help COMMAND' for a command's own options."
                           : "See 'sheaf --help' for the options that every command takes.");
  }
};

// Levenshtein's.
size_t editDistance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char c : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i <= to.size(); ++i) {
      const size_t best = std::min({row[i] + 1, row[i - 1] + 1, diagonal + (c == to[i - 1] ? 0 : 1)});
      diagonal = row[i];
      row[i] = best;
    }
  }
  return row.back();
}

}  // namespace

std::shared_ptr<CLI::FormatterBase> makeHelpFormatter() { return std::make_shared<HelpFormatter>(); }

std::string valueName(const CLI::Option& option) {
  if (option.get_expected_max() == 0) return "";
  // CLI11 appends what each check wants, as in "UINT:UINT in [1 - 9]" and "TEXT:{a,b}".
  std::string name = option.get_type_name();
  if (const size_t choices = name.find(":{"); choices != std::string::npos) {
    return boost::replace_all_copy(name.substr(choices + 2, name.find('}') - choices - 2), ",", "|");
  }
  const std::string type = name.substr(0, name.find(':'));
  if (type == "UINT" || type == "INT" || type == "FLOAT") return "N";
  return type == "TEXT" ? "VALUE" : name;
}

std::string optionNames(const CLI::Option& option) {
  // CLI11 marks a flag that turns its option off.
  const std::string names = boost::erase_all_copy(option.get_name(!option.nonpositional(), true), "{false}");
  return boost::replace_all_copy(names, ",", ", ");
}

std::string suggestion(std::string_view typed, const std::vector<std::string>& known) {
  if (typed.size() > kMaxTypoBytes || known.empty()) return "";
  const auto distance = [&](const std::string& word) {
    return typed.size() > 3 && word.starts_with(typed) ? 1 : editDistance(typed, word);
  };
  const std::string& nearest = *std::ranges::min_element(known, {}, distance);
  return distance(nearest) <= std::min<size_t>(typed.size() / 2, 2) ? fmt::format("; did you mean {}?", nearest) : "";
}

std::string describeUnknownWord(const CLI::App& app) {
  const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
  std::vector<std::string> options;
  const CLI::App* command = &app;
  for (;; command = command->get_subcommands().front()) {
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) options.push_back("--" + name);
    }
    if (command->get_subcommands().empty()) break;
  }
  const auto option =
      std::ranges::find_if(unknown, [](const std::string& word) { return word.starts_with('-') && word != "--"; });
  if (option != unknown.end()) {
    const std::string name = option->substr(0, option->find('='));
    return "unknown option " + name + suggestion(name, options);
  }
  if (unknown.empty()) return "";
  std::vector<std::string> commands;
  for (const CLI::App* each : command->get_subcommands([](const CLI::App* one) { return !one->get_group().empty(); })) {
    commands.push_back(each->get_name());
  }
  if (commands.empty())
    return fmt::format("'{}' takes no further argument such as {}", command->get_name(), unknown.front());
  return "unknown command " + unknown.front() + suggestion(unknown.front(), commands);
}

}  // namespace sheaf
