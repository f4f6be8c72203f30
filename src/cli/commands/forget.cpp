#include "upkeep/forget/forget.h"

#include <fmt/format.h>

#include <charconv>

#include "cli/arguments/source_name.h"
#include "cli/guarded.h"
#include "cli/output/snapshot_output.h"
#include "cli/upkeep_run.h"
#include "runner/extract_run.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

struct Options {
  ForgetOptions forget;
  bool all_sources = false;
  bool prune = false;
  PruneOptions pruning;
};

uint64_t parseCount(const std::string& text) {
  if (text == "unlimited") return kUnlimited;
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || end != text.data() + text.size()) {
    fail(Fault::kUsage, "{:?} is no count: give a number, or \"unlimited\"", text);
  }
  return count;
}

// Naming snapshots sets the configuration's rules aside.
void addRules(CLI::App& app, RetentionPolicy& policy, CLI::Option* names, CLI::Option* all) {
  constexpr std::array kLetters = {'l', 'H', 'd', 'w', 'm', 'y'};
  constexpr std::array kUnits = {"", "hour", "day", "week", "month", "year"};
  for (size_t i = 0; i < kPeriods; ++i) {
    const char* name = periodName(static_cast<Period>(i));
    app.add_option_function<std::string>(
           fmt::format("-{},--keep-{}", kLetters.at(i), name),
           [&policy, i](const std::string& text) { policy.counts.at(i) = parseCount(text); },
           i == 0 ? "Keep the newest N; every N may be \"unlimited\""
                  : fmt::format("Keep the newest of each of the last N {}s that have one", kUnits.at(i)))
        ->type_name("N")
        ->excludes(names, all);
    app.add_option_function<std::string>(
           i == 0 ? "--keep-within" : fmt::format("--keep-within-{}", name),
           [&policy, i](const std::string& text) { policy.within.at(i) = parseAge(text); },
           i == 0 ? "Keep all that are within AGE of the newest, such as 1y6m or 36h"
                  : fmt::format("Keep the newest of each {} within AGE", kUnits.at(i)))
        ->type_name("AGE")
        ->excludes(names, all);
  }
}

void print(const Session& session, const ForgetReport& report, bool dry_run) {
  size_t forgotten = 0;
  if (!session.json && !session.quiet && !report.decisions.empty()) fmt::print("{:<6}  {}\n", "", snapshotHeading());
  for (const auto& [info, reasons] : report.decisions) {
    const char* action = reasons.empty() ? "forget" : "keep";
    forgotten += reasons.empty() ? 1 : 0;
    if (session.json) {
      Json line = snapshotJson(info);
      line["action"] = action;
      line["reasons"] = reasons;
      printJson(line);
    } else if (!session.quiet) {
      fmt::print("{:<6}  {}{}\n", action, snapshotRow(info),
                 reasons.empty() ? "" : fmt::format("  ({})", fmt::join(reasons, ", ")));
    }
  }
  const size_t kept = report.decisions.size() - forgotten;
  if (session.json) {
    printJson({{"type", "summary"},
               {"forgotten", forgotten},
               {"kept", kept},
               {"problems", report.problems.size()},
               {"overdue", report.overdue.size()},
               {"dry_run", dry_run}});
  } else {
    fmt::print("Snapshots {}: {}.\n", dry_run ? "that would be forgotten" : "forgotten", forgotten);
  }
  for (const SnapshotInfo& newest : report.accepted_falls)
    warn(fmt::format("the fall of {} to {} files is accepted", newest.source, newest.files));
  for (const std::string& problem : report.problems) warn(problem);
  for (const std::string& overdue : report.overdue) warn(overdue);
  for (const std::string& warning : report.warnings) warn(warning);
}

// The names that were typed for this configuration's backups of its source. Their location alone could be another
// machine's, or that of a backup by hand which has a retention of its own.
std::set<std::string> typedNames(Session& session) {
  Repository& repository = session.repository();
  const std::string location = resolvedLocation(session.configured_source);
  std::set<std::string> names;
  for (const std::string& name : session.sourceNames()) {
    const SnapshotInfo newest = repository.findSnapshot("latest", name);
    if (newest.location != location) continue;
    if (repository.load(newest).facts.configuration["config"] == std::vector{session.configurationPlace()})
      names.insert(name);
  }
  return names;
}

std::string chosenSource(Session& session, const Options& options) {
  const ForgetOptions& forget = options.forget;
  if (!forget.source.empty()) return session.sourceToRemoveFrom(forget.source);
  // A configuration's policy is for its own source.
  if (options.all_sources || forget.policy == RetentionPolicy{}) return "";
  std::string name = session.configuredSourceName();
  if (name.empty() || !session.configured_name.empty() || session.sourceNames().contains(name)) return name;
  if (const std::set<std::string> typed = typedNames(session); typed.size() == 1) return *typed.begin();
  fail(Fault::kNotFound,
       "there is no snapshot of {} under its default name. If its backups have a --name, set `name` under [backup]",
       session.configured_source);
}

