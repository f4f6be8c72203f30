#include "upkeep/check/check.h"

#include <fmt/format.h>

#include "cli/output/browsing.h"
#include "cli/output/costs_output.h"
#include "cli/output/verdicts.h"
#include "cli/upkeep_run.h"
#include "runner/check_run.h"
#include "upkeep/check/records.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostInstalments = 10000;

struct Options {
  CheckRequest request;
  std::string from;
  std::string from_password_file;
  RunnerOptions runner;
};

struct Totals {
  uint64_t problems = 0;
  uint64_t files = 0;
  uint64_t repaired = 0;
  // Of the first two, those that only could not be read.
  uint64_t unserved_problems = 0;
  uint64_t unserved_files = 0;
  bool is_partial = false;

  // Only a recall tells a bundle on tape from one that has become a hole.
  void noteOffline(const Run& run, bool skip_offline) {
    is_partial = !skip_offline && counter(run.counters, kPacksOffline) > 0;
  }

  Exit exit() const {
    if (problems > 0) return Exit::kFailed;
    return is_partial ? Exit::kPartial : Exit::kComplete;
  }

  const char* verdict() const {
    if (problems == 0) return is_partial ? "partial" : "sound";
    return problems == unserved_problems ? "unread" : "damaged";
  }
};

// JSON has them all.
std::string describeSnapshots(const std::vector<std::string>& ids) {
  if (ids.empty()) return "";
  if (ids.size() <= 3) return fmt::format(" (in {})", fmt::join(ids, ", "));
  return fmt::format(" (in {} snapshots, from {} to {})", ids.size(), ids.front(), ids.back());
}

Totals printFindings(Session& session, bool repair, const RunReport& report, CheckFindings& findings) {
  Totals totals;
  LinePrinter out;
  const auto print = [&](const Problem& problem, std::string_view aside) {
    totals.problems += problem.harmless ? 0 : 1;
    totals.unserved_problems += problem.unserved ? 1 : 0;
    totals.repaired += problem.mended ? 1 : 0;
    const char* type = problem.harmless ? "warning" : "problem";
    if (problem.mended) type = "repaired";
    if (!session.json) return out.print(fmt::format("{}: {}{}", type, problem.message, aside));
    out.print(Json{{"type", type}, {"message", problem.message}, {"snapshots", problem.snapshots}});
  };
  const uint64_t without_twin = counter(report.run.counters, kWithoutTwin) +
                                checkRecords(
                                    session.repository(), findings, [&](const Problem& problem) { print(problem, ""); },
                                    repair ? check::Repair::kYes : check::Repair::kNo);
  if (without_twin > 0) {
    warn(
        fmt::format("{} objects have no twin (second copy), so the loss of one could cost a snapshot; `sheaf check "
                    "--repair` writes them",
                    without_twin));
  }
  findings.forEachProblem([&](const Problem& problem) {
    print(problem, problem.harmless && !problem.mended ? ", but no snapshot uses that part"
                                                       : describeSnapshots(problem.snapshots));
  });
  findings.visitDoubt([&](const Problem& problem) { print(problem, ""); });
  out.flush();
  findings.forEachFile([&](const DamagedFile& file) {
    ++totals.files;
    totals.unserved_files += file.unserved ? 1 : 0;
    if (!session.json)
      return out.print(fmt::format("{}: {}{}", file.unserved ? "could not be read" : "damaged", shownPath(file.path),
                                   describeSnapshots(file.snapshots)));
    Json line = {{"type", file.unserved ? "unread_file" : "damaged_file"},
                 {"source", file.source},
                 {"snapshots", file.snapshots},
                 {"in_newest", file.in_newest}};
    setBytes(line, "path", file.path);
    out.print(line);
  });
  out.flush();
  return totals;
}

