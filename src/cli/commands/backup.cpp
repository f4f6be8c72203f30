#include <filesystem>
#include <regex>

#include "backup/program.h"
#include "backup/result.h"
#include "backup/run/project_patterns.h"
#include "backup/saved_rules.h"
#include "base/location.h"
#include "base/retry.h"
#include "cli/arguments/criteria.h"
#include "cli/arguments/exclude_advice.h"
#include "cli/arguments/retention_rules.h"
#include "cli/arguments/runner_options.h"
#include "cli/arguments/source_name.h"
#include "cli/command.h"
#include "cli/output/backup_output.h"
#include "cli/output/output.h"
#include "cli/output/snapshot_output.h"
#include "cli/outwait.h"
#include "engine/local_caps.h"
#include "monitor/standing.h"
#include "runner/backup_night.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

struct Options : BackupRequest {
  std::vector<std::string> exclude_files;
  bool dry_run = false;
  bool detailed_exit = false;
  std::string time;
  std::string rescan_every = "7d";
  std::string keep_lost = "30d";
};

std::optional<int64_t> parseKeepLost(const std::string& text) {
  if (text == "never") return std::nullopt;
  int64_t seconds = 0;
  tolerate(Fault::kUsage, [&] { seconds = static_cast<int64_t>(parsePeriod("--keep-lost", text)); });
  if (seconds < kLeastSecondsInLost)
    fail(Fault::kUsage, "--keep-lost takes 30d or more, in d or w, or never; not {}", sheaf::quoted(text));
  return seconds;
}

// From the source's root, with no slash at either end.
Bytes pathInSource(const std::string& location, const std::string& typed) {
  fs::path path = fs::path(typed).lexically_normal();
  if (path.is_absolute()) path = path.lexically_relative(location);
  std::string text = path;
  if (text.ends_with('/')) text.pop_back();
  if (text.empty() || text == "." || *path.begin() == "..") {
    fail(Fault::kUsage, "--first {} is not below {}", sheaf::quoted(typed), sheaf::quoted(location));
  }
  return text;
}

Exit tryOut(Session& session, Options& options) {
  BackupParameters& parameters = options.parameters;
  parameters.recall = false;  // a sample is not worth a tape
  const std::unique_ptr<Source> source = openSourceOf(parameters);
  parameters.own_directories = ownDirectoryPatterns(parameters.location, {session.location});
  Exit exit = Exit::kIncomplete;
  const auto stopped = unlessStopped(session, options.runner.stop_at, 0s, [&] {
    // It warns if the command fails.
    fetchOpenFiles(options.changes, *source, parameters);
    race({[&] { holdToLimits(source->throttle(), options.limits.over({})); },
          [&] { exit = printDryRun(session, *source, parameters); }});
  });
  if (stopped) warn("the dry run is incomplete: " + *stopped);
  return exit;
}

// For what must neither change nor long delay the command's own answer.
void tryBriefly(const std::function<void()>& act) {
  constexpr Duration kPatience = 3s;
  try {
    within(kPatience, act);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): see above
  }
}

// New patterns make a run look at every entry.
void tellOfIdlePatterns(Session& session, const std::vector<Bytes>& patterns, const Run& run) {
  const BackupResult result = backupResultOf(run.result);
  if (patterns.empty() || result.snapshot.verdict == Verdict::kIncomplete) return;
  if (result.snapshot.mode == BackupMode::kFull) return warnOfIdlePatterns(patterns, {}, run.counters);
  if (result.snapshot.mode != BackupMode::kRescan || !result.base) return;
  const SnapshotInfo& base = *result.base;
  tryBriefly([&] { warnOfIdlePatterns(patterns, rulesOf(session.repository().load(base)).excludes, run.counters); });
}