std::vector<RetentionClass> classesOf(const Session& session, const std::string& source) {
  std::vector<RetentionClass> classes;
  const auto configured = std::ranges::find(session.configuration.sources, source, &ConfiguredSource::name);
  if (configured == session.configuration.sources.end()) return classes;
  for (const auto& [name, projects, rules] : configured->classes) {
    CLI::App app;
    CLI::App& forget = *app.add_subcommand("forget");
    addRules(forget, classes.emplace_back(name, projects).policy, forget.add_flag("--names"), forget.add_flag("--all"));
    for (const Setting& rule : rules) rule.apply(rule.findOption(app));
    if (classes.back().policy == RetentionPolicy{})
      fail(Fault::kUsage, "{}: the class {} keeps nothing", rules.front().where, name);
  }
  return classes;
}

// The rules under [forget] are the short ones.
void requireOwnRules(Session& session, const std::string& source) {
  const auto isRule = [](const auto& option) { return option.first.starts_with("keep-"); };
  if (source.find('.') == std::string::npos || std::ranges::any_of(session.typed_options, isRule)) return;
  const std::string origin = session.repository().head(source).value_or(SnapshotInfo()).extract_of;
  if (origin.empty()) return;
  fail(Fault::kUsage,
       "{0} holds the extracts of {1}. Type rules for them, or give --source {1}, which applies those of their class",
       source, origin);
}

Exit forgetAndTell(Session& session, const ForgetOptions& chosen) {
  const ForgetReport report = forget(session.repository(), chosen);
  print(session, report, chosen.dry_run);
  if (!report.problems.empty()) return Exit::kFailed;
  return report.overdue.empty() ? Exit::kComplete : Exit::kPartial;
}

RunReport extractAndTell(Session& session, const std::string& source, const RetentionClass& of,
                         const Options& options) {
  const std::vector<SnapshotInfo> due = dueForExtract(session.repository(), source, of);
  if (!options.forget.force) requireClassFits(session.repository(), source, of);
  RunnerOptions runner = options.pruning.runner;
  runner.scratch.clear();
  RunReport report = options.forget.dry_run ? RunReport() : runExtracts(session, source, of, runner);
  if (report.exit != Exit::kComplete) return report;
  for (const SnapshotInfo& info : due) {
    if (session.json) {
      printJson({{"type", "extract"},
                 {"of", info.id},
                 {"source", of.sourceFor(source)},
                 {"dry_run", options.forget.dry_run}});
    } else if (!session.quiet) {
      fmt::print("{} {} from snapshot {}.\n", options.forget.dry_run ? "Would extract" : "Extracted",
                 of.sourceFor(source), info.id);
    }
  }
  return report;
}

Exit forgetChosen(Session& session, const Options& options) {
  ForgetOptions chosen = options.forget;
  const std::string source = chosen.source = chosenSource(session, options);
  if (chosen.all && !session.hasSnapshotsOf(source)) fail(Fault::kNotFound, "there is no snapshot of {}", source);
  const bool by_policy = chosen.policy != RetentionPolicy{};
  if (by_policy) requireOwnRules(session, source);
  const std::vector<RetentionClass> classes = by_policy ? classesOf(session, source) : std::vector<RetentionClass>();
  if (!chosen.dry_run) beginDeleting(session.repository());
  for (const RetentionClass& each : classes) {
    const RunReport report = extractAndTell(session, source, each, options);
    if (report.exit != Exit::kComplete) return reportUnfinished(session, report);
  }
  Exit exit = forgetAndTell(session, chosen);
  for (const RetentionClass& each : classes) {
    chosen.source = each.sourceFor(source);
    chosen.policy = each.policy;
    if (session.hasSnapshotsOf(chosen.source)) exit = worseOf(exit, forgetAndTell(session, chosen));
  }
  return exit;
}

Exit run(Session& session, const Options& options) {
  const Exit forgot = session.slot == Session::Slot::kAfterAll ? Exit::kComplete : forgetChosen(session, options);
  const bool prunes = options.prune && !options.forget.dry_run && !session.stop_requested &&
                      session.slot != Session::Slot::kOneOfSeveral;
  const Exit pruned = prunes ? pruneAndTell(session, options.pruning) : Exit::kComplete;
  return forgot == Exit::kFailed || forgot == Exit::kIncomplete || pruned == Exit::kComplete ? forgot : pruned;
}

const Command kCommand("forget", "Take snapshots off the list, by name or by a policy", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  CLI::Option* names = app.add_option("snapshots", options->forget.names, "Ids, or prefixes of ids");
  CLI::Option* all =
      app.add_flag("--all", options->forget.all, "Remove the source that --source names, with every snapshot");
  addRules(app, options->forget.policy, names, all);
  CLI::Option* source =
      app.add_option("--source", options->forget.source, "Only those of the source with this name or location");
  app.add_flag("--all-sources", options->all_sources, "Apply the policy to every source, not just the configuration's")
      ->excludes(source, all);
  app.add_flag("-n,--dry-run", options->forget.dry_run, "Only show what would be forgotten");
  app.add_flag("--force", options->forget.force,
               "Accept a sharp fall in the number of files, or the loss of the newest complete snapshot");
  app.add_flag("--prune", options->prune, "Then prune");
  addPruneOptions(app, options->pruning);
  return [options](Session& session) { return run(session, *options); };
});

}  // namespace
}  // namespace sheaf
