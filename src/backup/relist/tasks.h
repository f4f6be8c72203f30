#pragma once

// The tasks of the passes. Each kind is one function, in the file that it is listed under.

#include "backup/relist/passes.h"
#include "backup/walk/scans.h"

namespace sheaf {

constexpr std::string_view kAlarmsCounter = "relist_alarms";
constexpr std::string_view kStraysCounter = "relist_strays";
// The directories that passes have set out to meet, and those of them that were as their listings have them.
constexpr std::string_view kSoughtCounter = "relist_sought";
constexpr std::string_view kFoundStillCounter = "relist_found_still";

// The latest comes last.
std::vector<DirectoryVisit> visitsOf(Walk& walk, ObjectId directory);
// The same, of visits that have been read.
void dropSuperseded(std::vector<DirectoryVisit>& visits);
// Takes the directory's stamp.
Outcome meet(Walk& walk, const Node& directory, DirectoryVisit& met);
// Whether the directory's names in the catalog have been true from its listing until it was met.
bool provesListing(std::span<const DirectoryVisit> visits, const DirectoryVisit& met);
bool goesByPath(const Walk& walk, const DirectoryVisit& visit);

struct Found {
  std::optional<Handle> handle;  // unless the name no longer leads to the object
  bool directory_lost = false;   // the name's directory has left its path
  bool failed = false;           // an error hides what the name leads to
  bool gone = false;             // the name is known to lead elsewhere, or nowhere
};
Found findAt(Walk& walk, ObjectId id, const Place& place);

// revisit.cpp
void runPassRoot(Walk& walk, const RootTask& task, Step& step);
void runPassById(Walk& walk, const KeyRange& range, Step& step);
void runRevisit(Walk& walk, const DirectoryVisit& task, Step& step);
void runDescend(Walk& walk, const NamesTask& task, Step& step);
void runOldNames(Walk& walk, const NamesTask& task, Step& step);

// losses.cpp
void runOutstandingFiles(Walk& walk, const KeyRange& range, Step& step);
void runJudge(Walk& walk, const KeyRange& range, Step& step);
void runReport(Walk& walk, const KeyRange& range, Step& step);

// strays.cpp
void runFindStrays(Walk& walk, const KeyRange& range, Step& step);
void runTakeStrays(Walk& walk, const KeyRange& range, Step& step);

// arbitrate.cpp
void runArbitration(Walk& walk, const KeyRange& range, Step& step);
void runClaims(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
