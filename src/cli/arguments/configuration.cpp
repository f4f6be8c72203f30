#include "cli/arguments/configuration.h"

#include <toml++/toml.h>

#include <fstream>
#include <set>

#include "backup/run/project_patterns.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/location.h"
#include "cli/arguments/help.h"
#include "cli/arguments/repositories.h"
#include "cli/arguments/shell_habits.h"
#include "cli/arguments/source_name.h"
#include "upkeep/extract/extract.h"

namespace sheaf {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
// The parser recurses for each part of a dotted key.
constexpr size_t kMaxDotsInLine = 200;

void refuseDeepKeys(const std::string& path, const std::string& text) {
  size_t line = 1;
  size_t dots = 0;
  char closer = '\0';  // of the string or the comment that is open
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if (c == '\n') {
      ++line;
      dots = 0;
      closer = '\0';
    } else if (closer != '\0') {
      if (c == '\\' && closer == '"' && text[i + 1] != '\n') ++i;
      if (c == closer) closer = '\0';
    } else if (c == '"' || c == '\'' || c == '#') {
      closer = c == '#' ? '\n' : c;
    } else if (c == '.' && ++dots > kMaxDotsInLine) {
      fail(Fault::kUsage, "{}:{}: a key has over {} dots", path, line, kMaxDotsInLine);
    }
  }
}

// For a line such as `stop-at = 06:00`, of which the parser says only which character it had expected.
std::string adviceOnQuotes(const std::string& text, size_t number) {
  std::istringstream lines(text);
  std::string line;
  while (number-- > 0) std::getline(lines, line);
  const size_t equals = line.find('=');
  if (equals == std::string::npos || line.find_first_of("\"'[{") != std::string::npos) return "";
  return fmt::format("; text needs quotes, as in {} = \"{}\"", CLI::detail::trim_copy(line.substr(0, equals)),
                     CLI::detail::trim_copy(line.substr(equals + 1, line.find('#') - equals - 1)));
}

toml::table parseFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  text.resize(file.read(text.data(), static_cast<std::streamsize>(text.size())).gcount());
  if (text.size() > kMaxFileBytes) fail(Fault::kUsage, "the configuration file {} is over 1 MiB", path);
  if (!file.eof()) fail(Fault::kUsage, "cannot read the configuration file {}: {}", path, std::strerror(errno));
  if (text.find('\0') != std::string::npos) fail(Fault::kUsage, "{} holds NUL bytes; save it as UTF-8", path);
  refuseDeepKeys(path, text);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const size_t line = error.source().begin.line;
    fail(Fault::kUsage, "{}:{}: {}{}", path, line, error.description(), adviceOnQuotes(text, line));
  }
}

std::string asText(const toml::node& node, const Setting& setting) {
  if (!node.is_value()) fail(Fault::kUsage, "{}: '{}' takes a value, or a list of values", setting.where, setting.key);
  if (node.is_string()) return node.as_string()->get();
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  std::ostringstream text;
  node.visit([&](const auto& value) { text << value; });
  return text.str();
}

// These name what is to be destroyed, or waive a guard against that. In a file they would do so every time.
void refuseConfirmation(const Setting& setting) {
  static const std::set<std::pair<std::string_view, std::string_view>> kConfirmations{
      {"forget", "all"},
      {"forget", "force"},
      {"forget", "snapshots"},
      {"hold", "release"},
      {"set", "value"},
      {"erase", "source"},
      {"erase", "path"},
      {"erase", "owner"},
      {"erase", "everywhere"},
      {"lock", "forgotten"},
      {"backup", "accept-missing"},
      {"backup", "accept-new-filesystem"}};
  if (!kConfirmations.contains({setting.command, setting.key})) return;
  if (setting.values.empty() || setting.values == std::vector<std::string>{"false"}) return;
  fail(Fault::kUsage, "{}: '{}' can cost snapshots, so it counts only on the command line", setting.where, setting.key);
}

// No shell reads the file.
void refuseShellHabits(const Setting& setting) {
  for (const std::string& value : setting.values) {
    refuseUnexpandedPath(setting.key, value, setting.where);
    if (setting.key == "exclude" && value.find('\n') != std::string::npos)
      fail(Fault::kUsage, "{}: 'exclude' takes a list of patterns, not lines; for a newline in a name, write ?",
           setting.where);
  }
}

Setting makeSetting(const std::string& path, std::string_view command, const toml::key& key, const toml::node& node) {
  Setting setting{std::string(command), std::string(key), {}, fmt::format("{}:{}", path, key.source().begin.line)};
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& element : *list) setting.values.push_back(asText(element, setting));
  } else {
    setting.values.push_back(asText(node, setting));
  }
  refuseConfirmation(setting);
  refuseShellHabits(setting);
  return setting;
}

// An option of `forget`. A misspelt one counts too, so that the nearest rule is suggested.
bool isRetentionRule(std::string_view key) { return key.starts_with("keep-") && key != "keep-lost"; }

ConfiguredClass makeClass(const std::string& path, const toml::table& table, const ConfiguredSource& source) {
  ConfiguredClass made;
  for (const auto& [key, node] : table) {
    Setting setting = makeSetting(path, "forget", key, node);
    if (setting.key == "name") {
      made.name = asText(node, setting);
    } else if (setting.key == "projects") {
      made.projects = setting.values;
    } else if (isRetentionRule(setting.key)) {
      made.rules.push_back(std::move(setting));
    } else {
      fail(Fault::kUsage,
           "{}: a [[source.class]] has only a name, projects and keep-* rules. If '{}' is for the source, write it "
           "above",
           setting.where, setting.key);
    }
  }
  try {
    if (made.name.empty() || made.projects.empty() || made.rules.empty())
      fail(Fault::kUsage, "a [[source.class]] needs a name, projects and a keep-* rule");
    checkName(extractSource(source.name, made.name));
    projectRules(made.projects);
  } catch (const Error& error) {
    fail(Fault::kUsage, "{}:{}: {}", path, table.source().begin.line, error.what());
  }
  return made;
}

