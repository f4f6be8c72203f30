#pragma once

// What the walk sets aside in a night that may not be long enough. backup/night/order.h takes it up again.

#include "backup/walk/walk.h"

namespace sheaf {

// A row of kNewDirectoriesTable or kOwedTable. Those of the last snapshot's kPendingTable are such rows too.
struct Outstanding {
  int64_t since = 0;
  std::optional<ListTask> listing;  // as tonight's walk has met it
};

// A row of kLargeFilesTable, by id, and of kTurnsTable, by group, weight and id.
struct LargeFile {
  FileTask file;
  Attributes attributes;
  bool outdated = false;  // it has changed since a night left it unfinished, so its waiting has earned nothing
};

// True if the work has been set aside. `known` is whether the catalog has the directory.
bool postponeListing(Walk& walk, const ListTask& listing, bool known, Step& step);
bool postponeLargeFile(Walk& walk, const FileTask& file, const Attributes& attributes, bool outdated, Step& step);
bool waitsForTurn(const ObjectRecord& record);
// For after the look. Without `listing`, it is a directory or a file that an earlier night has left.
void leaveOutstandingListing(ObjectId id, const std::optional<ListTask>& listing, Step& step);
Urgency urgencyBelow(const Walk& walk, const Node& parent, ByteView name);

// Grows with each file whose rereading (backup/night/reread.h) is left for a later night.
constexpr std::string_view kRereadsLeftCounter = "rereads_left";
// Grows with each file that keeps contents from before a --full for another reason, such as a write.
constexpr std::string_view kRereadsMissedCounter = "rereads_missed";
bool hasNoTimeToReread(const Walk& walk);

}  // namespace sheaf
