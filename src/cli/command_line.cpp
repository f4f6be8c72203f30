#include "cli/command_line.h"

#include <absl/cleanup/cleanup.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/error.h"
#include "base/location.h"
#include "cli/help.h"

namespace sheaf {
namespace {

void addGlobalOptions(CLI::App& app, Session& session) {
  app.add_option("-r,--repo", session.location, "The repository: a directory, or s3:URL/bucket/prefix")
      ->envname("SHEAF_REPOSITORY")
      ->type_name("LOCATION");
  app.add_option("-p,--password-file", session.password_file, "A file whose one line is the password")
      ->envname("SHEAF_PASSWORD_FILE")
      ->type_name("FILE");
  app.add_option("--ledger", session.ledger, "The ledger: a directory, or etcd://HOST:PORT,...")
      ->envname("SHEAF_LEDGER")
      ->type_name("LOCATION");
  app.add_option("-c,--config", session.config_file, "A TOML file of options and sources")
      ->envname("SHEAF_CONFIG")
      ->type_name("FILE");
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

// Of the command and of all below it.
std::vector<CLI::Option*> allOptions(CLI::App& app) {
  std::vector<CLI::Option*> options = app.get_options();
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) {
    std::ranges::copy(allOptions(*command), std::back_inserter(options));
  }
  return options;
}

bool isList(const CLI::Option& option) { return option.nonpositional() && option.get_expected_max() > 1; }

std::map<std::string, std::vector<Bytes>> valuesOf(const CLI::App& command) {
  std::map<std::string, std::vector<Bytes>> options;
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0) continue;
    std::vector<Bytes>& values = options[CLI::detail::to_lower(option->get_single_name())] = option->results();
    std::ranges::replace(values, Bytes(), "true");  // of a flag
  }
  return options;
}

// Gives the option other values than it was given.
void replaceValues(CLI::Option& option, const std::vector<std::string>& values) {
  option.clear();
  option.add_result(values)->run_callback();
}

}  // namespace

CommandLine::CommandLine(Session& session)
    : session_(session), app_("Sheaf backs up parallel filesystems of a billion files.", "sheaf") {
  app_.formatter(makeHelpFormatter());
  app_.set_version_flag("--version", "sheaf " SHEAF_VERSION);
  app_.require_subcommand(1);
  app_.fallthrough();
  addGlobalOptions(app_, session);

  std::vector<const Command*> commands = Command::all();
  std::ranges::sort(commands, {}, [](const Command* command) { return std::string_view(command->name); });
  for (const Command* command : commands) {
    CLI::App* subcommand = app_.add_subcommand(command->name, command->description);
    subcommand->group(*command->description == '\0' ? "" : "Commands");
    actions_[subcommand] = command->define(*subcommand);
  }
  for (CLI::Option* option : allOptions(app_)) {
    if (option->get_type_name().starts_with("UINT")) option->transform(asDecimal);
    if (!option->nonpositional() || option->get_expected_max() == 0) continue;
    option->transform([this](const std::string& value) {
      checkValue(value);
      return value;
    });
  }
}

// A script's empty variable must not come to mean "everything", nor make an option swallow the next one.
void CommandLine::checkValue(const std::string& value) const {
  if (value.empty()) throw CLI::ValidationError("its value is empty");
  if (!value.starts_with('-') || std::ranges::count(arguments_, value) == 0) return;
  const std::string name = value.substr(0, value.find('='));
  for (const CLI::App* app = &app_;; app = app->get_subcommands().front()) {
    if (app->get_option_no_throw(name) != nullptr) {
      throw CLI::ValidationError(fmt::format("its value is missing, since {} is an option", name));
    }
    if (app->get_subcommands().empty()) return;
  }
}

void CommandLine::parse(std::vector<std::string> arguments) {
  if (!arguments.empty() && arguments.front() == "help") {
    arguments.erase(arguments.begin());
    arguments.emplace_back("--help");
  }
  // CLI11 takes "--option=" for "--option", and the next argument for its value.
  for (const std::string& argument : std::ranges::subrange(arguments.begin(), std::ranges::find(arguments, "--"))) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(argument.substr(0, argument.size() - 1), "its value is empty");
    }
  }
  // The configuration may yet supply what is required.
  std::vector<CLI::Option*> required = allOptions(app_);
  std::erase_if(required, [](const CLI::Option* option) { return !option->get_required(); });
  for (CLI::Option* option : required) option->required(false);
  const absl::Cleanup restore = [&required] {
    for (CLI::Option* option : required) option->required();
  };
  arguments_ = arguments;
  std::ranges::reverse(arguments);
  app_.parse(arguments);
  command_ = app_.get_subcommands().front();
}

