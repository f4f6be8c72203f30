// The morning check: which projects are safe, and as of when.

#include <algorithm>
#include <numeric>

#include "browse/lost.h"
#include "cli/arguments/criteria.h"
#include "cli/output/browsing.h"
#include "cli/output/project_output.h"
#include "monitor/standing.h"

namespace sheaf {
namespace {

// A longer name pushes its own line out, and not all.
constexpr size_t kWidestName = 40;

struct Options {
  SnapshotChoice snapshot;
  std::string max_age = fmt::format("{}h", kUsualMaxAgeHours);
  bool all = false;
};

bool isShown(const Options& options, const Project& project, Time due, const std::set<Bytes>& in_lost) {
  return options.all || stateOf(project.row, due) < ProjectState::kSaved || in_lost.contains(project.path);
}

void printTable(const Options& options, const std::vector<Project>& projects, Time due,
                const std::set<Bytes>& in_lost) {
  const size_t time_width = formatLocalTime(wallClock()).size();
  size_t width = 0;
  for (const Project& project : projects) {
    if (isShown(options, project, due, in_lost)) width = std::max(width, shownProject(project.path).size());
  }
  if (width == 0) return;
  width = std::clamp(width, std::string_view("Project").size(), kWidestName);
  LinePrinter out;
  const auto print = [&](const auto&... cells) {
    std::string line =
        fmt::format("{2:<{0}}  {3:<7}  {4:<{1}}  {5:<{1}}  {6:>11}  {7:>10}  {8}", width, time_width, cells...);
    line.erase(line.find_last_not_of(' ') + 1);
    out.print(line);
  };
  const auto time = [](const std::optional<Time>& known) { return known ? formatLocalTime(*known) : "never"; };
  print("Project", "State", "Saved as of", "Last proved", "Files", "Size", "Lacks");
  for (const Project& project : projects) {
    if (!isShown(options, project, due, in_lost)) continue;
    const ProjectRow& row = project.row;
    std::string lacks = lacksText(row);
    if (in_lost.contains(project.path) && !row.is_only_in_lost)
      lacks += lacks.empty() ? "files in ~lost" : ", files in ~lost";
    print(shownProject(project.path), projectStateText(stateOf(row, due)), time(row.saved), time(row.last_proved),
          row.files, formatBytes(row.bytes), lacks);
  }
  if (!in_lost.empty())
    out.print(
        fmt::format("Files in ~lost may only have been renamed. `restore {}` brings them back below TARGET/~lost.",
                    in_lost.contains("") ? "--with-lost" : "--project"));
  out.flush();
}

void printVanished(const Vanished& vanished) {
  const auto& [noticed, last_in, count] = vanished.night;
  LinePrinter out;
  for (const auto& [path, row] : vanished.named) {
    out.print(fmt::format("{} has VANISHED: the backup of {} no longer has it. Snapshot {} has its {} files, {}.",
                          shownProject(path), formatLocalTime(noticed), last_in, row.files, formatBytes(row.bytes)));
  }
  if (vanished.named.empty()) {
    out.print(fmt::format("{} VANISHED before the backup of {}. Snapshot {}, which had the names, is no longer kept.",
                          count, formatLocalTime(noticed), last_in));
  }
  out.flush();
}

void printVanishedJson(const std::string& source, const Vanished& vanished, LinePrinter& out) {
  for (const auto& [path, row] : vanished.named) {
    Json line{{"type", "vanished"}};
    setBytes(line, "path", path);
    line.update({{"noticed", formatTime(vanished.night.noticed, /*exact=*/true)},
                 {"last_in", vanished.night.last_in},
                 {"files", row.files},
                 {"bytes", row.bytes},
                 {"source", source}});
    out.print(line);
  }
}

// That of the safe project that was saved longest ago.
std::optional<Time> safeSince(const std::vector<Project>& projects, Time due) {
  const auto oldest = [&](std::optional<Time> since, const Project& project) {
    const ProjectState state = stateOf(project.row, due);
    if (state != ProjectState::kSaved && state != ProjectState::kProved) return since;
    return since ? std::min(since, project.row.saved) : project.row.saved;
  };
  return std::accumulate(projects.begin(), projects.end(), std::optional<Time>(), oldest);
}

// Whether that directory of `~lost` is of the snapshot before this one, as far as the kept snapshots tell.
bool isNewlyLost(ByteView part, const SnapshotInfo& info, const std::vector<Listed>& listing) {
  const ByteView night = splitPath(part).at(1);
  return std::ranges::none_of(
      listing, [&](const Listed& each) { return night.ends_with(each.id) != (each.sequence + 1 == info.sequence); });
}

// The nights of `~lost` that have files of no project.
std::vector<Bytes> lostOfTheRest(Session& session, const SnapshotInfo& info, const std::vector<Project>& projects) {
  if (info.verdict == Verdict::kComplete) return {};
  OpenSnapshot open(session.repository(), info, /*with_lost=*/true);
  std::set<Bytes> paths;
  std::set<ObjectId> tops;
  for (const auto& [path, row] : projects) {
    if (path.empty()) continue;
    paths.insert(path);
    tops.insert(row.id);
  }
  std::set<Bytes> parts;
  for (const auto& [top, part] : lostPathsOf(open.reader, tops)) parts.insert(part);
  return lostNightsOutside(open.reader, paths, parts);
}

// Those of which `~lost` has files that are new there, or that matter since the project is unfinished or empty.
std::set<Bytes> waitingInLost(Session& session, const SnapshotInfo& info, const std::vector<Project>& projects) {
  LostParts parts = lostPartsOf(session.repository(), info, projects);
  for (Bytes& night : lostOfTheRest(session, info, projects)) parts[""].insert(std::move(night));
  if (parts.empty()) return {};
  const std::vector<Listed> listing = session.repository().listing(info.source);
  const auto is_new = [&](const Bytes& part) { return isNewlyLost(part, info, listing); };
  std::set<Bytes> paths;
  for (const auto& [path, row] : projects) {
    if (parts.contains(path) && (row.pending > 0 || row.is_only_in_lost || std::ranges::any_of(parts.at(path), is_new)))
      paths.insert(path);
  }
  return paths;
}

// True if all are safe.
bool showSnapshot(Session& session, const Options& options, const SnapshotInfo& info, Time due) {
  std::vector<Project> projects = readProjectsWithDamage(session.repository(), info);
  sortWorstFirst(projects, due);
  const std::vector<Vanished> vanished = vanishedSince(session.repository(), info, projects, due);
  const ProjectCounts counts = countProjects(projects, vanished, due);
  const std::optional<Time> since = safeSince(projects, due);
  const std::set<Bytes> in_lost = waitingInLost(session, info, projects);
  if (session.json) {
    LinePrinter out;
    for (const Project& project : projects) {
      if (!isShown(options, project, due, in_lost)) continue;
      Json line = projectJson(project, due);
      line["source"] = info.source;
      line["waits_in_lost"] = in_lost.contains(project.path);
      out.print(line);
    }
    for (const Vanished& each : vanished) printVanishedJson(info.source, each, out);
    out.flush();
    printJson({{"type", "summary"},
               {"source", info.source},
               {"snapshot", info.id},
               {"projects", countsJson(counts)},
               {"saved_since", since ? Json(formatTime(*since, /*exact=*/true)) : Json()}});
  } else if (!session.quiet || counts.needAttention() > 0 || !in_lost.empty()) {
    printTable(options, projects, due, in_lost);
    std::ranges::for_each(vanished, printVanished);
    if (counts.unsafe() > 0 && !session.repository().damagedFiles(info.source).empty())
      writeOutput("Files that were found damaged in the repository count as unreadable: `sheaf check` names them.\n");
    writeOutput(fmt::format("{}, snapshot {}: {}.{}{}\n", info.source, info.id, countsText(counts),
                            since ? fmt::format(" The saved ones are as of {} or later.", formatLocalTime(*since)) : "",
                            options.all || counts.safe() == 0 ? "" : " --all lists them."));
  }
  return counts.unsafe() == 0;
}

void showUnsavedSource(const Session& session, const std::string& source) {
  if (session.json) return printJson({{"type", "summary"}, {"source", source}, {"snapshot", nullptr}});
  writeOutput(fmt::format("{}: it has NO snapshot.\n", source));
}

Exit showProjects(Session& session, const Options& options) {
  const Time due = parsePastTime(options.max_age);
  session.requireLedgerAnswers();
  SnapshotChoice choice = options.snapshot;
  if (!choice.name.empty() || !choice.source.empty()) {
    if (choice.name.empty()) choice.name = "latest";
    return showSnapshot(session, options, choice.find(session), due) ? Exit::kComplete : Exit::kPartial;
  }
  const ExpectedSources expected = session.expectedSources();
  const std::vector<SourceStanding> sources = sourceStandings(session.repository(), expected);
  if (sources.empty()) fail(Fault::kNotFound, "the repository has no snapshot, so no project is saved");
  bool all_safe = true;
  for (const SourceStanding& source : sources) {
    if (!source.newest) showUnsavedSource(session, source.name);
    if (!source.newest || isScheduled(expected, *source.newest)) {
      all_safe &= source.newest && showSnapshot(session, options, *source.newest, due);
    } else if (!session.quiet) {
      showSnapshot(session, options, *source.newest, std::min(due, source.newest->time()));
    }
  }
  return all_safe ? Exit::kComplete : Exit::kPartial;
}

const Command kCommand("projects", "Show which projects are safe, and as of when", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addSnapshotChoice(app, options->snapshot)->required(false)->description("By default the latest of each source");
  app.add_option("--max-age", options->max_age, "A project is late if it was last saved longer ago")
      ->type_name("AGE")
      ->each(parsePastTime)
      ->capture_default_str();
  app.add_flag("-a,--all", options->all, "Also list those that are safe");
  return [options](Session& session) { return showProjects(session, *options); };
});

}  // namespace
}  // namespace sheaf
