#pragma once

// Signs that a part of the tree has not held still. The seal finds the project that each belongs to, which is then
// saved and not proved (backup/projects/marks.h).

#include "backup/run/tables.h"

namespace sheaf {

// What follows the id in a key of kStirsTable.
enum class ChangeSign : char {
  kSinceRescan,  // it has changed between the beginning of a rescan and its listing
  kMoved,        // a directory has left it or come to it, and the catalog may have that on either side
  kLeft,         // the directory has left the place that the catalog gives it, which concerns the projects below it too
  kEarlier,      // as kSinceLook, but it has not changed since this night began
};

inline Bytes changeSignKey(ObjectId id, ChangeSign how) { return idKey(id) + static_cast<char>(how); }

// For a file, it concerns each directory that holds it.
inline void noteChange(Step& step, ObjectId id, ChangeSign how) {
  step.put(kChangeSignsTable, changeSignKey(id, how), {});
}

}  // namespace sheaf