std::string CommandLine::given(const char* option) const {
  const CLI::Option* found = command_->get_option_no_throw(option);
  return found != nullptr && found->count() > 0 ? found->results().front() : "";
}

std::vector<const ConfiguredSource*> CommandLine::turns(const Configuration& configuration) const {
  const std::string& command = command_->get_name();
  const std::vector<ConfiguredSource>& sources = configuration.sources;
  const bool backs_up = command == "backup" || command == "release";
  if (sources.empty()) return {nullptr};
  if (!backs_up && command != "forget") return {sources.size() == 1 ? sources.data() : nullptr};
  if (!given("--all-sources").empty()) {
    fail(Fault::kUsage, "--all-sources would overrule the retention of each [[source]] in {}", session_.config_file);
  }
  std::string wanted = given(backs_up ? "--name" : "--source");
  if (wanted.empty() && backs_up) wanted = given("SOURCE");
  if (wanted.empty() && (command == "release" || !given("snapshots").empty())) return {nullptr};
  std::vector<const ConfiguredSource*> chosen;
  for (const ConfiguredSource& source : sources) {
    if (wanted.empty() || wanted == source.name ||
        parseLocation(wanted).canonical() == parseLocation(source.path).canonical()) {
      chosen.push_back(&source);
    }
  }
  if (chosen.empty()) chosen.push_back(nullptr);
  return chosen;
}

void CommandLine::apply(const std::vector<Setting>& settings) {
  const char* password = std::getenv("SHEAF_PASSWORD");
  for (const Setting& setting : settings) {
    if (!setting.command.empty() && setting.command != command_->get_name()) continue;
    if (setting.key == "password-file" && password != nullptr && *password != '\0') continue;
    CLI::Option& option = setting.findOption(app_);
    const auto is_given = [](const CLI::Option* other) { return other->count() > 0; };
    if (std::ranges::any_of(option.get_excludes(), is_given)) continue;
    if (!is_given(&option)) {
      setting.apply(option);
    } else if (isList(option)) {
      // The later of two exclude patterns wins.
      std::vector<std::string> values = setting.values;
      std::ranges::copy(option.results(), std::back_inserter(values));
      replaceValues(option, values);
    }
  }
}

const Action& CommandLine::configure(const Configuration& configuration, const ConfiguredSource* source) {
  session_.typed_options = valuesOf(*command_);
  session_.configured_sources = configuration.sources.size();
  session_.configured_source = source != nullptr ? source->path : configuration.value("backup", "source");
  session_.configured_name = source != nullptr ? source->name : configuration.value("backup", "name");
  const bool is_last = source == turns(configuration).back();
  if (source != nullptr) {
    if (CLI::Option* path = command_->get_option_no_throw("SOURCE")) {
      if (path->count() == 0 || given("SOURCE") == source->name) replaceValues(*path, {source->path});
      if (given("--name").empty()) replaceValues(*command_->get_option("--name"), {source->name});
    }
    if (command_->get_name() == "forget") replaceValues(*command_->get_option("--source"), {source->name});
    apply(source->settings);
  }
  apply(configuration.settings);
  // One prune will do, after the last source.
  if (CLI::Option* prune = command_->get_option_no_throw("--prune"); prune != nullptr && !is_last)
    replaceValues(*prune, {"false"});

  for (const CLI::App* app = &app_; !app->get_subcommands().empty();) {
    app = app->get_subcommands().front();
    for (const CLI::Option* option : app->get_options()) {
      if (option->get_required() && option->count() == 0) throw CLI::RequiredError(option->get_name());
    }
  }
  session_.options = valuesOf(*command_);
  return actions_.at(command_);
}

Configuration loadConfiguration(const std::string& path) {
  Configuration configuration = readConfiguration(path);
  Session unused;
  CommandLine trial(unused);
  const auto tryAll = [&](const std::vector<Setting>& settings) {
    for (const Setting& setting : settings) {
      CLI::Option& option = setting.findOption(trial.app());
      option.clear();
      setting.apply(option);
    }
  };
  tryAll(configuration.settings);
  for (const ConfiguredSource& source : configuration.sources) tryAll(source.settings);
  return configuration;
}

}  // namespace sheaf
