#pragma once

// The tasks of the proof, and the rows that they hand on.

#include "backup/relist/proof.h"

namespace sheaf {

constexpr std::string_view kPinnedCounter = "relist_pinned";
constexpr std::string_view kNoPauseCounter = "relist_no_pause";
constexpr std::string_view kCrowdedCounter = "relist_crowded";
// Grows with everything that speaks against the instant.
constexpr std::string_view kSpoiledCounter = "relist_spoiled";

// In kInstantTable, by the id of a still-changing directory.
struct PinnedDirectory {
  Node node;
  bool listed = false;  // its entries follow; if not, they were the catalog's
};

// In kInstantTable, by nameKey(): each subdirectory, and each other entry that the catalog lacked.
struct PinnedEntry {
  FileType type = FileType::kUnknown;
  ObjectId id;          // zero for a file whose listing tells none
  uint64_t number = 0;  // as in DirectoryEntry
  bool is_new = false;  // to the catalog, under this name
};

// Whether the row is of this entry, as far as a listing can tell.
bool isHeld(Walk& walk, const std::optional<NameRow>& held, const PinnedEntry& entry);

// Follows one directory's stamp until it would show a change. A source can tell that only if the clocks agree, but a
// stamp that has stood for long enough is settled by any clock.
class Settling {
 public:
  // For each capture, with the time before it. True if the stamp is another than at the last.
  bool observe(const DirectoryVisit& met, Instant asked);
  bool settled() const { return settled_; }

 private:
  std::optional<DirectoryStamp> stamp_;
  Instant since_;
  bool settled_ = false;
};

// The pause between two captures of what is not settled, after waiting so long.
Duration pauseAfter(Duration waited);

// rest.cpp
void runRest(Walk& walk, const KeyRange& range, Step& step);
void runOutlastCache(Walk& walk, const RootTask& task, Step& step);
// pin.cpp
void runPin(Walk& walk, const KeyRange& range, Step& step);
// False if it has found no instant.
bool pinProject(Walk& walk, ObjectId project, std::span<const ObjectId> still_changing, Step& step);
// That writes such keys to kRestlessProjectsTable: for each directory that it has pinned, and one for the id zero.
inline Bytes pinKey(ObjectId directory, ObjectId project) { return idKey(directory) + idKey(project); }
// sweep.cpp
// `project` is zero if the instant is the whole tree's.
void spoil(const Node& directory, Unrest kind, ObjectId project, Step& step);
// What a mount or a lock hides is no part of the tree, and what has failed tonight is listed as an error.
bool isExcused(Walk& walk, ObjectId id, Outcome outcome);
void runSweepRoot(Walk& walk, const RootTask& task, Step& step);
void sweepIfPinned(Walk& walk, ObjectId project, Step& step);
struct SweepTask {
  NamesTask names;
  std::vector<ObjectId> above;  // the pinned directories on the way, and in a project all
  ObjectId project;
};
void runSweep(Walk& walk, const SweepTask& task, Step& step);
void runTakeIn(Walk& walk, const KeyRange& range, Step& step);
void runCheckPinned(Walk& walk, const KeyRange& range, Step& step);
void runCheckLosses(Walk& walk, const KeyRange& range, Step& step);
// ways.cpp
void runFindWays(Walk& walk, const KeyRange& range, Step& step);
void runCheckLevel(Walk& walk, const KeyRange& range, Step& step);
void runCheckWays(Walk& walk, const KeyRange& range, Step& step);
// survey.cpp
void runSurveyRoot(Walk& walk, const RootTask& task, Step& step);
struct SurveyTask {
  NamesTask names;
  Bytes path;
};
void runSurvey(Walk& walk, const SurveyTask& task, Step& step);

}  // namespace sheaf
