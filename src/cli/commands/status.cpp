#include <fmt/ranges.h>

#include "backup/result.h"
#include "backup/run/parameters.h"
#include "backup/view_record.h"
#include "base/retry.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "cli/output/pending_output.h"
#include "cli/output/progress.h"
#include "cli/output/project_output.h"
#include "cli/output/snapshot_output.h"
#include "engine/resume_points.h"
#include "engine/survey.h"
#include "monitor/standing.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "restore/open_restores.h"
#include "runner/backup_run.h"
#include "upkeep/copy/alarm.h"

namespace sheaf {
namespace {

constexpr size_t kMaxValuesShown = 5;

struct Status {
  Run run;
  RunSurvey survey;
  bool running = false;
  Outlook outlook;
  Limits limits;
  std::string subject;  // such as "backup of /home"
  std::map<std::string, std::vector<Bytes>> options;
  std::string rescan_reason;
  std::vector<Bytes> order;  // of a restore
  size_t under_way = 0;      // of those; their number for the rest
};

std::string subjectOfRestore(const std::string& snapshot, const std::string& target) {
  return fmt::format("restore of snapshot {} to {}", snapshot, sheaf::quoted(target));
}

void describe(Workspace& workspace, Status& status) {
  const Run run = withParameters(workspace, status.run);
  if (run.kind == kBackupKind) {
    const auto parameters = decode<BackupParameters>(run.parameters);
    status.subject = "backup of " + sheaf::quoted(parameters.location);
    status.options = parameters.configuration;
    for (const char* shown_otherwise : {"source", "max-ops", "max-rate"}) status.options.erase(shown_otherwise);
    const Stage stage = loadStage(workspace, run);
    if (!stage.state.empty()) status.rescan_reason = backupResultOf(stage.state).rescan_reason;
  } else if (run.kind == kRestoreKind) {
    const auto parameters = decode<RestoreParameters>(run.parameters);
    status.subject = subjectOfRestore(parameters.snapshot.id, parameters.target.location);
    status.order = parameters.wishes.order;
    if (!status.order.empty()) status.under_way = waveOf(parameters, loadStage(workspace, run));
  }
}

// Each path of a restore in order, and at last the rest, which has none.
void forEachSlot(const Status& status, const std::function<void(ByteView path, const char* state)>& visit) {
  for (size_t slot = 0; !status.order.empty() && slot <= status.order.size(); ++slot) {
    visit(slot < status.order.size() ? status.order[slot] : Bytes(),
          slot < status.under_way ? "done" : (slot == status.under_way ? "under way" : "waiting"));
  }
}

Status statusOf(Workspace& workspace, const Run& run) {
  Status status{.run = run, .running = isRunning(workspace, run), .subject = run.kind};
  status.survey = surveyRun(workspace, run);
  if (!run.legible()) return status;
  status.outlook = readOutlook(workspace, run);
  if (!status.running) status.outlook.seconds_left.reset();
  tolerate(Fault::kDamaged, [&] { status.limits = readLimits(workspace, run.name); });
  // The run may have moved on.
  tolerate(Fault::kNotFound, [&] { describe(workspace, status); });
  return status;
}

void printAsJson(const Status& status) {
  const auto& [run, survey] = std::tie(status.run, status.survey);
  Json line{{"type", "status"},
            {"verdict", "incomplete"},
            {"run", run.id},
            {"name", run.name},
            {"kind", run.kind},
            {"started", formatTime(run.started)},
            {"phase", survey.phase},
            {"lead", survey.lead},
            {"saved", counter(survey.counters, "files")},
            {"bytes_read", counter(survey.counters, "bytes_read")},
            {"shards_open", survey.open.size()},
            {"shards_done", survey.shards_done},
            {"running", status.running},
            {"release", run.release},
            {"options", status.options}};
  if (!status.rescan_reason.empty()) line["rescan_reason"] = status.rescan_reason;
  line.update(outlookJson(status.outlook));
  printJson(line);
  forEachSlot(status, [&](ByteView path, const char* state) {
    Json slot{{"type", "turn"}, {"run", status.run.id}, {"state", state}};
    setBytes(slot, "path", path);
    printJson(slot);
  });
  for (const ShardState& shard : survey.open) {
    printJson({{"type", "shard"},
               {"run", run.id},
               {"shard", shard.id},
               {"job", shard.record.fenced ? "" : shard.record.writer},
               {"tasks", shard.record.tasks},
               {"saved", counter(shard.record.counters, "files")}});
  }
}

std::string optionsText(const Status& status) {
  std::vector<std::string> words;
  for (const auto& [name, values] : status.options) {
    for (size_t i = 0; i < std::min(values.size(), kMaxValuesShown); ++i) {
      if (values[i] == "false") continue;
      words.push_back(values[i] == "true" ? "--" + name : fmt::format("--{} {}", name, sheaf::quoted(values[i])));
    }
    if (values.size() > kMaxValuesShown) words.push_back(fmt::format("(and {} more)", values.size() - kMaxValuesShown));
  }
  const uint64_t operations = status.limits.operations_per_second;
  const uint64_t bytes = status.limits.bytes_per_second;
  if (operations > 0) words.push_back(fmt::format("--max-ops {}", operations));
  if (bytes > 0) words.push_back(fmt::format("--max-rate {}", bytes));
  return fmt::format("{}", fmt::join(words, " "));
}

void printAsText(const Status& status) {
  const auto& [run, survey] = std::tie(status.run, status.survey);
  fmt::print("{}: the {} is {}. It began at {}.\n", run.name, status.subject,
             status.running ? "running, and still incomplete" : "stopped and incomplete", formatLocalTime(run.started));
  if (!run.legible()) {
    return fmt::print(
        "  Sheaf {} began it, and only that can finish it{}, unless the repository has been upgraded since. `sheaf "
        "abort {}` gives it up.\n",
        run.release, run.kind == kBackupKind ? ", or publish its work with `sheaf abort --keep`" : "", run.name);
  }
  const bool has_files = run.kind == kBackupKind || run.kind == kRestoreKind;
  fmt::print("  Phase: {}. {}{} read{}.\n", survey.phase,
             has_files ? fmt::format("{} files {}, ", counter(survey.counters, "files"), doneWord(run.kind)) : "",
             formatBytes(counter(survey.counters, "bytes_read")), outlookText(status.outlook));
  if (!status.rescan_reason.empty()) fmt::print("  It checks every entry, since {}.\n", status.rescan_reason);
  if (const std::string options = optionsText(status); !options.empty()) fmt::print("  Options: {}\n", options);
  forEachSlot(status, [](ByteView path, const char* state) {
    fmt::print("  {:<9}  {}\n", state, path.empty() ? "(the rest)" : sheaf::quoted(path));
  });
  if (!status.running) fmt::print("  The same command resumes it, and `sheaf abort {}` gives it up.\n", run.name);
}

Json standingJson(const SourceStanding& standing) {
  const auto& [name, newest, failure] = standing;
  Json line{{"type", "source"}, {"source", name}, {"snapshot", nullptr}, {"verdict", nullptr}, {"failure", nullptr}};
  if (newest) {
    line.update({{"snapshot", newest->id}, {"verdict", verdictName(newest->verdict)}});
    line.update({{"time", formatTime(newest->time())}, {"errors", newest->errors}, {"pending", newest->pending}});
  }
  if (failure) {
    setBytes(line, "failure", failure->message);
    line["failed"] = formatTime(failure->time);
  }
  return line;
}

std::string newestText(const SnapshotInfo& info) {
  std::vector<std::string> lacks;
  const auto add = [&](uint64_t count, const char* what) {
    if (count > 0) lacks.push_back(fmt::format("{} {}", count, what));
  };
  add(info.errors, "unreadable");
  add(info.pending, "pending");
  add(info.unproved, "unproved");
  add(info.out_of_reach, "out of reach");
  const int64_t age = std::clamp<int64_t>(wallClock().seconds - info.time().seconds, 0, INT32_MAX);
  return fmt::format("its newest snapshot, {}, is {}{}{}, as of {} ({})", info.id, verdictName(info.verdict),
                     lacks.empty() ? "" : " with ", fmt::join(lacks, " and "), formatLocalTime(info.time()),
                     isInTheFuture(info.time()) ? "in the FUTURE" : formatDuration(age * 1s) + " ago");
}

// Nothing if its source has been removed since, or its manifest is damaged.
std::optional<ProjectCounts> projectsOf(Repository& repository, const SourceStanding& standing) {
  std::optional<ProjectCounts> counts;
  const auto count = [&] {
    const std::vector<Project> projects = readProjectsWithDamage(repository, *standing.newest);
    const Time due = usualDueTime();
    counts = countProjects(projects, vanishedSince(repository, *standing.newest, projects, due), due);
  };
  if (standing.newest) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, count); });
  return counts;
}

