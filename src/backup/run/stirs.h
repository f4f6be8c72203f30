#pragma once

// Signs that a part of the tree has not held still. The seal finds the project that each belongs to, which is then
// saved and not proved (backup/projects/marks.h).

#include "backup/run/tables.h"

namespace sheaf {

// What follows the id in a key of kStirsTable.
enum class Stir : char {
  kSinceLook,  // it has changed between the beginning of a look and its listing
  kMoved,      // a directory has left it or come to it, and the catalog may have that on either side
  kLeft,       // the directory has left the place that the catalog gives it, which concerns the projects below it too
  kEarlier,    // as kSinceLook, but it has not changed since this night began
};

inline Bytes stirKey(ObjectId id, Stir how) { return idKey(id) + static_cast<char>(how); }

// For a file, it concerns each directory that holds it.
inline void stir(Step& step, ObjectId id, Stir how) { step.put(kStirsTable, stirKey(id, how), {}); }

}  // namespace sheaf
