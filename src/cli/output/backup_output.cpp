#include "cli/output/backup_output.h"

#include "backup/night/unplaced_mounts.h"
#include "backup/result.h"
#include "backup/rolling/rolling.h"
#include "backup/walk/dry_run.h"
#include "cli/output/costs_output.h"
#include "cli/output/output.h"
#include "cli/output/pending_output.h"
#include "cli/output/progress.h"
#include "cli/output/project_output.h"

namespace sheaf {
namespace {

void printRule(const Session& session, const char* type, const DryRun::Rule& rule, Json line = {}) {
  if (!session.json) {
    fmt::print("{}: {} files, {} directories, {}\n",
               rule.name.empty() ? "would back up" : "left out by " + sheaf::quoted(rule.name), rule.files,
               rule.directories, formatBytes(rule.bytes));
    return;
  }
  Json whole{{"type", type}, {"files", rule.files}, {"directories", rule.directories}, {"bytes", rule.bytes}};
  if (!rule.name.empty()) setBytes(whole, "rule", rule.name);
  if (!line.empty()) whole.update(line);
  printJson(whole);
}

Json trustJson(const Trust& trust) {
  return {{"ids", std::array{"by-path", "stable", "openable"}.at(static_cast<size_t>(trust.ids))},
          {"versions", std::array{"times", "exact", "frozen"}.at(static_cast<size_t>(trust.versions))},
          {"changes", std::array{"none", "list", "this-run", "lasting"}.at(static_cast<size_t>(trust.changes))}};
}

// Each sentence ends with the word that the JSON and the manual have for it.
void printTrust(const Trust& trust) {
  constexpr std::array kIds{"files are recognised by their paths, so a renamed file is read again",
                            "files are recognised after a rename",
                            "files are recognised after a rename, and can be opened wherever they have moved"};
  constexpr std::array kVersions{"changed contents are detected by a file's size and times",
                                 "changed contents are detected by a version that every write changes",
                                 "the source is a read-only snapshot, in which nothing can change"};
  constexpr std::array kChanges{"no change log of the filesystem is used", "the changes come from a list",
                                "the filesystem reports changes only while a backup is running",
                                "the filesystem logs its changes between backups"};
  const Json words = trustJson(trust);
  fmt::print("{} (ids: {})\n{} (versions: {})\n{} (record of changes: {})\n", kIds.at(static_cast<size_t>(trust.ids)),
             words["ids"].get<std::string>(), kVersions.at(static_cast<size_t>(trust.versions)),
             words["versions"].get<std::string>(), kChanges.at(static_cast<size_t>(trust.changes)),
             words["changes"].get<std::string>());
}

void printLines(const std::vector<std::string>& lines) {
  for (const std::string& line : lines) fmt::print("{}\n", line);
}

// What explains the run's time, or holds of every snapshot of the source.
void printCircumstances(const RunReport& report, const BackupResult& result) {
  if (!result.rescan_reason.empty()) fmt::print("the run checks every entry, since {}\n", result.rescan_reason);
  fmt::print("{}", hasteText(report.run.counters));
  if (const uint64_t missed = counter(report.run.counters, kMissedChangesCounter); missed > 0)
    fmt::print("the rolling rescan found {} changes that had no record\n", missed);
  printLines(result.caveats);
}

void printNeedsOfAction(const SnapshotInfo& info, const RunReport& report, const BackupResult& result) {
  if (result.log_is_behind)
    fmt::print("the change log was too long to read in time, so its newest changes wait for the next backup\n");
  if (result.rescan_is_late && result.log_lacks_opens) {
    fmt::print("writes to open files may be missing (unproved), since the run could not check every file\n");
  } else if (result.rescan_is_late) {
    fmt::print(
        "changes that left no record may be missing (unproved), since the rolling rescan has not checked some files "
        "for "
        "twice its period\nfor a complete snapshot, give the run more time, or raise --rescan-every\n");
  } else if (counter(report.run.counters, kUnplacedMountsCounter) > 0) {
    fmt::print("a mount or subvolume may be missing (unproved), since it has moved or come after the view was made\n");
  } else if (info.unproved > 0) {
    fmt::print(
        "files that moved during the run may be missing (unproved), since {} directories kept changing: see "
        "`sheaf skipped {}`\nfor a complete snapshot, give the run a change log (as root, on a local filesystem or "
        "Lustre), read a snapshot of the filesystem (--make-view), exclude those directories, or run at a quieter "
        "time\n",
        info.unproved, info.id);
  }
  if (result.findings_left > 0) {
    fmt::print(
        "the rolling rescan found {} entries that changed without a record or cannot be read. They are left for the "
        "next backup\n",
        result.findings_left);
  }
  if (info.out_of_reach > 0) {
    fmt::print(
        "{} entries were out of reach, for instance on tape, locked or behind a mount, so their present contents may "
        "not be stored: see `sheaf skipped {}`\n"
        "for a complete snapshot, give --recall or --cross-mounts, unlock them, or exclude them\n",
        info.out_of_reach, info.id);
  }
  if (info.pending > 0) {
    fmt::print("{} files or directories {} are left for the next backup (pending): see `sheaf skipped {}`\n",
               info.pending, pendingSize(info.pending_bytes), info.id);
  }
  if (info.errors > 0) fmt::print("{} entries could not be read: see `sheaf skipped {}`\n", info.errors, info.id);
}

// The lines that call for action come last, where a reader of a log or a mail looks first.
void printForPeople(const SnapshotInfo& info, const RunReport& report, const BackupResult& result, bool quiet) {
  fmt::print("snapshot {} is {} ({}): {} files, {} directories, {}\n", info.id, verdictName(info.verdict),
             modeName(info.mode), info.files, info.directories, formatBytes(info.bytes));
  fmt::print("read {} files, {}, and stored {}, in {:.1f} s\n", counter(report.counters, "files_read"),
             formatBytes(counter(report.counters, "bytes_read")), formatBytes(counter(report.counters, "bytes_stored")),
             report.seconds);
  if (!quiet) printCircumstances(report, result);
  if (info.skipped > 0) {
    fmt::print("{} entries were skipped without an error, as busy files and mount points are: see `sheaf skipped {}`\n",
               info.skipped, info.id);
  }
  if (const uint64_t lost = counter(report.run.counters, kLostFilesCounter); lost > 0) {
    fmt::print(
        "{} files were not found, and are kept since they may only have moved: `sheaf ls -R --with-lost {} '~lost'`\n",
        lost, info.id);
  }
  if (const ProjectCounts& counts = result.projects; counts.safe() + counts.needAttention() > 0)
    fmt::print("{}{}\n", countsText(counts), counts.needAttention() > 0 ? ": see `sheaf projects`" : "");
  printNeedsOfAction(info, report, result);
}

}  // namespace

Exit printDryRun(const Session& session, Source& source, const BackupParameters& parameters) {
  const DryRun result = dryRun(source, parameters, [&](ByteView path, ByteView rule) {
    if (session.quiet) return;
    if (!session.json) return fmt::print("leave out {}  ({})\n", sheaf::quoted(path), sheaf::quoted(rule));
    Json line{{"type", "excluded"}};
    setBytes(line, "path", path);
    setBytes(line, "rule", rule);
    printJson(line);
  });
  for (size_t index = 0; index < result.rules.size(); ++index) {
    const DryRun::Rule& rule = result.rules[index];
    if (index < parameters.excludes.size() || rule.files + rule.directories > 0) printRule(session, "rule", rule);
  }
  Json more = trustJson(source.info().trust);
  more.update({{"dry_run", true},
               {"caveats", source.info().caveats},
               {"errors", result.errors},
               {"predicted_bytes_stored", result.predicted_bytes},
               {"bytes_read", result.sampled_bytes}});
  if (!session.json && !session.quiet) {
    printTrust(source.info().trust);
    printLines(source.info().caveats);
  }
  printRule(session, "summary", result.kept, more);
  if (!session.json) {
    fmt::print("would store about {}, estimated from a sample of {}\n", formatBytes(result.predicted_bytes),
               formatBytes(result.sampled_bytes));
  }
  if (result.errors == 0) return Exit::kComplete;
  warn(fmt::format("{} entries could not be read", result.errors));
  return Exit::kPartial;
}

Exit printBackupSummary(const Session& session, const RunReport& report, const std::string& source,
                        const BackupResult& result, Trust trust) {
  if (!result.logged && trust.changes != Trust::Changes::kList) trust.changes = Trust::Changes::kNone;
  const bool finished = report.exit == Exit::kComplete;
  SnapshotInfo info = finished ? result.snapshot : SnapshotInfo{.mode = result.mode};
  if (!finished) {
    info.files = counter(report.run.counters, "files");
    info.directories = counter(report.run.counters, "directories");
    if (!session.json && !session.quiet && !report.run.id.empty()) printCircumstances(report, result);
    warn(report.run.live() ? fmt::format("incomplete: {}. The same command resumes the run", report.failure)
                           : report.failure);
  }
  const std::optional<Time> oldest_review = finished ? result.oldest_review : std::nullopt;
  if (session.json) {
    Json line{{"type", "summary"},
              {"verdict", finished ? verdictName(info.verdict) : "incomplete"},
              {"snapshot", finished ? Json(info.id) : Json()},
              {"source", source},
              {"mode", modeName(info.mode)},
              {"proof", finished ? Json(proofName(info.proof)) : Json()},
              {"files", info.files},
              {"directories", info.directories},
              {"bytes", info.bytes},
              {"skipped", info.skipped},
              {"errors", info.errors},
              {"unproved", info.unproved},
              {"out_of_reach", info.out_of_reach},
              {"pending", info.pending},
              {"pending_bytes", info.pending_bytes}};
    for (const char* name : {"files_read", "bytes_read", "bytes_stored", "source_operations"}) {
      line[name] = counter(report.counters, name);
    }
    // A machine that has not seen the run's end has only an earlier part of its counters.
    const auto total = [&](const auto& name) {
      return finished && report.costs.empty() ? Json() : Json(counter(report.run.counters, name));
    };
    line["lost"] = total(kLostFilesCounter);
    line["haste"] = counter(report.run.counters, kHasteCounter);
    line["leads"] = counter(report.run.counters, kLeadsCounter);
    if (!result.rescan_reason.empty()) line["rescan_reason"] = result.rescan_reason;
    if (result.log_is_behind) line["log_behind"] = true;
    if (finished) line["projects"] = countsJson(result.projects);
    if (finished && result.findings_left > 0) line["missed_changes_left"] = result.findings_left;
    line["missed_changes"] = total(kMissedChangesCounter);
    line["oldest_look"] = oldest_review ? Json(formatTime(*oldest_review, /*exact=*/true)) : Json();
    line.update(trustJson(trust));
    line["caveats"] = result.caveats;
    line["seconds"] = report.seconds;
    line["stages"] = stagesJson(report.costs);
    printJson(line);
  } else if (finished && (!session.quiet || info.verdict != Verdict::kComplete || result.findings_left > 0)) {
    printForPeople(info, report, result, session.quiet);
  }
  if (!finished) return report.exit;
  if (info.verdict == Verdict::kIncomplete || result.findings_left > 0) return Exit::kIncomplete;
  if (info.verdict == Verdict::kComplete) return Exit::kComplete;
  return session.detailed_exit && info.isErrorFree() ? Exit::kPartialWithoutErrors : Exit::kPartial;
}

}  // namespace sheaf