void printStanding(const SourceStanding& standing, const std::optional<ProjectCounts>& projects, bool json) {
  if (json) {
    Json line = standingJson(standing);
    line["projects"] = projects ? countsJson(*projects) : Json();
    return printJson(line);
  }
  const auto& [name, newest, failure] = standing;
  fmt::print("{}: {}.", name, newest ? newestText(*newest) : "it has NO snapshot");
  if (projects && projects->safe() + projects->needAttention() > 0)
    fmt::print(" {}{}.", countsText(*projects), projects->needAttention() > 0 ? ": see `sheaf projects`" : "");
  if (failure)
    fmt::print(" A backup FAILED at {}: {}", formatLocalTime(failure->time), sheaf::quoted(failure->message));
  fmt::print("\n");
}

void printAlarms(Session& session, const std::string& source) {
  for (const Hold& alarm : standingAlarms(session.repository(), session.repository().listing(source))) {
    if (session.json) {
      printJson(alarmJson(alarm));
    } else {
      fmt::print("  Snapshot {} is HELD by an {}.\n", alarm.snapshot.id, alarm.reason);
    }
  }
}

// Those that have no run here: a quota has ended it, the restore is small, or its scratch lies elsewhere.
void printHeldRestores(Session& session, const std::string& source, const std::vector<Status>& runs) {
  for (const Listed& listed : parseListing(session.repository().store(), source)) {
    for (const Hold& hold : readHolds(session.repository(), listed)) {
      const bool stands = hold.of_a_run && (hold.lapses == Time{} || hold.lapses > wallClock());
      if (!stands || !hold.reason.starts_with(kHeldForRestore)) continue;
      const std::string target = hold.reason.substr(kHeldForRestore.size());
      const std::string subject = subjectOfRestore(hold.snapshot.id, target);
      if (std::ranges::count(runs, subject, &Status::subject) > 0) continue;
      if (session.json) {
        Json line{
            {"type", "unfinished_restore"}, {"source", source}, {"snapshot", hold.snapshot.id}, {"host", hold.host}};
        setBytes(line, "target", target);
        printJson(line);
      } else {
        fmt::print(
            "  The {} on {} is NOT finished. If it has stopped, the same command resumes it, and `sheaf hold "
            "--release {}` gives it up.\n",
            subject, hold.host, hold.snapshot.id);
      }
    }
  }
}

