#include "upkeep/check/check.h"

#include <fmt/format.h>

#include "cli/output/browsing.h"
#include "cli/output/verdicts.h"
#include "cli/upkeep_run.h"
#include "repository/places.h"
#include "upkeep/check/notes.h"
#include "upkeep/check/records.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostInstalments = 10000;

struct Options {
  bool read_data = false;
  bool repair = false;
  std::string from;
  std::string from_password_file;
  uint64_t instalments = 0;
  RunnerOptions runner;
};

struct Totals {
  uint64_t problems = 0;
  uint64_t files = 0;
  uint64_t repaired = 0;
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
    totals.repaired += problem.mended ? 1 : 0;
    const char* type = problem.harmless ? "warning" : "problem";
    if (problem.mended) type = "repaired";
    if (!session.json) return out.print(fmt::format("{}: {}{}", type, problem.message, aside));
    out.print(Json{{"type", type}, {"message", problem.message}, {"snapshots", problem.snapshots}});
  };
  const uint64_t without_twin = counter(report.run.counters, kWithoutTwin) +
                                checkRecords(
                                    session.repository(), [&](const Problem& problem) { print(problem, ""); },
                                    repair ? check::Repair::kYes : check::Repair::kNo);
  if (without_twin > 0) {
    warn(fmt::format(
        "{} objects have no twin, so the loss of one could cost a snapshot; `sheaf check --repair` writes them",
        without_twin));
  }
  findings.forEachProblem([&](const Problem& problem) {
    print(problem,
          problem.harmless && !problem.mended ? ", but no snapshot uses it" : describeSnapshots(problem.snapshots));
  });
  out.flush();
  findings.forEachFile([&](const DamagedFile& file) {
    ++totals.files;
    if (!session.json)
      return out.print(fmt::format("damaged: {}{}", shownPath(file.path), describeSnapshots(file.snapshots)));
    Json line = {{"type", "damaged_file"},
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
  if (session.json) {
    Json line = {{"type", "summary"},           {"verdict", totals.problems == 0 ? "sound" : "damaged"},
                 {"problems", totals.problems}, {"damaged_files", totals.files},
                 {"snapshots", snapshots},      {"repaired", totals.repaired}};
    for (const std::string_view name : {kSegmentsChecked, kPacksChecked, kPacksRead, std::string_view("bytes_read")}) {
      line[std::string(name)] = counted(name);
    }
    line["seconds"] = report.seconds;
    return printJson(line);
  }
  fmt::print("Checked {} snapshots, {} segments and {} packs, and read {} of those packs whole.\n", snapshots,
             counted(kSegmentsChecked), counted(kPacksChecked), counted(kPacksRead));
  if (totals.problems == 0) return fmt::print("No problems were found.\n");
  fmt::print("Problems: {}. Damaged files: {}.{}\n", totals.problems, totals.files,
             totals.files > 0 ? " The next backup stores again what the newest snapshots have lost." : "");
}

std::string copyToMendFrom(Session& session, const Options& options) {
  const RepositoryAccess other = session.unlock(options.from, otherPassword(session, options.from_password_file));
  if (other.key.secret == session.access().key.secret) return other.location;
  fail(Fault::kFailed, "{} is neither a copy of this repository nor its origin", options.from);
}

Exit runCheck(Session& session, const Options& options) {
  Repository& repository = session.repository();
  CheckParameters parameters{0, options.read_data ? kRingSize : 0, describePlace(repository)};
  if (options.instalments > 0) {
    parameters.read_from = loadCheckPlace(repository);
    parameters.read_size = (kRingSize + options.instalments - 1) / options.instalments;
  }
  parameters.repair = options.repair;
  if (!options.from.empty()) parameters.copy = copyToMendFrom(session, options);
  if (options.repair) beginRepair(repository);
  const CheckRecord last = loadCheckRecord(repository).value_or(CheckRecord{});
  parameters.suspects.insert(last.damaged_packs.begin(), last.damaged_packs.end());
  const std::vector<Listed> listing = repository.listing();
  ScratchRun scratch(session, options.runner, isSmallRepository(repository));
  // A quick check leaves a long one that is under way alone.
  const char* name = parameters.read_size > 0 ? "check-data" : "check";
  auto begun = decode<CheckParameters>(scratch.open({name, kCheckKind, encode(parameters)}));
  RunReport report = scratch.drive();
  if (report.exit != Exit::kComplete) return reportUnfinished(session, report);

  std::optional<CheckFindings> findings(std::in_place, repository, scratch.cache(), report.run.result);
  std::set<PackId> suspects = findings->damagedPacks();
  const std::set<PackId> unread = unreadSuspects(repository, begun.suspects);
  // A resumed check began before the newest snapshots, and another check may have found damage meanwhile. Then a quick
  // one follows, which reads only what those have added.
  if (std::set<std::string> missed = findings->missed(listing);
      (scratch.resumed() && !missed.empty()) || !std::ranges::includes(suspects, unread)) {
    suspects.insert(unread.begin(), unread.end());
    if (parameters.read_size == 0) missed.clear();
    const RunReport first = report;
    begun = {0, 0, parameters.location, suspects, missed, options.repair, parameters.copy};
    report = scratch.drive({name, kCheckKind, encode(begun)});
    if (report.exit != Exit::kComplete) return reportUnfinished(session, report);
    report.seconds += first.seconds;
    for (const std::string_view counted : {kPacksRead, std::string_view("bytes_read")}) {
      report.run.counters[std::string(counted)] += counter(first.run.counters, counted);
    }
    findings.emplace(repository, scratch.cache(), report.run.result);
  }

  const Totals totals = printFindings(session, options.repair, report, *findings);
  // The run's conclusion has counted what was mended only just now.
  if (std::optional<CheckRecord> record = totals.repaired > 0 ? loadCheckRecord(repository) : std::nullopt) {
    record->problems = totals.problems;
    tryWriting("the result", [&] { saveCheckRecord(repository, *record); });
  }
  printSummary(session, report, findings->snapshots(), totals);
  const bool goes_on = !parameters.isInstalment() || loadCheckPlace(repository) != parameters.read_from;
  return totals.problems == 0 && goes_on ? Exit::kComplete : Exit::kFailed;
}

const Command kCommand("check", "Audit the repository, and name what is damaged", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  CLI::Option* all = app.add_flag("--read-data", options->read_data, "Also read and authenticate all contents");
  app.add_option("--instalments", options->instalments,
                 "Read only the next Nth of the contents; N checks in a row read all")
      ->check(CLI::Range(uint64_t{1}, kMostInstalments))
      ->excludes(all);
  CLI::Option* repair =
      app.add_flag("--repair", options->repair, "Write again whatever is lost or damaged and has a sound twin");
  CLI::Option* from = app.add_option("--from", options->from, "Also mend contents, from this copy or origin")
                          ->type_name("REPO")
                          ->needs(repair);
  app.add_option("--from-password-file", options->from_password_file, "Its password, if that is another")
      ->type_name("FILE")
      ->needs(from);
  addScratchOptions(app, options->runner);
  return [options](Session& session) { return runCheck(session, *options); };
});

}  // namespace

Exit tellOfCheck(Session& session, SegmentCache& scratch, const RunReport& report) {
  CheckFindings findings(session.repository(), scratch, report.run.result);
  const Totals totals = printFindings(session, /*repair=*/false, report, findings);
  printSummary(session, report, findings.snapshots(), totals);
  return totals.problems == 0 ? Exit::kComplete : Exit::kFailed;
}

}  // namespace sheaf
