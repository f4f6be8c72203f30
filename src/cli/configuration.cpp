#include "cli/configuration.h"

#include <toml++/toml.h>

#include <fstream>

#include "base/bytes.h"
#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kMaxFileBytes = kMiB;

toml::table parseFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  text.resize(file.read(text.data(), static_cast<std::streamsize>(text.size())).gcount());
  if (text.size() > kMaxFileBytes) fail(Fault::kUsage, "the configuration file {} is over 1 MiB", path);
  if (!file.eof()) fail(Fault::kUsage, "cannot read the configuration file {}: {}", path, std::strerror(errno));
  if (text.find('\0') != std::string::npos) fail(Fault::kUsage, "{} holds NUL bytes; save it as UTF-8", path);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    fail(Fault::kUsage, "{}:{}: {}", path, error.source().begin.line, error.description());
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

Setting makeSetting(const std::string& path, std::string_view command, const toml::key& key, const toml::node& node) {
  Setting setting{std::string(command), std::string(key), {}, fmt::format("{}:{}", path, key.source().begin.line)};
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& element : *list) setting.values.push_back(asText(element, setting));
  } else {
    setting.values.push_back(asText(node, setting));
  }
  return setting;
}

}  // namespace

std::vector<Setting> readConfiguration(const std::string& path) {
  std::vector<Setting> settings;
  for (const toml::table file = parseFile(path); const auto& [key, node] : file) {
    if (const toml::table* table = node.as_table()) {
      for (const auto& [inner_key, inner] : *table) settings.push_back(makeSetting(path, key, inner_key, inner));
    } else {
      settings.push_back(makeSetting(path, "", key, node));
    }
  }
  return settings;
}

CLI::Option& Setting::findOption(CLI::App& app) const {
  const auto tables = app.get_subcommands([this](const CLI::App* each) { return each->get_name() == command; });
  if (!command.empty() && tables.empty()) fail(Fault::kUsage, "{}: [{}] is not a command", where, command);
  CLI::App& scope = command.empty() ? app : *tables.front();
  for (CLI::Option* option : scope.get_options()) {
    const std::string name = CLI::detail::to_lower(option->get_single_name());
    if (name == key && name != "help" && name != "version" && name != "config") return *option;
  }
  if (command.empty())
    fail(Fault::kUsage, "{}: '{}' is not an option of every command; is its [table] missing?", where, key);
  fail(Fault::kUsage, "{}: '{}' is not an option of 'sheaf {}'", where, key, command);
}

void Setting::apply(CLI::Option& option) const {
  if (values.empty()) return;
  if (option.get_expected_max() == 0 && values != std::vector<std::string>{"true"} &&
      values != std::vector<std::string>{"false"}) {
    fail(Fault::kUsage, "{}: '{}' takes true or false", where, key);
  }
  try {
    option.add_result(values)->run_callback();
  } catch (const std::runtime_error& error) {
    fail(Fault::kUsage, "{}: {}", where, error.what());
  }
}

}  // namespace sheaf
