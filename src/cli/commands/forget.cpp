#include "upkeep/forget/forget.h"

#include <fmt/format.h>

#include "base/fiber.h"
#include "cli/arguments/retention_rules.h"
#include "cli/arguments/source_name.h"
#include "cli/guarded.h"
#include "cli/output/snapshot_output.h"
#include "cli/upkeep_run.h"
#include "repository/reserve.h"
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

void print(const Session& session, const ExtractParameters& extracts, bool dry_run) {
  for (const std::string& id : extracts.snapshots) {
    if (session.json) {
      printJson({{"type", "extract"}, {"of", id}, {"source", extracts.into}, {"dry_run", dry_run}});
    } else if (!session.quiet) {
      fmt::print("{} {} from snapshot {}.\n", dry_run ? "Would extract" : "Extracted", extracts.into, id);
    }
  }
}

void print(const Session& session, const ForgetReport& report, bool dry_run) {
  for (const ExtractParameters& extracts : report.extracts) print(session, extracts, dry_run);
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

// The rules under [forget] are the short ones, and never reach extracts.
void chooseRules(Session& session, ForgetOptions& chosen) {
  if (!chosen.names.empty() || chosen.all) return;
  const bool may_be_extracts = chosen.source.find('.') != std::string::npos && session.hasSnapshotsOf(chosen.source);
  const std::string origin =
      may_be_extracts ? session.repository().findSnapshot("latest", chosen.source).extract_of : "";
  if (origin.empty()) {
    chosen.classes = classesOf(session, chosen.source);
    return;
  }
  chosen.policy = rulesOfExtracts(session, chosen.source);
  if (chosen.policy != RetentionPolicy{}) return;
  fail(Fault::kUsage,
       "{} holds the extracts of {}: give the configuration that has their class, or type all their rules",
       chosen.source, origin);
}

// What cannot be extracted stays, and holds up nothing else: the disk may be full.
class Extractor {
 public:
  struct Stopped : std::exception {};

  Extractor(Session& session, RunnerOptions options) : session_(session), options_(std::move(options)) {
    options_.scratch.clear();
    if (!options_.stop_at.empty()) stops_at_ = now() + timeUntil(options_.stop_at);
  }

  bool make(const ExtractParameters& parameters) {
    try {
      report_ = runExtracts(session_, parameters, options_);
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace && error.fault() != Fault::kDamaged) throw;
      report_ = {.failure = error.what(), .exit = Exit::kFailed};
    }
    if (report_.exit == Exit::kComplete) print(session_, parameters, /*dry_run=*/false);
    if (session_.stop_requested) throw Stopped();
    return report_.exit == Exit::kComplete;
  }

  Exit finish(const std::string& source) {
    const bool is_out_of_time = report_.exit != Exit::kComplete && stops_at_ && now() >= *stops_at_;
    if (!is_out_of_time) endExtracting(session_, source, options_);
    if (report_.exit == Exit::kComplete) return report_.exit;
    warn(fmt::format("the snapshots of {} that owe an extract stay, and the same command {}: {}", source,
                     is_out_of_time ? "resumes the work" : "tries again", report_.failure));
    return report_.exit;
  }

 private:
  Session& session_;
  RunnerOptions options_;
  std::optional<Instant> stops_at_;
  RunReport report_;
};

Exit forgetChosen(Session& session, const Options& options) {
  ForgetOptions chosen = options.forget;
  const std::string source = chosen.source = chosenSource(session, options);
  if (chosen.all && !session.hasSnapshotsOf(source)) fail(Fault::kNotFound, "there is no snapshot of {}", source);
  chooseRules(session, chosen);
  if (!chosen.dry_run && !session.sources_of_slots) beginDeleting(session.repository());
  if (session.slot == Session::Slot::kOneOfSeveral && !session.sources_of_slots) {
    std::set<std::string> names;
    for (const SnapshotInfo& head : session.repository().heads()) names.insert(head.source);
    session.sources_of_slots = std::move(names);
  } else if (session.sources_of_slots && !chosen.dry_run) {
    admit(session.repository(), source);
  }
  if (session.sources_of_slots) chosen.all_sources = &*session.sources_of_slots;
  Extractor extractor(session, options.pruning.runner);
  chosen.extract = std::bind_front(&Extractor::make, &extractor);
  ForgetReport report;
  try {
    report = forget(session.repository(), chosen);
  } catch (const Extractor::Stopped&) {
    return reportUnfinished(session,
                            {.failure = "it was stopped, and has forgotten nothing", .exit = Exit::kIncomplete});
  }
  print(session, report, chosen.dry_run);
  const Exit extracted = chosen.classes && !chosen.dry_run ? extractor.finish(source) : Exit::kComplete;
  if (!report.problems.empty()) return Exit::kFailed;
  return worseOf(extracted, report.overdue.empty() ? Exit::kComplete : Exit::kPartial);
}

Exit run(Session& session, const Options& options) {
  const Exit forgot = session.slot == Session::Slot::kAfterAll ? Exit::kComplete : forgetChosen(session, options);
  const bool prunes = options.prune && !options.forget.dry_run && !session.stop_requested &&
                      session.slot != Session::Slot::kOneOfSeveral;
  if (!prunes && !options.forget.dry_run) regainReserve(session.repository().store());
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
               "Accept all that it would otherwise refuse or ask about, such as a sharp fall in the number of files");
  app.add_flag("--prune", options->prune, "Then prune");
  addPruneOptions(app, options->pruning);
  return [options](Session& session) { return run(session, *options); };
});

}  // namespace
}  // namespace sheaf
