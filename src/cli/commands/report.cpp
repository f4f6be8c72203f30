// One self-contained HTML page about a snapshot and the run that made it.

#include <algorithm>
#include <system_error>

#include "base/retry.h"
#include "browse/skipped.h"
#include "browse/usage.h"
#include "cli/output/browsing.h"
#include "cli/output/output_file.h"
#include "cli/output/pending_output.h"
#include "cli/output/project_output.h"
#include "monitor/charts.h"
#include "monitor/standing.h"

namespace sheaf {
namespace {

constexpr size_t kDirectoryRows = 12;
constexpr size_t kProjectRows = 200;
constexpr size_t kSafeProjectRows = 10;
constexpr size_t kSkippedRows = 200;

constexpr const char* kHead = R"(<!DOCTYPE html>
<html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.4 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 970px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 24px; margin: 0 } h2 { font-size: 17px; margin: 1.4em 0 .4em }
p { color: #566173; margin: .3em 0; overflow-wrap: anywhere }
.complete { color: #13753a } .partial, .incomplete, .alarm { color: #b3261e }
dl { display: flex; flex-wrap: wrap; gap: .5em 2.2em } dt { color: #566173; font-size: 13px } dd { margin: 0; font-size: 19px }
svg { width: 100% } svg text { font-size: 11px; fill: #566173 } .grid { stroke: #c9d0da; stroke-width: .5 }
.area, .dealt { fill: #3f74b5; color: #3f74b5 } .stolen { fill: #4ba596; color: #4ba596 } .taken-over { fill: #d9730d; color: #d9730d }
table { border-collapse: collapse; width: 100% } th { color: #566173; font-weight: 400; font-size: 13px }
th, td { text-align: right; padding: .15em .5em; border-bottom: 1px solid #e4e8ee; white-space: nowrap }
th:first-child, td:first-child { text-align: left; white-space: pre-wrap; overflow-wrap: anywhere; width: 55% }
#stages th:first-child, #stages td:first-child { width: 30% } tfoot { font-weight: 600 }
#projects th:first-child, #projects td:first-child { width: auto; min-width: 9em } .wide { overflow-x: auto }
#projects :is(th, td):is(:nth-child(-n+4), :last-child) { text-align: left } #projects td { vertical-align: top }
#projects :is(.unsaved, .late) td:nth-child(2) { color: #b3261e; font-weight: 600 }
#projects .in_part td:nth-child(2) { color: #9a5b00; font-weight: 600 } #projects .proved td:nth-child(2) { color: #13753a }
</style>
)";

struct Options {
  SnapshotChoice snapshot;
  std::string output;
};

std::string grouped(uint64_t number) {
  std::string digits = std::to_string(number);
  for (size_t at = digits.size(); at > 3; at -= 3) digits.insert(at - 3, ",");
  return digits;
}

std::string row(const char* cell, std::initializer_list<std::string> texts, std::string_view kind = {}) {
  std::string html = kind.empty() ? "<tr>" : fmt::format("<tr class=\"{}\">", kind);
  for (const std::string& text : texts) html += fmt::format("<{0}>{1}</{0}>", cell, escapeMarkup(text));
  return html + "</tr>\n";
}

std::string proofText(const SnapshotInfo& info, const Trust& trust) {
  std::string_view means =
      std::array{"listing again", "the change log", "a frozen view"}.at(static_cast<size_t>(info.proof));
  if (info.proof == Proof::kLog && trust.changes == Trust::Changes::kThisRun)
    means = "the changes that the kernel reported meanwhile";
  if (info.unproved + info.pending > 0) return fmt::format("not proved by {}", means);
  return fmt::format("proved by {}{}", means, info.errors + info.out_of_reach > 0 ? ", but for what is skipped" : "");
}

std::string overview(const SnapshotInfo& info, const Trust& trust) {
  std::string html = fmt::format(
      "<title>Sheaf snapshot {0}</title>\n<h1>Snapshot {0}: <span class=\"{1}\">{1}</span></h1>\n"
      "<p>{2}, {3} run, started {4}, {5}</p>\n<dl>",
      escapeMarkup(info.id), verdictName(info.verdict), escapeMarkup(sheaf::quoted(info.location)), modeName(info.mode),
      formatLocalTime(info.started), proofText(info, trust));
  const int64_t seconds = std::max<int64_t>(info.finished.seconds - info.started.seconds, 0);
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, std::string>>{
           {"Files", grouped(info.files)},
           {"Directories", grouped(info.directories)},
           {"Size", formatBytes(info.bytes)},
           {"Time", fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)},
           {"Skipped", grouped(info.skipped)},
           {"Errors", grouped(info.errors)},
           {"Unproved", grouped(info.unproved)},
           {"Out of reach", grouped(info.out_of_reach)}}) {
    html += fmt::format("<div><dt>{}</dt><dd>{}</dd></div>", name, value);
  }
  return html + "</dl>\n";
}

std::string charts(const History& history) {
  if (history.empty()) return "<h2>Throughput</h2><p>The run left no history.</p>\n";
  const auto count = [&](WorkPeriod::Origin origin) {
    return grouped(std::ranges::count(history, origin, &WorkPeriod::origin));
  };
  return fmt::format(
      "<h2>Files read</h2>{}\n<h2>Bytes read</h2>{}\n<h2>Jobs and their shards</h2><p><span "
      "class=\"dealt\">&#9632;</span> {} dealt "
      "&ensp;<span class=\"stolen\">&#9632;</span> {} stolen &ensp;<span class=\"taken-over\">&#9632;</span> {} taken "
      "over</p>{}\n",
      throughputChart(history, &WorkPeriod::Sample::files, grouped),
      throughputChart(history, &WorkPeriod::Sample::bytes, formatBytes), count(WorkPeriod::kDealt),
      count(WorkPeriod::kStolen), count(WorkPeriod::kTakenOver), timelineChart(history));
}

std::string stageRow(const StageCost& cost) {
  const Traffic& traffic = cost.traffic;
  return row("td", {cost.name, fmt::format("{:.2f}", cost.seconds()), grouped(traffic.reads),
                    formatBytes(traffic.bytes_read), grouped(traffic.writes), formatBytes(traffic.bytes_written),
                    grouped(traffic.listings), grouped(traffic.removals)});
}

std::string stages(const Costs& costs) {
  if (costs.empty()) return "";
  std::string html =
      "<h2>Stages</h2><p>How long each took, and what it asked of the store.</p><table id=\"stages\">" +
      row("th", {"Stage", "Seconds", "Reads", "Bytes read", "Writes", "Bytes written", "Listings", "Removals"});
  StageCost total{"Total"};
  for (const StageCost& cost : costs) {
    html += stageRow(cost);
    total.microseconds += cost.microseconds;
    total.traffic += cost.traffic;
  }
  return html + "<tfoot>" + stageRow(total) + "</tfoot></table>\n";
}

std::string largestDirectories(const Origin& origin, SnapshotReader& snapshot) {
  UsageTotals totals;
  if (!tolerate(Fault::kUsage, [&] { totals = sumUsage(origin, snapshot, {}); })) {
    return "<h2>Largest directories</h2><p>The root holds too many to rank.</p>\n";
  }
  std::vector<std::pair<Bytes, Usage>> directories;
  for (const auto& [key, usage] : totals) directories.emplace_back(key.first, usage);
  // The largest by size, and then those of the largest by count that are not among them.
  auto shown = directories.begin();
  for (const auto measure : {&Usage::bytes, &Usage::files}) {
    const auto end = shown + std::min<ptrdiff_t>(kDirectoryRows / 2, directories.end() - shown);
    std::ranges::partial_sort(shown, end, directories.end(), std::greater(),
                              [measure](const auto& directory) { return directory.second.*measure; });
    shown = end;
  }
  directories.erase(shown, directories.end());
  std::string html =
      "<h2>Largest directories</h2><table id=\"directories\">" + row("th", {"Path", "Size", "Files", "Directories"});
  for (const auto& [path, usage] : directories) {
    html += row("td", {shownPath(path), formatBytes(usage.bytes), grouped(usage.files), grouped(usage.directories)});
  }
  return html + "</table>\n";
}

// Whoever asks for the latest snapshot asks how its source stands now.
std::string standing(Session& session, const SnapshotInfo& info) {
  std::string html = fmt::format("<p>This page was made at {}.</p>\n", formatLocalTime(wallClock()));
  const auto alarm = [&](const std::string& text) { html += "<h2 class=\"alarm\">" + escapeMarkup(text) + "</h2>\n"; };
  if (isInTheFuture(info.nightTime())) alarm("LATE: the newest snapshot is dated in the future, so its age is unknown");
  if (info.nightTime() < usualDueTime())
    alarm(fmt::format("LATE: the newest snapshot is over {} hours old", kUsualMaxAgeHours));
  try {
    session.requireLedgerAnswers();
    for (const SourceStanding& source : sourceStandings(session.repository(), {})) {
      if (source.name != info.source || !source.failure) continue;
      alarm(fmt::format("A backup FAILED at {}: {}", formatLocalTime(source.failure->time),
                        sheaf::quoted(source.failure->message)));
    }
  } catch (const Error& error) {
    alarm("It is unknown whether a backup has failed since: " + sheaf::quoted(error.what()));
  }
  return html;
}

std::string projects(Repository& repository, SnapshotReader& snapshot, Time due) {
  std::vector<Project> all = readProjectsWithDamage(repository, snapshot.snapshot().info);
  const ProjectCounts counts = countProjects(all, vanishedSince(repository, snapshot.snapshot().info, all, due), due);
  if (all.size() == 1 && counts.vanished == 0) return "";
  sortWorstFirst(all, due);
  const size_t shown = std::min({all.size(), kProjectRows, counts.unsafe() + kSafeProjectRows});
  std::string html = "<h2>Projects</h2><p>" + countsText(counts) + ".</p><div class=\"wide\"><table id=\"projects\">" +
                     row("th", {"Project", "State", "Saved as of", "Last proved", "Files", "Size", "Lacks"});
  const auto time = [](const std::optional<Time>& known) { return known ? formatLocalTime(*known) : "never"; };
  for (const auto& [path, each] : std::span(all).first(shown)) {
    const ProjectState state = stateOf(each, due);
    html += row("td",
                {shownProject(path), projectStateText(state), time(each.saved), time(each.last_proved),
                 grouped(each.files), formatBytes(each.bytes), lacksText(each)},
                projectStateName(state));
  }
  html += "</table></div>\n";
  if (shown < all.size()) html += "<p>These are the worst. <code>sheaf projects --all</code> lists them all.</p>\n";
  return html;
}

std::string pending(Repository& repository, const SnapshotInfo& info) {
  if (info.pending == 0) return "";
  const PendingWork work = describePendingWork(repository, info);
  std::string html = "<h2>Pending</h2><p>" + escapeMarkup(pendingSentence(info, work)) + "</p>";
  for (const auto& [heading, shares] : {std::pair("Directory", work.top_directories), {"User", work.owners}}) {
    html += "<table class=\"pending\">" + row("th", {heading, "Entries", "Not yet listed", "Size", "Since"});
    for (const auto& [name, entries, unlisted, bytes, since] : shares) {
      html += row(
          "td", {sheaf::quoted(name), grouped(entries), grouped(unlisted), formatBytes(bytes), formatLocalTime(since)});
    }
    html += "</table>\n";
  }
  return html;
}

std::string skipped(SnapshotReader& snapshot) {
  std::string rows;
  size_t count = 0;
  forEachSkipped(snapshot, [&](const SkippedName& name) {
    if (++count > kSkippedRows) return false;
    const std::string error = name.note.error == 0 ? "" : ": " + std::generic_category().message(name.note.error);
    rows += row("td", {shownPath(name.path), std::string(name.meaning) + error, std::string(name.kept)});
    return true;
  });
  if (count == 0) return "<h2>Skipped</h2><p>Nothing.</p>\n";
  return "<h2>Skipped</h2><table id=\"skipped\">" + row("th", {"Path", "Why", "Version kept"}) + rows + "</table>\n" +
         (count > kSkippedRows ? "<p>There are more: <code>sheaf skipped</code> lists them all.</p>\n" : "");
}

Exit writeReport(Session& session, const Options& options) {
  Repository& repository = session.repository();
  const SnapshotInfo info = options.snapshot.find(session);
  OpenSnapshot open(repository, info);
  RunHistory history;
  if (!tolerate(Fault::kDamaged, [&] { history = loadHistory(repository.store(), repository.sealer(), info.id); })) {
    warn("the run's timeline is damaged, so the report has no charts");
  }
  // The page of any other stays true, since a project is then late by the snapshot's own night.
  const bool is_latest = options.snapshot.name == "latest";
  const Time due = is_latest ? usualDueTime() : Time{info.nightTime().seconds - int64_t{kUsualMaxAgeHours} * 3600};
  const std::string page = kHead + (is_latest ? standing(session, info) : "") +
                           overview(info, open.reader.snapshot().facts.trust) +
                           projects(session.repository(), open.reader, due) + pending(repository, info) +
                           charts(history.periods) + stages(history.costs) +
                           largestDirectories(open.origin(session), open.reader) + skipped(open.reader) + "</html>\n";
  const std::string path = options.output.empty() ? fmt::format("sheaf-{}.html", info.id) : options.output;
  if (path == "-") {
    writeOutput(page);
    return Exit::kComplete;
  }
  replaceFile(path, page, OutputFile::kPrivate);
  Json line{{"type", "report"}, {"snapshot", info.id}};
  setBytes(line, "path", path);
  session.json ? printJson(line) : fmt::print("wrote {}\n", sheaf::quoted(path));
  return Exit::kComplete;
}

const Command kCommand("report", "Write an HTML page about a snapshot", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("-o,--output", options->output, "The file, or - for standard output (default: sheaf-ID.html)")
      ->type_name("FILE");
  return [options](Session& session) { return writeReport(session, *options); };
});

}  // namespace
}  // namespace sheaf
