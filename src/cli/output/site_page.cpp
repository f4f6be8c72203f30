#include "cli/output/site_page.h"

#include "cli/output/html.h"
#include "cli/output/project_output.h"
#include "cli/output/space_output.h"
#include "monitor/charts.h"

namespace sheaf {
namespace {

std::string dateOf(Time time) {
  const std::string text = formatLocalTime(time);
  return text.substr(0, text.find('T'));
}

// Sheaf's own words, with commands between backquotes.
std::string withCode(const std::string& text) {
  std::string html;
  bool is_code = false;
  for (const char c : escapeMarkup(text)) {
    is_code ^= c == '`';
    html += c != '`' ? std::string(1, c) : (is_code ? "<code>" : "</code>");
  }
  return html;
}

std::string concerns(const MorningCheck& check) {
  std::string html;
  for (const auto& [kind, source, message, next_step] : check.concerns) {
    html += fmt::format("<li>{}{}.<p>{}.</p></li>\n", source.empty() ? "" : "<b>" + escapeMarkup(source) + ":</b> ",
                        escapeMarkup(message), withCode(next_step));
  }
  return html.empty() ? html : "<ul id=\"concerns\">" + html + "</ul>\n";
}

std::string space(const Space& space) {
  std::string html = "<h2>Space</h2><dl id=\"space\">";
  for (const auto& [name, value, remark] : spaceLines(space))
    html += fmt::format("<div><dt>{}</dt><dd>{}<small>{}</small></dd></div>", name, value, withCode(remark));
  return html + "</dl>\n";
}

std::string sources(const MorningCheck& check) {
  std::string html =
      fmt::format("<h2>Sources</h2><p>Last check: {}.</p><div class=\"wide\"><table id=\"sources\">{}",
                  check.check ? formatLocalTime(check.check->started) : "never",
                  row("th", {"Source", "Newest snapshot", "Verdict", "Projects", "Files", "Size", "Last drill"}));
  for (const auto& [standing, is_retired, projects, drill] : check.sources) {
    const std::optional<SnapshotInfo>& newest = standing.newest;
    html += newest
                ? row("td", {standing.name, formatLocalTime(newest->nightTime()), verdictName(newest->verdict),
                             is_retired ? "retired" : countsText(projects), grouped(newest->files),
                             formatBytes(newest->bytes), drill ? dateOf(drill->started) : (is_retired ? "" : "never")})
                : row("td", {standing.name, "none", "", "", "", "", ""});
  }
  return html + "</table></div>\n";
}

struct Plot {
  const char* title;
  uint64_t (*value)(const NightRecord&);
  std::string (*label)(uint64_t);
  bool omits_first = false;  // a source's first night would dwarf all others
};

constexpr Plot kPlots[] = {
    {"Size of the files", [](const NightRecord& night) { return night.bytes; }, formatBytes},
    {"Added to the store, after the first night", [](const NightRecord& night) { return night.bytes_added; },
     formatBytes, true},
    {"Files rewritten or gone", [](const NightRecord& night) { return night.changed + night.removed; }, grouped},
    {"Time taken, after the first night", [](const NightRecord& night) { return static_cast<uint64_t>(night.seconds); },
     [](uint64_t seconds) { return formatDuration(std::min<int64_t>(seconds, INT32_MAX) * 1s); }, true},
};

std::string plots(const std::string& source, std::span<const NightRecord> nights) {
  std::string html = "<h2>" + escapeMarkup(source) + "</h2><div class=\"plots\">";
  for (const Plot& plot : kPlots) {
    std::vector<Bar> bars;
    for (const NightRecord& night : nights.last(std::min(nights.size(), kRecordedNights))) {
      bars.push_back({dateOf(night.time), plot.omits_first && night.sequence == 1 ? 0 : plot.value(night),
                      night.verdict == Verdict::kIncomplete ? "unfinished" : "finished"});
    }
    html += barChart(plot.title, bars, kRecordedNights, plot.label);
  }
  return html + "</div>\n";
}

}  // namespace

std::string sitePage(const MorningCheck& check, const std::string& location) {
  std::string html = fmt::format("{0}<title>Sheaf: {1}</title>\n<h1 class=\"{2}\">{1}</h1>\n<p>{3}, at {4}</p>\n",
                                 kPageHead, headline(check), check.concerns.empty() ? "complete" : "alarm",
                                 escapeMarkup(sheaf::quoted(location)), formatLocalTime(wallClock()));
  html += concerns(check) + space(check.space) + sources(check);
  for (const auto& [source, nights] : check.nights) html += plots(source, nights);
  if (!check.nights.empty()) {
    html += fmt::format(
        "<p>Each bar is one of the last {} backups: <span class=\"finished\">&#9632;</span> finished, or <span "
        "class=\"unfinished\">&#9632;</span> out of time.</p>\n",
        kRecordedNights);
  }
  return html + "</html>\n";
}

}  // namespace sheaf