// For `status`.
void leaveWordOfFailure(Session& session, const BackupParameters& parameters, const std::string& message) {
  tryBriefly([&] {
    if (!session.unlocksUnasked()) return;
    // Its path may be what has failed, so that is not looked up again.
    std::string location = parseLocation(parameters.location).absolute();
    while (location.size() > 1 && location.ends_with('/')) location.pop_back();
    const std::string name = parameters.name.empty() ? defaultName(location) : parameters.name;
    noteFailedBackup(
        session.repository(), name,
        /*is_expected=*/parameters.location == session.configured_source || name == session.configured_name, message);
  });
}

class NightOutput final : public NightObserver {
 public:
  NightOutput(Session& session, const BackupParameters& parameters) : session_(session), parameters_(parameters) {}

  void resuming(const Run& run, bool keeps_other_caps) override {
    remark(fmt::format("resuming the run that began at {}", formatLocalTime(run.started)));
    if (keeps_other_caps) remark("the run keeps its caps; `sheaf limit` shows and changes them");
  }

  void viewIsOfUnknownAge() override {
    remark(
        "the view may be older than --make-view, so its newest change dates the snapshot: name it by $SHEAF_VIEW_NAME");
  }

  void goingOnAfter(const SnapshotInfo& made) override {
    remark(fmt::format("snapshot {} is {} as of {}, and added {}. A second backup now saves what has changed since",
                       made.id, verdictName(made.verdict), formatLocalTime(made.time()),
                       formatBytes(made.bytes_added.value_or(0))));
  }

  void viewStays() override { warn("there was no time to release the view. The next backup does"); }

  void driven(const Run& opened, const RunReport& report) override {
    if (report.run.state == Run::kClosed) {
      const std::vector<Bytes> patterns = decode<BackupParameters>(opened.parameters).excludes;
      tellOfIdlePatterns(session_, patterns, report.run);
      warnOfSnapshotFolders(patterns, report.run.counters);
    }
    if ((report.exit == Exit::kFailed || report.met_fault) && !session_.stop_requested)
      leaveWordOfFailure(session_, parameters_, report.failure);
  }

  Exit summarize(const RunReport& report, const std::string& source, const BackupResult& result, Trust trust) override {
    // No open run tells of such a night.
    if (report.run.id.empty() && report.failure.find(kInterrupted) == std::string::npos)
      leaveWordOfFailure(session_, parameters_, report.failure);
    return printBackupSummary(session_, report, source, result, trust);
  }

 private:
  void remark(std::string_view text) const {
    if (!session_.quiet && !session_.json) warn(text);
  }

  Session& session_;
  const BackupParameters& parameters_;
};

void completeParameters(Session& session, Options& options) {
  BackupParameters& parameters = options.parameters;
  session.detailed_exit = options.detailed_exit;
  parameters.configuration = session.options;
  if (!session.config_file.empty()) parameters.configuration["config"] = {session.configurationPlace()};
  parameters.typed_excludes = session.typed_options["exclude"];
  parameters.started = wallClock();
  parameters.rescan_seconds = parsePeriod("--rescan-every", options.rescan_every);
  parameters.keep_lost_seconds = parseKeepLost(options.keep_lost);
  if (!options.time.empty()) parameters.date = parsePastTime(options.time);
  if (parameters.date > wallClock()) fail(Fault::kUsage, "--time {} is in the future", sheaf::quoted(options.time));
  std::vector<Bytes> patterns;
  for (const std::string& file : options.exclude_files)
    std::ranges::copy(session.excludeFile(file), std::back_inserter(patterns));
  parameters.excludes.insert(parameters.excludes.begin(), patterns.begin(), patterns.end());
  const ExcludeRules checked(parameters.excludes);
  const Tags checked_tags(parameters.exclude_caches, parameters.markers);
  reviewPatterns(parameters.excludes);
  const std::string typed = parameters.location;
  parameters.location = normalLocation(typed);
  for (Bytes& path : parameters.first) path = pathInSource(parameters.location, path);
  for (const std::string& root : {parameters.location, typed}) {
    for (const std::vector<Bytes>& given : {parameters.excludes, parameters.projects}) {
      refuseAbsolutePatterns(given, root, {}, [&](ByteView path) {
        std::error_code error;
        return fs::exists(parameters.location + Bytes(path), error);
      });
    }
  }
  if (parameters.name.empty()) parameters.name = defaultName(parameters.location);
  if (const auto classes = classesOf(session, parameters.name)) noteClasses(*classes, parameters.configuration);
}

