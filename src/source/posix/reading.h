#pragma once

// Reading a regular file's contents as they were at one instant (journal/torn-copies.md).
// Calls block, and throw Refusal: kBusy if the file changed.

#include "source/posix/mappings.h"
#include "source/posix/tree.h"

namespace sheaf::posix {

// Covers the size and both times, so every change of contents or attributes that is stamped.
uint64_t versionOf(const Status& status);

// How much must be done to trust what is read of one object.
struct Caution {
  bool settled = true;
  bool second_read = false;
  Duration pause{};  // for which the file must stand still
};

// What the age of the ctime calls for. `now` was read before the status.
Caution cautionByAge(const Found& found, Time now);
// The same for a regular file that is about to be read, with what is known of mappings.
Caution cautionForReading(const Found& file, Time now, const Mappings& mappings);

// Holes are left out. On a local filesystem this first waits for any write that is under way.
Contents readRange(const Found& file, Span range, uint64_t& next_data);
// Reads the spans again, and refuses unless they are the same.
void requireSameContents(const Found& file, const Contents& contents);
void requireSameVersion(const Found& file);

}  // namespace sheaf::posix
