#pragma once

// The tasks of the passes. Each kind is one function, in the file that it is listed under.

#include "backup/relist/passes.h"

namespace sheaf {

enum class RelistTask : uint8_t {
  kRoot = kFirstRelistKind,
  kById,
  kDescend,
  kOldNames,
  kOwedFiles,
  kJudge,
  kReport,
  kFindStrays,
  kTakeStrays,
  kSettle,
  kClaims,
};

constexpr uint8_t kFirstProofKind = 224;
constexpr uint8_t kFirstKeepingKind = 184;

constexpr std::string_view kAlarmsCounter = "relist_alarms";
constexpr std::string_view kStraysCounter = "relist_strays";
// The directories that passes have set out to meet, and those of them that were as their listings have them.
constexpr std::string_view kSoughtCounter = "relist_sought";
constexpr std::string_view kFoundStillCounter = "relist_found_still";
// The lookups or calls that one task has in flight.
constexpr size_t kRelistConcurrency = 8;

// How a kind of task divides the table that it reads.
Partitioning partitioningOf(AnyKind kind, size_t width);

struct OwnedRow {
  Bytes key;
  Bytes value;
};
// Calls `body` for each run of rows that share an id, several at a time, unless the range must be divided first.
void forEachId(Walk& walk, TableReader& table, AnyKind kind, const KeyRange& range, Step& step,
               const std::function<void(ObjectId, std::span<const OwnedRow>)>& body);
// Calls `take` for the first rows of the range, until it has taken as many as one task should, and spawns the rest.
// `state` gives that of a task for a part of the range.
void takeSomeNames(Walk& walk, TableReader& table, const KeyRange& range, AnyKind kind,
                   const std::function<Bytes(const KeyRange&)>& state, Step& step,
                   const std::function<bool(const Row&)>& take);
// The same where that state is a NamesTask.
void takeSomeNames(Walk& walk, TableReader& table, const NamesTask& task, AnyKind kind, Step& step,
                   const std::function<bool(const Row&)>& take);
// The latest comes last.
std::vector<DirectoryVisit> visitsOf(Walk& walk, ObjectId directory);
// The same, of visits that have been read.
void dropSuperseded(std::vector<DirectoryVisit>& visits);
// Takes the directory's stamp.
Outcome meet(Walk& walk, const Node& directory, DirectoryVisit& met);
// Whether the directory's names in the catalog have been true from its listing until it was met.
bool provesListing(std::span<const DirectoryVisit> visits, const DirectoryVisit& met);
bool goesByPath(const Walk& walk, const DirectoryVisit& visit);
// The directories of the last snapshot that the run has dropped, unless the range must be divided first.
std::vector<ObjectId> droppedObjects(Walk& walk, const KeyRange& range, AnyKind kind, bool files_too, Step& step);
void planOverChangedObjects(Planner& run, AnyKind kind);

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
void runOwedFiles(Walk& walk, const KeyRange& range, Step& step);
void runJudge(Walk& walk, const KeyRange& range, Step& step);
void runReport(Walk& walk, const KeyRange& range, Step& step);

// strays.cpp
void runFindStrays(Walk& walk, const KeyRange& range, Step& step);
void runTakeStrays(Walk& walk, const KeyRange& range, Step& step);

// settle.cpp
void runSettle(Walk& walk, const KeyRange& range, Step& step);
void runClaims(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
