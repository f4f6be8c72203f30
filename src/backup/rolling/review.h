#pragma once

// The rolling rescan's look at a directory, by name. It is the walk under a policy that only compares: changed objects
// are stored, and names that differ are reported.

#include "backup/walk/walk.h"

namespace sheaf {

struct ReviewTask {
  ObjectId directory;
  enum Of : uint8_t {
    kAll,
    kNames,    // objects that the listing shows to have their names are left alone
    kEntries,  // with no listing
  };
  Of of = kAll;
  std::vector<Entry> entries;
};

// If not, the catalog's names in it may be out of date. Every run tries such a directory again.
bool isReviewable(Walk& walk, ObjectId directory);

void spawnReview(const ReviewTask& task, Step& step);
// It is no directory's entry.
void spawnReviewOfRoot(Step& step);
void runReview(Walk& walk, ReviewTask task, Step& step);

}  // namespace sheaf
