#include "upkeep/stats/stats.h"

#include <algorithm>

#include "cli/output/browsing.h"
#include "cli/output/project_output.h"
#include "cli/output/space_output.h"
#include "cli/output/verdicts.h"
#include "cli/upkeep_run.h"

namespace sheaf {
namespace {

struct Options {
  std::string by;
  RunnerOptions runner;
};

void printGrowthOfSources(const Session& session, const SourceNights& sources) {
  if (sources.size() > 1 && !session.json) fmt::print("\n{:>11}  {}\n", "Added a day", "Source");
  for (const auto& [source, nights] : sources) {
    const std::optional<uint64_t> growth = growthOf(nights);
    if (session.json) {
      printJson({{"type", "source"}, {"source", source}, {"added_bytes_per_day", growth ? Json(*growth) : Json()}});
    } else if (sources.size() > 1) {
      fmt::print("{:>11}  {}\n", growth ? formatBytes(*growth) : "unknown", source);
    }
  }
}

Exit showSpace(Session& session) {
  session.requireLedgerAnswers();
  Repository& repository = session.repository();
  const SourceNights nights =
      nightsOf(repository, repository.snapshots([](const Error& error) { warn(error.what()); }));
  const Space space = measureSpace(repository, nights);
  for (const auto& [name, value, remark] : session.json ? std::vector<SpaceLine>() : spaceLines(space))
    fmt::print("{:<11}  {:>10}{}{}\n", name, value, remark.empty() ? "" : "  ", remark);
  printGrowthOfSources(session, nights);
  if (session.json) printJson(spaceJson(space));
  if (repository.store().keepsVersions() == true)
    warn("the bucket keeps old versions, whose space is not counted here");
  return Exit::kComplete;
}

Exit countByProject(Session& session, const RunnerOptions& options) {
  const StatsParameters parameters = statsParameters(session.repository());
  ScratchRun scratch(session, options, isSmallRepository(session.repository()));
  const RunReport report = scratch.drive({kStatsKind, kStatsKind, encode(parameters)});
  return report.exit == Exit::kComplete ? tellOfStats(session, scratch.cache(), report)
                                        : reportUnfinished(session, report);
}

const Command kCommand("stats", "Show how full the store is, or who fills it", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("--by", options->by, "Count what is kept of each project. That reads every catalog")
      ->type_name("project")
      ->check(CLI::IsMember({"project"}).description(""));
  addScratchOptions(app, options->runner);
  return [options](Session& session) {
    return options->by.empty() ? showSpace(session) : countByProject(session, options->runner);
  };
});

}  // namespace

Exit tellOfStats(Session& session, SegmentCache& scratch, const RunReport& report) {
  const BytesByProject counted = bytesByProject(scratch, report.run.result);
  std::vector<std::pair<BytesByProject::key_type, ProjectBytes>> projects(counted.begin(), counted.end());
  std::ranges::sort(projects, {}, [](const auto& each) {
    return std::tuple(std::string_view(each.first.first), ~each.second.kept, ByteView(each.first.second));
  });
  size_t width = std::string_view("Source").size();
  for (const auto& [owner, bytes] : projects) width = std::max(width, owner.first.size());
  LinePrinter out;
  const auto print = [&](const auto&... cells) {
    out.print(fmt::format("{1:>10}  {2:>10}  {3:<{0}}  {4}", width, cells...));
  };
  if (!session.json) print("Kept", "Newest", "Source", "Project");
  uint64_t total = 0;
  for (const auto& [owner, bytes] : projects) {
    total += bytes.kept;
    if (!session.json) {
      print(formatBytes(bytes.kept), formatBytes(bytes.newest), owner.first, shownProject(owner.second));
      continue;
    }
    Json line{{"type", "project"}, {"source", owner.first}};
    setBytes(line, "path", owner.second);
    line.update({{"kept_bytes", bytes.kept}, {"newest_bytes", bytes.newest}});
    out.print(line);
  }
  const auto [snapshots, location, as_of] = decode<StatsParameters>(report.run.parameters);
  if (session.json) {
    out.print(Json{
        {"type", "summary"}, {"kept_bytes", total}, {"snapshots", snapshots.size()}, {"as_of", formatTime(as_of)}});
  } else {
    out.print(fmt::format("{} before compression, in the {} snapshots that were kept at {}.", formatBytes(total),
                          snapshots.size(), formatLocalTime(as_of)));
  }
  out.flush();
  return Exit::kComplete;
}

}  // namespace sheaf