void printUnreleasedViews(Session& session, const std::string& source) {
  Repository& repository = session.repository();
  for (const std::string& path :
       unreleasedViews({repository.store(), repository.ledger(), repository.sealer()}, source)) {
    Json line{{"type", "unreleased_view"}, {"source", source}};
    setBytes(line, "path", path);
    session.json ? printJson(line) : fmt::print("  The view {} is NOT released.\n", sheaf::quoted(path));
  }
}

void printSources(Session& session, const RunChoice& choice, const std::vector<Status>& runs) {
  const bool is_vault = isSet(session.repository().store(), kVaultSetting);
  for (const SourceStanding& standing : sourceStandings(session.repository(), session.expectedSources())) {
    const std::string run_name = backupRunName(standing.name);
    const auto isItsRun = [&](const Status& status) { return status.run.name == run_name; };
    const bool is_at = standing.newest && choice.namesSourceAt(standing.newest->location);
    if (!is_at && !choice.names({.name = run_name}) && std::ranges::none_of(runs, isItsRun)) continue;
    printStanding(standing, projectsOf(session.repository(), standing), session.json);
    const auto hasStopped = [&](const Status& status) { return isItsRun(status) && !status.running; };
    if (standing.failure && !session.json && std::ranges::any_of(runs, hasStopped))
      fmt::print("  Mend that before you resume its run.\n");
    printUnreleasedViews(session, standing.name);
    printHeldRestores(session, standing.name, runs);
    if (is_vault) printAlarms(session, standing.name);
    if (!standing.newest || standing.newest->pending == 0) continue;
    // Its source may have been removed since.
    tolerate(Fault::kNotFound, [&] {
      printPending(*standing.newest, describePendingWork(session.repository(), *standing.newest), session.json);
    });
  }
}

