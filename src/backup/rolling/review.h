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

// How an object differs from what the catalog has, as far as its id can tell.
struct Finding {
  enum Object : uint8_t { kSame, kChanged, kGone, kUnread, kSalvaged, kUnanswered };
  enum Names : uint8_t {
    kSameNames,
    kSomeNames,
    kTooMany,  // for the sweep to compare
    kUnlisted,
    kNamesUnanswered,
  };
  ObjectId id;
  FileType type = FileType::kUnknown;
  Object object = kSame;
  Names names = kSameNames;
  bool is_linked = false;           // by its record, it outlives the loss of a name
  std::vector<uint32_t> differing;  // with kSomeNames: their hashOfName(), in ascending order

  bool isEmpty() const { return object == kSame && names == kSameNames; }
  // By a silent server (backup/run/outages.h).
  bool isUnanswered() const { return object == kUnanswered || names == kNamesUnanswered; }
};

uint32_t hashOfName(ByteView name);
void reviewFindings(Walk& walk, const std::vector<Finding>& findings, Step& step);

// If not, the catalog's names in it may be out of date. Every run tries such a directory again.
bool isReviewable(Walk& walk, ObjectId directory);

void spawnReview(const ReviewTask& task, Step& step);
// It is no directory's entry.
void spawnReviewOfRoot(Step& step);
void runReview(Walk& walk, ReviewTask task, Step& step);

}  // namespace sheaf