ConfiguredSource makeSource(const std::string& path, const toml::table& table) {
  ConfiguredSource source;
  for (const auto& [key, node] : table) {
    if (key.str() == "class") continue;
    Setting setting = makeSetting(path, isRetentionRule(key.str()) ? "forget" : "backup", key, node);
    if (describesRepository(setting.key)) setting.command.clear();
    if (setting.key == "name" || setting.key == "path") {
      (setting.key == "name" ? source.name : source.path) = asText(node, setting);
    } else {
      source.settings.push_back(std::move(setting));
    }
  }
  try {
    if (source.name.empty() || source.path.empty()) fail(Fault::kUsage, "a [[source]] needs a name and a path");
    checkName(source.name);
    parseLocation(source.path, "a source", {Location::kPath, Location::kSimfs});
  } catch (const Error& error) {
    fail(Fault::kUsage, "{}:{}: {}", path, table.source().begin.line, error.what());
  }
  if (const toml::node* classes = table.get("class")) {
    if (!classes->is_array_of_tables())
      fail(Fault::kUsage, "{}:{}: a class's table is written [[source.class]]", path, classes->source().begin.line);
    for (const toml::node& each : *classes->as_array())
      source.classes.push_back(makeClass(path, *each.as_table(), source));
  }
  return source;
}

}  // namespace

Configuration readConfiguration(const std::string& path) {
  Configuration configuration;
  auto& [settings, sources] = configuration;
  for (const toml::table file = parseFile(path); const auto& [key, node] : file) {
    if (const toml::table* table = node.as_table()) {
      for (const auto& [inner_key, inner] : *table) settings.push_back(makeSetting(path, key, inner_key, inner));
    } else if (key.str() == "source" && node.is_array_of_tables()) {
      for (const toml::node& each : *node.as_array()) sources.push_back(makeSource(path, *each.as_table()));
    } else {
      settings.push_back(makeSetting(path, "", key, node));
    }
  }
  std::set<std::string> names;
  for (const ConfiguredSource& source : sources) {
    if (!names.insert(source.name).second) fail(Fault::kUsage, "{}: two sources are named {}", path, source.name);
    for (const ConfiguredClass& each : source.classes) {
      const std::string name = extractSource(source.name, each.name);
      if (!names.insert(name).second) fail(Fault::kUsage, "{}: two sources or classes are named {}", path, name);
    }
  }
  for (const Setting& setting : settings) {
    const bool names_source = setting.command == "backup"
                                  ? setting.key == "source" || setting.key == "name"
                                  : setting.command == "forget" && setting.key.find("source") != std::string::npos;
    if (names_source && !sources.empty()) {
      fail(Fault::kUsage, "{}: '{}' cannot stand beside [[source]] tables", setting.where, setting.key);
    }
  }
  return configuration;
}

std::string Configuration::value(std::string_view command, std::string_view key) const {
  for (const Setting& setting : settings) {
    if (setting.command == command && setting.key == key && !setting.values.empty()) return setting.values.front();
  }
  return "";
}

CLI::Option& Setting::findOption(CLI::App& app) const {
  CLI::App* scope = command.empty() ? &app : nullptr;
  std::vector<std::string> known;
  for (CLI::App* each : app.get_subcommands([](CLI::App*) { return true; })) {
    known.push_back('[' + each->get_name() + ']');
    if (each->get_name() == command) scope = each;
  }
  if (command == "source") fail(Fault::kUsage, "{}: a source's table is written [[source]]", where);
  if (scope == nullptr) {
    fail(Fault::kUsage, "{}: [{}] is not a command{}", where, command, suggestion('[' + command + ']', known));
  }
  known.clear();
  for (CLI::Option* option : scope->get_options()) {
    const std::string name = CLI::detail::to_lower(option->get_single_name());
    if (name == "help" || name == "version" || name == "config") continue;
    if (name == key || option->check_lname(key)) return *option;
    known.push_back(name);
  }
  if (!command.empty() && key != "help" && key != "version" && key != "config" &&
      app.get_option_no_throw("--" + key) != nullptr)
    fail(Fault::kUsage, "{}: '{}' is an option of every command: write it above the first [table]", where, key);
  const std::string meant = suggestion(key, known);
  if (!command.empty()) fail(Fault::kUsage, "{}: '{}' is not an option of 'sheaf {}'{}", where, key, command, meant);
  fail(Fault::kUsage, "{}: '{}' is not an option of every command{}", where, key,
       meant.empty() ? "; is its [table] missing?" : meant);
}

void Setting::apply(CLI::Option& option) const {
  if (values.empty()) return;
  if (option.get_expected_max() == 0 && values != std::vector<std::string>{"true"} &&
      values != std::vector<std::string>{"false"}) {
    fail(Fault::kUsage, "{}: '{}' takes true or false", where, key);
  }
  try {
    // A flag such as no-greedy turns its option off.
    const bool is_flag = option.get_expected_max() == 0;
    option.add_result(is_flag ? std::vector{option.get_flag_value(key, values.front())} : values)->run_callback();
  } catch (const std::runtime_error& error) {
    fail(Fault::kUsage, "{}: {}", where, error.what());
  }
}

}  // namespace sheaf
