#pragma once

// The order of a night that may not be long enough: the day's changes, what --first names, new directories, what
// earlier nights left, and last the large files, in turns. A run with no deadline and nothing pending postpones
// nothing.

#include "backup/walk/walk.h"

namespace sheaf {

enum class ClosingTask : uint8_t {
  kMarkTree = kFirstClosingKind,
  kFirst,
  kPostponed,
  kQueue,
  kTurn,
  kLookOn,
  kFindOwed,
  kCopyUnlooked,
  kTakeDirectory,
  kMarkLook,
  kOweDamaged,
  kFindSlipped,
  kLoseOwed,
  kAskForKept
};

// Once the run's mode and base are known.
void beginOrder(Planner& run);

// For the walk. True if the work has been set aside. `known` is whether the catalog has the directory.
bool postponeListing(Walk& walk, const ListTask& listing, bool known, Step& step);
bool postponeLargeFile(Walk& walk, const FileTask& file, const Attributes& attributes, bool outdated, Step& step);

bool waitsForTurn(const ObjectRecord& record);
// For after the look. Without `listing`, it is a directory or a file that an earlier night has left.
void oweListing(ObjectId id, const std::optional<ListTask>& listing, Step& step);
// Whether --first names that place, or something above or below it.
bool isUrgent(Walk& walk, const Place& place);
Urgency urgencyBelow(const Walk& walk, const Node& parent, ByteView name);

// Whether the run is at a row whose chores are those below.
bool takesPostponedWork(const BackupState& state);

// order.cpp
// A range of one of the tables that hold what is postponed.
struct PostponedRange {
  TableId table = 0;
  KeyRange range;
};
bool owesFirst(Planner& run);
void planFirst(Planner& run);
void runFirst(Walk& walk, const PostponedRange& task, Step& step);
void stopPostponingListings(Planner& run);
void planNewDirectories(Planner& run);
void planOwed(Planner& run);
void runPostponed(Walk& walk, const PostponedRange& task, Step& step);

// turns.cpp
FileTask postponedFile(ByteView row);
struct Turn {
  KeyRange range;
  uint64_t spent = 0;  // by the group that the range starts in
};
void stopPostponing(Planner& run);
void planQueueing(Planner& run);
void runQueueing(Walk& walk, const KeyRange& range, Step& step);
void planTurn(Planner& run);
void runTurn(Walk& walk, const Turn& turn, Step& step);

}  // namespace sheaf
