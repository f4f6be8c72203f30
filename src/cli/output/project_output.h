#pragma once

// Projects and their counts, for people and for scripts.

#include "browse/projects.h"
#include "cli/output/output.h"

namespace sheaf {

std::string shownProject(ByteView path);
// "in part"
std::string projectStateText(ProjectState state);
// "2130 pending, 1 unreadable"; empty if it lacks nothing.
std::string lacksText(const ProjectRow& row);
// "saved as of 2026-01-07T22:40:00Z, with 1 unreadable"
std::string projectSentence(const ProjectRow& row);
Json projectJson(const Project& project, Time due);

// "598 projects are saved, 571 with proof; 1 late, 1 in part"
std::string countsText(const ProjectCounts& counts);
Json countsJson(const ProjectCounts& counts);

}  // namespace sheaf
