#include "cli/arguments/criteria.h"
#include "cli/arguments/restore_request.h"
#include "cli/arguments/runner_options.h"
#include "cli/output/browsing.h"
#include "cli/output/restore_output.h"
#include "format/lost.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

void warnIfLacking(const RestoreParameters& parameters) {
  const SnapshotInfo& snapshot = parameters.snapshot;
  if (parameters.wishes.with_lost && !parameters.wishes.projects.empty() && !parameters.places.is_proved) {
    warn(
        fmt::format("files of the project that the backup did not find any more may only have moved, so they go below "
                    "{}, at their old paths",
                    shownPath(joinPath(parameters.target.location, kLostName))));
  }
  if (parameters.omits_lost) {
    warn(fmt::format(
        "files are left out that the backup did not find any more, and that may only have moved. `sheaf ls -R "
        "--with-lost {} '~lost'` lists them, and --with-lost restores them too",
        snapshot.id));
  }
  if (snapshot.verdict == Verdict::kComplete || parameters.places.is_proved) return;
  warn(fmt::format("the snapshot is {}: `sheaf skipped {}` lists what it lacks", verdictName(snapshot.verdict),
                   snapshot.id));
}

void warnOfRoom(uint64_t free_bytes, const SnapshotInfo& snapshot) {
  warn(fmt::format("the target may be too small: it has {} free, and the snapshot's files have {}, holes included",
                   formatBytes(free_bytes), formatBytes(snapshot.bytes)));
}

Exit showPlan(Session& session, const RestoreRequest& request, PlanPrinter::Lines lines) {
  RestoreParameters parameters;
  PlanPrinter printer(session, parameters, lines);
  const auto plan = [&] {
    planRestore(
        session, request, [&](const RestoreParameters& resumed) { parameters = resumed; },
        [&](const PlannedAction& action) { printer.print(action); });
  };
  // A closed pipe is to end it, which it would not within unlessStopped().
  if (request.runner.stop_at.empty()) {
    plan();
  } else if (!within(timeUntil(request.runner.stop_at), plan)) {
    warn(fmt::format("the dry run is incomplete: {}", kOutOfTime));
    return Exit::kIncomplete;
  }
  printer.finish();
  warnIfLacking(parameters);
  return Exit::kComplete;
}

Exit restore(Session& session, const RestoreOptions& options) {
  const RestoreRequest request = makeRestoreRequest(session, options);
  if (options.list_objects) return showPlan(session, request, PlanPrinter::kObjects);
  if (options.dry_run) return showPlan(session, request, PlanPrinter::kActions);
  const std::optional<RestoreOutcome> outcome = runRestore(session, request, {remarkPrinter(session), warnOfRoom});
  if (!outcome) return Exit::kIncomplete;
  warnIfLacking(outcome->parameters);
  return printOutcome(session, *outcome);
}

void addRecallOptions(CLI::App& app, RestoreOptions& options) {
  static const std::map<std::string, RecallTier> kTiers{
      {"bulk", RecallTier::kBulk}, {"standard", RecallTier::kStandard}, {"expedited", RecallTier::kExpedited}};
  RecallOptions& recall = options.recall;
  app.add_flag("--list-objects", options.list_objects, "Only name the bundles that must be recalled from tape");
  app.add_flag("--recall", options.recalls, "Recall those, and wait for them");
  app.add_option("--recall-window", recall.window_bytes,
                 "Most bytes recalled and not yet read (default: 50T, or half of a directory's free space)")
      ->type_name("SIZE")
      ->transform([](const std::string& text) {
        if (parseSize(text) == 0) fail(Fault::kUsage, "--recall-window may not be 0");
        return std::to_string(parseSize(text));
      });
  app.add_option_function<std::string>(
         "--recall-tier", [&recall](const std::string& name) { recall.tier = kTiers.at(name); },
         "How soon S3 is to bring them back (default: standard)")
      ->check(CLI::IsMember(kTiers));
  app.add_option("--recall-command", recall.command, "Recall by this shell command, which reads a name from each line")
      ->type_name("COMMAND");
}

const Command kCommand("restore", "Restore a snapshot, or some paths of it", [](CLI::App& app) -> Action {
  auto options = std::make_shared<RestoreOptions>();
  const auto add_list = [&](const char* name, std::vector<std::string>& values, const char* type, const char* help) {
    return app.add_option(name, values, help)->allow_extra_args(false)->type_name(type);
  };
  addSnapshotChoice(app, options->snapshot)
      ->description("An id, 'latest' or a date. With SNAPSHOT:PATH, that directory or file becomes TARGET");
  app.add_option("TARGET", options->target, "What becomes the snapshot's root: a path or simfs://host:port/path")
      ->required();
  CLI::Option* path =
      add_list("--path", options->paths, "PATH", "Restore only this, at its place below TARGET; may be repeated");
  CLI::Option* paths =
      add_list("--paths-from", options->path_files, "FILE", "Likewise for each line, or NUL-ended path ('-': input)");
  CLI::Option* project =
      add_list("--project", options->projects, "NAME", "Likewise this project; SNAPSHOT may then be 'last-proved'")
          ->excludes(path, paths);
  addWithLost(app, options->with_lost);
  app.add_option("--in-order", options->order_file, "Finish and open each listed path in turn, and then the rest")
      ->type_name("FILE")
      ->excludes(path, paths, project);
  add_list("-e,--exclude", options->excludes, "PATTERN", "Leave out what matches this gitignore pattern");
  add_list("--exclude-file", options->exclude_files, "FILE", "Read such patterns from a file");
  CLI::Option* overwrite = app.add_option("--overwrite", options->overwrite,
                                          "What to do where a name is taken; by default, keep and report it")
                               ->check(CLI::IsMember(kOverwriteNames));
  app.add_option("--suffix", options->suffix,
                 "Where a name is taken by another file, restore beside it, with this added")
      ->excludes(overwrite);
  add_list("--map-uid", options->users, "OLD:NEW|FILE", "Give a user's files and ACL entries to another");
  add_list("--map-gid", options->groups, "OLD:NEW|FILE", "Likewise for groups");
  app.add_flag("-n,--dry-run", options->dry_run, "Only show what would be done");
  app.add_flag("--any-servers", options->any_servers, "Let the target choose the data servers of each file's stripes");
  app.add_flag("--no-layouts", options->no_layouts,
               "Restore no layouts, project ids, quotas and pins, as for a target that has none");
  addRecallOptions(app, *options);
  addScratchOptions(app, options->runner);
  addLimitOptions(app, options->limits);
  return [options](Session& session) { return restore(session, *options); };
});

}  // namespace

}  // namespace sheaf