// A timer that catches up after a reboot, or a batch job from a queue, may start just after the night has ended.
void warnOfLateStart(const std::string& stop_at) {
  if (!isTimeOfDay(stop_at) || lengthOfNight(stop_at) <= 20h) return;
  warn(fmt::format("--stop-at {} has passed today, so this backup may run until {}", stop_at,
                   formatLocalTime({wallClock().seconds + lengthOfNight(stop_at) / 1s})));
}

Exit backUp(Session& session, Options options) {
  if (!options.dry_run) warnOfLateStart(options.runner.stop_at);
  NightOutput output(session, options.parameters);
  std::exception_ptr failure;
  std::string message;
  try {
    Exit exit = Exit::kFailed;
    bool has_begun = false;
    const auto start = [&, given = options] {
      const BackupParameters earlier = std::exchange(options, given).parameters;
      // An earlier try may have published a run, and taken out what that has done.
      BackupParameters& next = options.parameters;
      std::tie(next.full, next.rescan) = std::tie(earlier.full, earlier.rescan);
      completeParameters(session, options);
      options.follows_outage = std::exchange(has_begun, true);
      if (options.follows_outage) next.date = earlier.date;
      exit = options.dry_run ? tryOut(session, options) : runNight(session, options, output);
    };
    outwaitServers(session, patienceAtStart(options.runner.stop_at), start,
                   [&] { return !options.dry_run && !options.changes.is_used_up; });
    return exit;
  } catch (const Error& error) {
    failure = std::current_exception();
    message = error.what();
  }
  if (!options.dry_run && !session.stop_requested) leaveWordOfFailure(session, options.parameters, message);
  std::rethrow_exception(failure);
}

Exit release(Session& session, BackupParameters parameters) {
  parameters.location = normalLocation(parameters.location);
  if (parameters.name.empty()) parameters.name = defaultName(parameters.location);
  const bool released = releaseSource(session, parameters);
  if (session.json) {
    printJson({{"type", "summary"}, {"source", parameters.name}, {"released", released}});
  } else if (!session.quiet) {
    fmt::print("{}: {}\n", parameters.name,
               released ? "its change log keeps no more records for this repository" : "it has no lasting change log");
  }
  return Exit::kComplete;
}

void addSourceChoice(CLI::App& app, BackupParameters& parameters) {
  app.add_option("SOURCE", parameters.location, "A directory, or simfs://host:port/path")->required();
  app.add_option("--name", parameters.name, "The source's name in the repository; by default made from its location")
      ->each(checkName);
}

const Command kRelease("release", "Let go of the change log of a source that is no longer backed up (not of a hold)",
                       [](CLI::App& app) -> Action {
                         auto parameters = std::make_shared<BackupParameters>();
                         addSourceChoice(app, *parameters);
                         return [parameters](Session& session) { return release(session, *parameters); };
                       });

