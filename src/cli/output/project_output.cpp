#include "cli/output/project_output.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace sheaf {

std::string shownProject(ByteView path) { return path.empty() ? "(the rest)" : sheaf::quoted(path); }

std::string projectStateText(ProjectState state) {
  std::string text = projectStateName(state);
  std::ranges::replace(text, '_', ' ');
  return text;
}

std::string lacksText(const ProjectRow& row) {
  std::vector<std::string> lacks;
  if (row.pending > 0) lacks.push_back(fmt::format("{} pending", row.pending));
  if (row.errors > 0) lacks.push_back(fmt::format("{} unreadable", row.errors));
  if (row.skipped > 0) lacks.push_back(fmt::format("{} skipped for three nights or being restored", row.skipped));
  if (row.mounts > 0) lacks.emplace_back("a filesystem that is not crossed");
  if (row.is_only_in_lost) lacks.emplace_back("all files in ~lost");
  if (row.has_empty_source) lacks.emplace_back("no file in the whole source");
  return fmt::to_string(fmt::join(lacks, ", "));
}

std::string projectSentence(const ProjectRow& row) {
  const std::string lacks = lacksText(row);
  const std::string but = lacks.empty() ? "" : ", with " + lacks;
  if (row.gone) return "gone from the source, and kept since it may only have moved";
  if (!row.saved) return "NOT yet saved as a whole" + but;
  return fmt::format("{} as of {}{}", row.proved ? "saved and proved" : "saved", formatLocalTime(*row.saved), but);
}

Json projectJson(const Project& project, Time due) {
  const ProjectRow& row = project.row;
  const auto time = [](const std::optional<Time>& known) {
    return known ? Json(formatTime(*known, /*exact=*/true)) : Json();
  };
  Json line{{"type", "project"}};
  setBytes(line, "path", project.path);
  line["state"] = projectStateName(stateOf(row, due));
  line["saved"] = time(row.saved);
  line["proved"] = row.proved;
  line["last_proved"] = time(row.last_proved);
  line["last_proved_in"] = row.last_proved ? Json(row.last_proved_in) : Json();
  for (const auto& [name, number] : {std::pair("files", row.files),
                                     {"directories", row.directories},
                                     {"bytes", row.bytes},
                                     {"pending", row.pending},
                                     {"errors", row.errors},
                                     {"skipped", row.skipped},
                                     {"mounts", row.mounts},
                                     {"kept", row.kept}})
    line[name] = number;
  return line;
}

std::string countsText(const ProjectCounts& counts) {
  const auto subject = [](uint64_t count) {
    return fmt::format("{} {}", count, count == 1 ? "project is" : "projects are");
  };
  std::string text;
  if (counts.safe() > 0)
    text = fmt::format("{} saved, {} with proof", subject(counts.safe()), counts.of(ProjectState::kProved));
  for (const ProjectState state : {ProjectState::kUnsaved, ProjectState::kLate, ProjectState::kInPart}) {
    if (counts.of(state) == 0) continue;
    text += text.empty() ? fmt::format("{} {}{}", subject(counts.of(state)),
                                       state == ProjectState::kInPart ? "saved only " : "", projectStateText(state))
                         : fmt::format("; {} {}", counts.of(state), projectStateText(state));
  }
  if (text.empty()) text = "there is no project";
  if (counts.vanished > 0) text += fmt::format("; {} VANISHED", counts.vanished);
  return text;
}

Json countsJson(const ProjectCounts& counts) {
  Json all = Json::object();
  for (size_t state = 0; state < kProjectStates; ++state)
    all[projectStateName(static_cast<ProjectState>(state))] = counts.by_state.at(state);
  all["vanished"] = counts.vanished;
  return all;
}

}  // namespace sheaf