void printSummary(const Session& session, const RunReport& report, size_t snapshots, Totals totals) {
  const auto counted = [&](std::string_view name) { return counter(report.run.counters, name); };
  const std::string started = formatTime(decode<CheckParameters>(report.run.parameters).started);
  const uint64_t damaged = totals.files - totals.unserved_files;
  if (session.json) {
    Json line = {{"type", "summary"},           {"verdict", totals.verdict()}, {"time", started},
                 {"problems", totals.problems}, {"damaged_files", damaged},    {"unread_files", totals.unserved_files},
                 {"snapshots", snapshots},      {"repaired", totals.repaired}};
    for (const std::string_view name :
         {kSegmentsChecked, kPacksChecked, kPacksRead, kPacksOffline, std::string_view("bytes_read")}) {
      line[std::string(name)] = counted(name);
    }
    line["seconds"] = report.seconds;
    line["stages"] = stagesJson(report.costs);
    return printJson(line);
  }
  fmt::print("Checked {} snapshots, {} catalog objects and {} packs of file contents, and read {} of those packs.\n",
             snapshots, counted(kSegmentsChecked), counted(kPacksChecked), counted(kPacksRead));
  if (counted(kPacksOffline) > 0)
    fmt::print("{} packs were not read, since they are offline. Only a recall shows that a tape has them.{}\n",
               counted(kPacksOffline), totals.is_partial ? " --skip-offline checks only the rest." : "");
  if (counted(kPacksRead) + counted(kPacksOffline) < counted(kPacksChecked))
    fmt::print("The other packs were not read. Only --read-data tells whether they are sound, or archived.\n");
  fmt::print("The check began at {}.\n", started);
  if (totals.problems == 0) return fmt::print("No problems were found.\n");
  if (totals.unserved_files > 0)
    fmt::print("Files that could not be read: {}. Check again once the store has all its disks.\n",
               totals.unserved_files);
  fmt::print("Problems: {}. Damaged files: {}.{}\n", totals.problems, damaged,
             totals.files > 0 ? " The next backup stores again what the newest snapshots have lost." : "");
}

std::string copyToMendFrom(Session& session, const Options& options) {
  const RepositoryAccess other = session.unlock(options.from, otherPassword(session, options.from_password_file));
  if (other.key.secret == session.access().key.secret) return other.location;
  fail(Fault::kFailed, "{} is neither a copy of this repository nor its origin", options.from);
}

Exit run(Session& session, Options options) {
  Repository& repository = session.repository();
  if (!options.from.empty()) options.request.copy = copyToMendFrom(session, options);
  ScratchRun scratch(session, options.runner, isSmallRepository(repository));
  const auto [report, repeats] = runCheck(repository, scratch, options.request);
  if (report.exit != Exit::kComplete) return reportUnfinished(session, report);
  CheckFindings findings(repository, scratch.cache(), report.run.result);
  Totals totals = printFindings(session, options.request.repair, report, findings);
  totals.noteOffline(report.run, options.request.skip_offline);
  if (totals.repaired > 0) noteProblemsLeft(repository, totals.problems);
  printSummary(session, report, findings.snapshots(), totals);
  return repeats ? Exit::kFailed : totals.exit();
}

const Command kCommand("check", "Audit the repository, and name what is damaged", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  CLI::Option* all = app.add_flag("--read-data", options->request.read_data, "Also read and authenticate all contents");
  app.add_option("--instalments", options->request.instalments,
                 "Read only the next Nth of the contents; N checks in a row read all")
      ->check(CLI::Range(uint64_t{1}, kMostInstalments))
      ->excludes(all);
  app.add_flag("--skip-offline", options->request.skip_offline, "Exit with 0 though contents on tape were not read");
  CLI::Option* repair = app.add_flag("--repair", options->request.repair,
                                     "Write again whatever is lost or damaged and has a sound second copy");
  CLI::Option* from = app.add_option("--from", options->from, "Also mend contents, from this copy or origin")
                          ->type_name("REPO")
                          ->needs(repair);
  app.add_option("--from-password-file", options->from_password_file, "Its password, if that is another")
      ->type_name("FILE")
      ->needs(from);
  addScratchOptions(app, options->runner);
  return [options](Session& session) { return run(session, *options); };
});

}  // namespace

Exit tellOfCheck(Session& session, SegmentCache& scratch, const RunReport& report) {
  CheckFindings findings(session.repository(), scratch, report.run.result);
  const auto parameters = decode<CheckParameters>(report.run.parameters);
  Totals totals = printFindings(session, parameters.repair, report, findings);
  totals.noteOffline(report.run, parameters.skip_offline);
  printSummary(session, report, findings.snapshots(), totals);
  return totals.exit();
}

}  // namespace sheaf
