#pragma once

// How the catch-up has objects captured and directories walked, from inside its own tasks.

#include "backup/walk/walk.h"

namespace sheaf {

struct Visit {
  ObjectId id;
  FileType type = FileType::kUnknown;  // a hint
  // The object's record in the catalog. With one, the object is captured again: contents are read
  // only if their version changed, and a directory is listed only if its ranges have a gap.
  // A stage visits each known object once.
  const ObjectRecord* known = nullptr;
  Bytes rules;  // of a directory: its state in the exclude rules
  // The log shows its writers, so it need not be revisited for having changed lately.
  bool watched = false;
  bool listed = false;  // a known directory, whose ranges the caller has seen to leave no gap
  Bytes hint;           // of its Handle, if a lookup has just given one
  // If the source cannot tell its type, that is returned and nothing is written.
  bool needs_type = false;
};

// Writes no name for the object itself. Returns its type, or nothing if it is gone, in which case nothing is written.
//
// Calls wait, and any number may run at once, also on one Step: the walk bounds what is in flight.
// What takes long (listing, large, linked and busy files) is left to tasks that it spawns and to the row's
// follow-ups. After those, each object that was visited and not gone has a record, if only kMissing with a note,
// and each directory below it has been listed or has a kUnlisted note. Walks give names to objects that the
// catalog knows, and do not visit them.
//
// A name that one stage listed twice may leave a backlink whose row in `names` is another object's.
std::optional<FileType> visitObject(Walk& walk, const Visit& visit, Step& step);
// The same with one call to the source, which costs less CPU. It says which it has visited. The others have had no
// plain answer, or the source takes no batches, and they are left to visitObject().
std::vector<bool> visitTogether(Walk& walk, std::span<const Visit> visits, Step& step);

}  // namespace sheaf
