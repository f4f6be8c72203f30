#pragma once

// The order of a night that may not be long enough: the day's changes, what --first names, new directories, what
// earlier nights left, and last the large files, in turns. A run with no deadline and nothing pending postpones
// nothing.

#include "backup/walk/postpone.h"
#include "backup/walk/walk.h"

namespace sheaf {

// Once the run's mode and base are known.
void beginOrder(Planner& run);

// Whether --first names that place, or something above or below it.
bool isUrgent(Walk& walk, const Place& place);
Urgency urgencyOf(Walk& walk, ObjectId id);

// Whether the run is at a row whose follow-ups are those below.
bool takesPostponedWork(const BackupState& state);

// order.cpp
// A range of one of the tables that hold what is postponed.
struct PostponedRange {
  TableId table = 0;
  KeyRange range;
};
bool needsFirst(Planner& run);
void planFirst(Planner& run);
void runFirst(Walk& walk, const PostponedRange& task, Step& step);
void stopPostponingListings(Planner& run);
void planNewDirectories(Planner& run);
void planOutstanding(Planner& run);
void runPostponed(Walk& walk, const PostponedRange& task, Step& step);

// large_files.cpp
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