// It only reads, so it does not bring them back. False if there are none.
bool warnOfForgottenRuns(Workspace& workspace, const RunChoice& choice) {
  bool has_any = false;
  for (const Run& run : workspace.is_scratch ? std::vector<Run>() : runsOpenInStore(workspace)) {
    if (!choice.names(run) || findRun(workspace, run.name).value_or(Run{}).id == run.id) continue;
    warn(
        fmt::format("the ledger has forgotten the open run {} ({}). Its next backup brings it back", run.name, run.id));
    has_any = true;
  }
  return has_any;
}

// A ledger on the same disk has then no word of what has failed.
void warnIfFull(Store& store) {
  if (const std::optional<uint64_t> free = store.freeBytes(); free && *free < kMiB)
    warn("the store is full, so no backup can go on. Add space, or see `sheaf forget --prune`");
}

Exit status(Session& session, const RunChoice& choice) {
  if (choice.runner.scratch.empty()) session.requireLedgerAnswers();
  const std::vector<std::unique_ptr<Runner>> places = choice.places(session);
  std::vector<std::pair<Workspace*, Run>> runs;
  for (const std::unique_ptr<Runner>& place : places) {
    for (const Run& run : choice.all(place->workspace())) runs.emplace_back(&place->workspace(), run);
  }
  std::vector<Status> found(runs.size());
  parallelFor(runs.size(), runs.size(), [&](size_t i) { found[i] = statusOf(*runs[i].first, runs[i].second); });
  std::erase_if(found, [](const Status& each) { return each.survey.phase == RunSurvey::kEnded; });
  std::ranges::for_each(found, session.json ? printAsJson : printAsText);
  if (found.empty() && session.json) printJson({{"type", "status"}, {"verdict", nullptr}, {"run", nullptr}});
  const bool has_forgotten = warnOfForgottenRuns(places.front()->workspace(), choice);
  if (found.empty() && !has_forgotten && !session.json)
    fmt::print("{}\n", choice.describeNone(places.front()->workspace()));
  // The runs of a scratch place need no ledger.
  if (!choice.runner.scratch.empty()) return Exit::kComplete;
  printSources(session, choice, found);
  warnIfFull(session.repository().store());
  return Exit::kComplete;
}

const Command kCommand("status", "Show what is running or stopped, and how far it has come",
                       [](CLI::App& app) -> Action {
                         auto choice = std::make_shared<RunChoice>();
                         addRunChoice(app, *choice);
                         return [choice](Session& session) { return status(session, *choice); };
                       });

}  // namespace
}  // namespace sheaf
