#include "cli/arguments/command_line.h"

#include <absl/cleanup/cleanup.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/blocking.h"
#include "base/error.h"
#include "base/location.h"
#include "cli/arguments/help.h"
#include "cli/arguments/repositories.h"
#include "cli/arguments/shell_habits.h"
#include "cli/arguments/source_name.h"
#include "cli/output/output.h"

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
  app.add_option("--profile", session.profile, "The repository's AWS profile, whatever keys the environment has")
      ->type_name("NAME");
  app.add_option("--inventory", session.inventory, "Read the repository as this file of `sheaf lock` has it")
      ->type_name("FILE");
  app.add_option("-c,--config", session.config_file, "A TOML file of options and sources")
      ->envname("SHEAF_CONFIG")
      ->type_name("FILE");
  app.add_flag("--no-encryption", session.no_encryption,
               "Make or accept a repository that is not encrypted (or set SHEAF_NO_ENCRYPTION=1)");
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

// Where its value may have come from.
std::string originOf(const CLI::Option& option) {
  return option.get_envname().empty() ? option.get_name() : option.get_name() + " or " + option.get_envname();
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

// A flag that is false stands in the way of no other option.
bool isInForce(const CLI::Option* option) {
  return option->count() > 0 && (option->get_expected_max() > 0 || option->as<bool>());
}

// Names come first, and then spellings, since to resolve a path is to wait for its filesystem.
std::vector<const ConfiguredSource*> sourcesMatching(const std::vector<ConfiguredSource>& sources,
                                                     const std::string& wanted, bool may_be_path) {
  std::vector<const ConfiguredSource*> found;
  const auto look = [&](const auto& matches) {
    if (!found.empty()) return;
    for (const ConfiguredSource& source : sources) {
      if (matches(source)) found.push_back(&source);
    }
  };
  look([&](const ConfiguredSource& source) { return wanted.empty() || source.name == wanted; });
  if (may_be_path) {
    look([&](const ConfiguredSource& source) { return isSpeltAlike(source.path, wanted); });
    look([&](const ConfiguredSource& source) { return resolvedLocation(source.path) == resolvedLocation(wanted); });
  }
  if (found.empty()) found.push_back(nullptr);
  return found;
}

// The file's ledger and profile are those of the file's repository.
bool namesOtherRepository(const std::vector<Setting>& settings, const std::string& location) {
  const std::string own = Configuration{settings}.value("", "repo");
  if (own.empty() || location.empty() || own == location) return false;
  const std::string wanted = resolvedLocation(location);
  if (isSpeltAlike(own, wanted)) return false;
  // A copy is needed most when its origin hangs.
  constexpr Duration kPatience = 2s;
  return answerWithin(kPatience, [place = parseLocation(own)] { return place.canonical(); }) != wanted;
}

// For a source other than the one that the table [backup] names. Only what does not describe that one applies to it.
std::vector<Setting> withoutOwnSource(std::vector<Setting> settings) {
  static const std::set<std::string_view> kOfAnySource{"checkpoint-interval",
                                                       "cross-mounts",
                                                       "detailed-exit-code",
                                                       "dry-run",
                                                       "exclude",
                                                       "exclude-caches",
                                                       "exclude-file",
                                                       "exclude-if-present",
                                                       "greedy",
                                                       "jobs",
                                                       "keep-lost",
                                                       "listen",
                                                       "max-ops",
                                                       "max-rate",
                                                       "recall",
                                                       "rescan-every",
                                                       "stop-at",
                                                       "walkers"};
  const auto is_rooted = [](const std::string& pattern) {
    return pattern.find('/') < pattern.size() - 1 && !pattern.starts_with("**/") && !pattern.starts_with('!');
  };
  for (Setting& each : settings) {
    if (each.command == "backup" && each.key == "exclude") std::erase_if(each.values, is_rooted);
  }
  std::erase_if(settings, [](const Setting& each) {
    return each.command == "backup" && (each.values.empty() || !kOfAnySource.contains(each.key));
  });
  return settings;
}

void requireReader(const std::string& command) {
  static const std::set<std::string_view> kReaders{"check",   "copy",    "diff",      "du",     "dump",
                                                   "explain", "find",    "join",      "ls",     "mount",
                                                   "restore", "skipped", "snapshots", "verify", "versions"};
  if (kReaders.contains(command)) return;
  fail(Fault::kUsage,
       "--inventory is for reading without a ledger, so `{}` does not take it. To go on from one, `copy` it to a new "
       "repository",
       command);
}

// The settings of one table must go together as the options of one command line must.
void tryTable(CLI::App& app, const std::vector<Setting>& settings) {
  for (const Setting& setting : settings) setting.findOption(app).clear();
  for (const Setting& setting : settings) {
    CLI::Option& option = setting.findOption(app);
    if (option.count() > 0) fail(Fault::kUsage, "{}: '{}' is set twice, under two names", setting.where, setting.key);
    setting.apply(option);
    for (const CLI::Option* rival : option.get_excludes()) {
      if (!isInForce(&option) || !isInForce(rival)) continue;
      fail(Fault::kUsage, "{}: '{}' cannot stand beside '{}'", setting.where, setting.key, rival->get_single_name());
    }
  }
  for (const Setting& setting : settings) setting.findOption(app).clear();
}

// Nobody is there at night to type what a setting of `backup` needs.
void requireNeeds(CLI::App& app, const std::vector<Setting>& settings, const std::vector<Setting>& beside) {
  for (const Setting& setting : settings) {
    if (setting.command != "backup") continue;
    for (const CLI::Option* need : setting.findOption(app).get_needs()) {
      if (std::ranges::any_of(beside, [&](const Setting& other) { return &other.findOption(app) == need; })) continue;
      fail(Fault::kUsage, "{}: '{}' needs '{}'", setting.where, setting.key, need->get_single_name());
    }
  }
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
    if (option->get_expected_max() == 0) continue;
    // An empty PATH is a snapshot's root.
    if (!option->nonpositional() && option->get_name() == "PATH") continue;
    option->transform([this, option](const std::string& value) {
      if (option->nonpositional() || value.empty()) checkValue(value);
      // A path in a snapshot is only looked up, and may well name an editor's ~lock.
      if (option->get_name() != "--path") refuseUnexpandedPath(option->get_single_name(), value, originOf(*option));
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

std::vector<Configuration> CommandLine::parts(const Configuration& configuration) const {
  std::vector<Configuration> all = splitByRepository(configuration);
  if (all.size() == 1) return all;
  const std::string& command = command_->get_name();
  const bool takes_source = command_->get_option_no_throw("SOURCE") != nullptr;
  std::string source = session_.only_source;
  for (const char* option : {"--source", takes_source ? "--name" : "--source", "SOURCE", "run"}) {
    if (source.empty()) source = given(option);
  }
  if (const std::optional<Configuration> part = partWithSource(all, source)) return {*part};
  const std::string of_run = given("run").starts_with("backup-") ? source.substr(source.find('-') + 1) : "";
  if (const std::optional<Configuration> part = partWithSource(all, of_run)) return {*part};
  if (!session_.location.empty()) {
    const auto namesNone = [](const Configuration& part) { return part.value("", "repo").empty(); };
    auto part = std::ranges::find_if(all, [&](const Configuration& each) {
      return !namesNone(each) && !namesOtherRepository(each.settings, session_.location);
    });
    if (part == all.end()) part = std::ranges::find_if(all, namesNone);
    if (part == all.end()) return {withoutOwnRepositories(configuration)};
    if (command != "backup" || !source.empty()) return {*part};
    fail(Fault::kUsage, "-r or SHEAF_REPOSITORY would leave out the sources of {} that have other repositories",
         session_.config_file);
  }
  static const std::set<std::string_view> kForEach{"backup", "check",     "forget", "init",  "projects",
                                                   "prune",  "snapshots", "status", "verify"};
  const std::string snapshot = given(command == "forget" ? "snapshots" : "SNAPSHOT");
  const bool is_for_one =
      !(source + given("--force") + given("--changes") + given("--accept-new-filesystem") + given("--accept-missing"))
           .empty();
  if (kForEach.contains(command) && !is_for_one && (snapshot.empty() || (command == "verify" && snapshot == "latest")))
    return all;
  fail(Fault::kUsage, "{} has several repositories: choose one with -r{}", session_.config_file,
       command_->get_option_no_throw("--source") != nullptr ? ", or a source's name with --source" : "");
}

std::vector<const ConfiguredSource*> CommandLine::slots(const Configuration& configuration) {
  std::vector<Setting> of_every_command = configuration.settings;
  std::erase_if(of_every_command, [](const Setting& setting) { return !setting.command.empty(); });
  apply(of_every_command);
  const std::vector<ConfiguredSource>& sources = configuration.sources;
  for (const ConfiguredSource& source : sources) session_.configured_paths[source.name] = source.path;

  const std::string& command = command_->get_name();
  if (command == "forget") return slotsOfForget(sources);
  if (command != "backup" && command != "release") return {sources.size() == 1 ? sources.data() : nullptr};
  const std::string name = given("--name");
  const std::string wanted = name.empty() ? given("SOURCE") : name;
  if (wanted.empty() && command == "release") return {nullptr};
  std::vector<const ConfiguredSource*> chosen = sourcesMatching(sources, wanted, /*may_be_path=*/name.empty());
  for (const char* of_one_source : {"--accept-missing", "--accept-new-filesystem", "--changes"}) {
    if (chosen.size() > 1 && !given(of_one_source).empty()) {
      fail(Fault::kUsage, "{} is for one source, and {} has several: name it", of_one_source, session_.config_file);
    }
  }
  return chosen;
}

// This sees only what was typed, since the configuration must not supply the name that confirms a removal.
std::vector<const ConfiguredSource*> CommandLine::slotsOfForget(const std::vector<ConfiguredSource>& sources) {
  const std::string typed = given("--source");
  if (isInForce(command_->get_option("--all")) && typed.empty()) fail(Fault::kUsage, "--all needs --source");
  if (sources.empty() || (typed.empty() && !given("snapshots").empty())) return {nullptr};
  if (!given("--all-sources").empty()) {
    fail(Fault::kUsage, "--all-sources would overrule the retention of each [[source]] in {}", session_.config_file);
  }
  if (typed.empty() && sources.size() > 1 && isInForce(command_->get_option("--force")))
    fail(Fault::kUsage, "--force is for one source, and {} has several: give --source", session_.config_file);
  return sourcesMatching(sources, session_.sourceToRemoveFrom(typed), /*may_be_path=*/false);
}

void CommandLine::apply(const std::vector<Setting>& settings) {
  const char* password = std::getenv("SHEAF_PASSWORD");
  for (const Setting& setting : settings) {
    if (!setting.command.empty() && setting.command != command_->get_name()) continue;
    if (setting.key == "password-file" && password != nullptr && *password != '\0') continue;
    if ((setting.key == "ledger" || setting.key == "profile") && namesOtherRepository(settings, session_.location))
      continue;
    CLI::Option& option = setting.findOption(app_);
    if (std::ranges::any_of(option.get_excludes(), isInForce)) continue;
    if (option.count() == 0) {
      setting.apply(option);
    } else if (isList(option)) {
      // The later of two exclude patterns wins.
      std::vector<std::string> values = setting.values;
      std::ranges::copy(option.results(), std::back_inserter(values));
      replaceValues(option, values);
    }
  }
}

bool CommandLine::namesOtherSource(const Configuration& configuration) const {
  const ConfiguredSource own{configuration.value("backup", "name"), configuration.value("backup", "source")};
  if (command_->get_name() != "backup" || own.path.empty() || given("SOURCE").empty()) return false;
  if (!own.name.empty() && given("--name") == own.name) return false;
  return sourcesMatching({{.path = own.path}}, given("SOURCE"), /*may_be_path=*/true).front() == nullptr;
}

const Action& CommandLine::configure(const Configuration& configuration, const ConfiguredSource* source) {
  session_.typed_options = valuesOf(*command_);
  session_.configured_sources = configuration.sources.size();
  session_.configured_source = source != nullptr ? source->path : configuration.value("backup", "source");
  session_.configured_name = source != nullptr ? source->name : configuration.value("backup", "name");
  if (source != nullptr) {
    if (CLI::Option* path = command_->get_option_no_throw("SOURCE")) {
      if (path->count() == 0 || given("SOURCE") == source->name) replaceValues(*path, {source->path});
      if (given("--name").empty()) replaceValues(*command_->get_option("--name"), {source->name});
    }
    if (command_->get_name() == "forget") replaceValues(*command_->get_option("--source"), {source->name});
    apply(source->settings);
  }
  apply(namesOtherSource(configuration) ? withoutOwnSource(configuration.settings) : configuration.settings);

  for (const CLI::App* app = &app_; !app->get_subcommands().empty();) {
    app = app->get_subcommands().front();
    for (const CLI::Option* option : app->get_options()) {
      if (option->get_required() && option->count() == 0) throw CLI::RequiredError(option->get_name());
    }
  }
  if (!session_.inventory.empty()) requireReader(command_->get_name());
  session_.options = valuesOf(*command_);
  return actions_.at(command_);
}

Configuration loadConfiguration(const std::string& path) {
  Configuration configuration = readConfiguration(path);
  Session unused;
  CommandLine trial(unused);
  tryTable(trial.app(), configuration.settings);
  std::vector<Setting> of_all = configuration.settings;
  for (const ConfiguredSource& source : configuration.sources) {
    tryTable(trial.app(), source.settings);
    for (const ConfiguredClass& each : source.classes) tryTable(trial.app(), each.rules);
    std::vector<Setting> of_source = configuration.settings;
    std::ranges::copy(source.settings, std::back_inserter(of_source));
    requireNeeds(trial.app(), source.settings, of_source);
    std::ranges::copy(source.settings, std::back_inserter(of_all));
  }
  requireNeeds(trial.app(), configuration.settings, of_all);
  if (configuration.sources.size() > 1 && !configuration.value("backup", "changes").empty())
    fail(Fault::kUsage, "{}: 'changes' is one source's list, so it belongs in that [[source]]", path);
  return configuration;
}

}  // namespace sheaf