const Command kCommand("backup", "Back up a source, or resume its open run", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  BackupParameters& parameters = options->parameters;
  addSourceChoice(app, parameters);
  CLI::Option* full = app.add_flag("--full", parameters.full, "Read and store everything again");
  app.add_flag("--rescan", parameters.rescan,
               "Compare every entry with the last snapshot, and not only what the log names")
      ->excludes(full);
  app.add_option("--rescan-every", options->rescan_every,
                 "Look at every entry this often, a share each run, whatever the log or the list says; 0 for never")
      ->type_name("AGE")
      ->each([](const std::string& text) { parsePeriod("--rescan-every", text); })
      ->capture_default_str();
  app.add_option("--keep-lost", options->keep_lost,
                 "A file in ~lost counts as deleted once three rescans and this time have not found it; or never")
      ->type_name("AGE")
      ->each(parseKeepLost)
      ->capture_default_str();
  CLI::Option* list = app.add_option("--changes", options->changes.file, "Look only at what this list of changes names")
                          ->type_name("FILE");
  app.add_option("--changes-command", options->changes.command, "The same for the list that this shell command prints")
      ->type_name("COMMAND")
      ->excludes(list);
  app.add_option("-e,--exclude", parameters.excludes, "Leave out what matches this gitignore pattern")
      ->type_name("PATTERN")
      ->each([](const std::string& pattern) { const ExcludeRules checked({pattern}); })
      ->allow_extra_args(false);
  app.add_option("--exclude-file", options->exclude_files, "Read such patterns from a file")
      ->type_name("FILE")
      ->allow_extra_args(false);
  app.add_option("--projects", parameters.projects,
                 "The directories that get a restore point each, as in '/home/*' (default: '/*')")
      ->type_name("PATTERN")
      ->each([](const std::string& pattern) { projectRules({pattern}); })
      ->allow_extra_args(false);
  app.add_option("--first", parameters.first,
                 "Save this ahead of the rest: a path from the source's root, or an absolute one")
      ->type_name("PATH")
      ->allow_extra_args(false);
  app.add_flag("--exclude-caches", parameters.exclude_caches,
               "Leave out the contents of directories with a CACHEDIR.TAG");
  app.add_option("--exclude-if-present", parameters.markers, "Likewise of directories that hold a file of this name")
      ->type_name("NAME")
      ->each([](const std::string& name) { const Tags checked(false, {name}); })
      ->allow_extra_args(false);
  app.add_flag("--cross-mounts", parameters.cross_mounts,
               "Go into other filesystems that are mounted below the source");
  app.add_flag("--recall", parameters.recall, "Read files that are on tape, and so bring them back to disk");
  CLI::Option* make_view =
      app.add_option("--make-view", options->view.make,
                     "Read the snapshot of the source that this shell command makes, and whose path it prints")
          ->type_name("COMMAND");
  app.add_option("--release-view", options->view.release, "Run this when the run has ended; $SHEAF_VIEW is that path")
      ->type_name("COMMAND")
      ->needs(make_view);
  app.add_flag("--accept-new-filesystem", parameters.accept_change,
               "Go on, with a full backup, if the source is not the filesystem that it was");
  app.add_flag("--accept-missing", parameters.accept_missing,
               "Take files for deleted even if their directories show no removal, as after losing a server for good");
  app.add_option("--changelog-user", parameters.reader,
                 "Read Lustre's change logs as this user, or as one for each target")
      ->type_name("clN[,clN...]")
      ->check([](const std::string& users) {
        return std::regex_match(users, std::regex("cl[0-9]{1,9}(,cl[0-9]{1,9})*")) ? ""
                                                                                   : "give ids such as cl1 or cl1,cl4";
      });
  app.add_option("--open-files-command", options->changes.open_files_command,
                 "Ask Lustre's servers with this shell command which files are open, so as not to check all")
      ->type_name("COMMAND");
  app.add_flag("-n,--dry-run", options->dry_run,
               "Store nothing: show what each rule leaves out, and predict the stored size");
  app.add_flag("--detailed-exit-code", options->detailed_exit,
               "Exit with 5, and not 3, if the snapshot is partial though nothing failed");
  app.add_option("--time", options->time, "Date the snapshot so, and not now")
      ->type_name("'YYYY-MM-DD[ HH:MM:SS]'")
      ->each(parsePastTime);
  addRunnerOptions(app, options->runner);
  addLimitOptions(app, options->limits);
  return [options](Session& session) { return backUp(session, *options); };
});

}  // namespace
}  // namespace sheaf
