#pragma once

// What a walk writes down where there is no change log, for the passes that follow it (backup/relist/passes.h).

#include "backup/walk/walk.h"

namespace sheaf {

// Grows with every sign that the source has changed since it was listed.
constexpr std::string_view kChangesCounter = "relist_changes";
// The directories that were listed through a cache. kRestedTable has its age under the id zero.
constexpr std::string_view kCachedCounter = "relist_cached";
// Those that were met on a mount whose ids stand for paths.
constexpr std::string_view kByPathCounter = "relist_by_path";

// What any later change of a directory's entries would move.
struct DirectoryStamp {
  Time ctime;
  Time mtime;
  uint64_t names = 0;  // Capture::names
  bool operator==(const DirectoryStamp&) const = default;
};

// A row of kVisitsTable: the directory was listed after this stamp was taken. One that was met twice as it moved may
// have several. It is also the state of a task that has come to a directory of the catalog in a pass.
struct DirectoryVisit {
  Node node;
  std::optional<DirectoryStamp> stamp;  // unset if it could not be read, or if the listing was cut short
  bool settled = false;                 // the stamp was older than the server's clock, so it would show a change
  bool by_path = false;                 // its id stands for its path
  bool inherited = false;               // an earlier night's listing, which counts only if tonight has made none
  uint8_t stale_seconds = 0;            // Capture::stale_for
  bool young = false;                   // it may have changed within the tick of its stamp
};

// What follows the id in a key of kRestlessTable. The value is the directory's Node.
enum class Unrest : char {
  kYoung,    // its stamp was not settled, or a pass was the first to list it
  kChanged,  // since it was listed
  kDoubted,  // a subdirectory is not where its listing has it, whatever its stamp says
};

// What follows the id in a key of kLossesTable.
enum class LossRow : char {
  kOutstandingListing,  // the directory left its path, or the run closed in a pass, before it had been listed whole
  kOutstandingFile,     // the file left its path before it was read
  kLost,                // then the pass in which the directory left its path
  kParent,              // -> the directory whose last listing showed this one; empty once a listing has lacked it
  kUncaught,            // after the id {0, number} -> Uncaught
  kMissedName,  // then the key of a name whose path no longer led to the file when a later night of a look asked
};

// A subdirectory that listing after listing showed, and that was never there when it was looked up.
struct Uncaught {
  ObjectId parent;
  uint32_t pass = 0;
};

// What follows the id in a key of kContestedTable.
enum class ContestedRow : char {
  kLinks,       // then as many as it was seen to have
  kLaterPlace,  // then the key of a row of the names table that has no backlink
};

Bytes lossKey(ObjectId id, LossRow row);
Bytes missedNameKey(ObjectId id, const Place& place);
Bytes visitKey(const DirectoryVisit& visit);
// The capture must have been asked for with Walk::run_began.
DirectoryVisit visitOf(Node node, const Capture& capture);

// Whether the visit's stamp would show a change, by the source's word or since the run has waited for that.
bool isSettled(Walk& walk, const DirectoryVisit& visit);
// Whether a pass has found the directory as the walk had listed it, and none has found it otherwise.
bool neverChanged(Walk& walk, ObjectId directory);

void noteVisit(Walk& walk, DirectoryVisit visit, Step& step);
void noteMount(const DirectoryVisit& visit, Step& step);
void noteUnrest(const Node& directory, Unrest kind, Step& step);
// The next pass lists it again, whatever its stamp.
void voidListing(const Node& directory, Step& step);
void spawnRevisit(Walk& walk, const DirectoryVisit& met, Step& step);
// The directory is not where its handle says, so some of its entries have not been taken.
void loseListing(Walk& walk, const Node& directory, Outcome outcome, Step& step);
// Some of its entries could not be taken. If that is because the run has closed in a pass's first listing of it, the
// walk may have dropped those that the last snapshot had, so the listing is outstanding like a lost one.
void leaveOutstandingListingIfCut(Walk& walk, const Node& directory, Outcome outcome, Step& step);
void noteLoss(const Walk& walk, ObjectId directory, Step& step);
void leaveOutstandingFile(ObjectId id, Step& step);
void noteUncaught(const Walk& walk, ObjectId parent, uint64_t number, Step& step);
// A directory that has been opened is no longer uncaught, but its escape counts as one loss.
void noteCaught(Walk& walk, ObjectId directory, Step& step);
// `parent` is zero for a directory that has left its place.
void noteParent(ObjectId directory, ObjectId parent, Step& step);

// The object's names must be arbitrated once the passes are over.
void markContested(ObjectId id, uint32_t links, Step& step);
// A directory stays where it was first met, so this name is only a way for the passes to reach it.
void noteLaterPlace(ObjectId directory, const Place& place, Step& step);

}  // namespace sheaf
