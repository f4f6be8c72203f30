#include "cli/command_line.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/error.h"
#include "cli/configuration.h"

namespace sheaf {
namespace {

void addConfigOption(CLI::App& app, std::string& path) {
  app.add_option("-c,--config", path, "A TOML file of options")->envname("SHEAF_CONFIG")->type_name("FILE");
}

void addGlobalOptions(CLI::App& app, Session& session) {
  app.add_option("-r,--repo", session.location, "The repository: a directory, or s3:URL/bucket/prefix")
      ->envname("SHEAF_REPOSITORY");
  app.add_option("-p,--password-file", session.password_file, "A file whose first line is the password")
      ->envname("SHEAF_PASSWORD_FILE")
      ->type_name("FILE");
  app.add_option("--ledger", session.ledger, "The ledger: a directory, or etcd://HOST:PORT,...")
      ->envname("SHEAF_LEDGER");
  addConfigOption(app, session.config_file);
  app.add_flag("--json", session.json, "Print JSON Lines");
  app.add_flag("-q,--quiet", session.quiet, "Show no progress");
}

// CLI11 would take 010 for eight, and -1 for the largest number.
std::string asDecimal(const std::string& text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    throw CLI::ValidationError(fmt::format("'{}' is not a whole number from 0 up", text));
  }
  return text.substr(std::min(text.find_first_not_of('0'), text.size() - 1));
}

// The file may supply a required argument, so it is read before the rest is parsed.
std::vector<Setting> readSettings(int argc, char** argv) {
  std::string path;
  CLI::App scout;
  scout.set_help_flag();
  addConfigOption(scout, path);
  scout.allow_extras()->parse(argc, argv);
  if (path.empty()) return {};

  // Every setting is tried, so that a mistake shows today and not on the night that it matters.
  std::vector<Setting> settings = readConfiguration(path);
  Session unused;
  CommandLine trial(unused);
  for (const Setting& setting : settings) setting.apply(setting.findOption(trial.app()));
  return settings;
}

}  // namespace

CommandLine::CommandLine(Session& session)
    : session_(session), app_("Sheaf backs up parallel filesystems of a billion files.", "sheaf") {
  app_.set_version_flag("--version", "sheaf " SHEAF_VERSION);
  app_.require_subcommand(1);
  app_.fallthrough();
  addGlobalOptions(app_, session);

  std::vector<const Command*> commands = Command::all();
  std::ranges::sort(commands, {}, [](const Command* command) { return std::string_view(command->name); });
  for (const Command* command : commands) {
    CLI::App* subcommand = app_.add_subcommand(command->name, command->description);
    subcommand->group(*command->description == '\0' ? "" : "Commands");
    subcommand->footer("See 'sheaf --help' for the options that every command takes.");
    actions_[subcommand] = command->define(*subcommand);
    for (CLI::Option* option : subcommand->get_options()) {
      if (option->get_type_name().starts_with("UINT")) option->transform(asDecimal);
    }
  }
}

const Action& CommandLine::parse(int argc, char** argv) {
  // Jobs and walkers get all that they need from their parent.
  const bool internal = argc > 1 && (argv[1] == std::string_view("job") || argv[1] == std::string_view("walker"));
  const std::vector<Setting> settings = internal ? std::vector<Setting>() : readSettings(argc, argv);
  for (const Setting& setting : settings) setting.findOption(app_).required(false);
  app_.parse(argc, argv);
  const CLI::App* chosen = app_.get_subcommands().front();
  for (const Setting& setting : settings) {
    if (setting.command == "backup" && !setting.values.empty()) {
      if (setting.key == "source") session_.configured_source = setting.values.front();
      if (setting.key == "name") session_.configured_name = setting.values.front();
    }
    CLI::Option& option = setting.findOption(app_);
    const bool overruled =
        option.count() > 0 ||
        std::ranges::any_of(option.get_excludes(), [](const CLI::Option* other) { return other->count() > 0; });
    if (!overruled && (setting.command.empty() || setting.command == chosen->get_name())) setting.apply(option);
  }
  return actions_.at(chosen);
}

}  // namespace sheaf
