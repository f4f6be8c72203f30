#pragma once

// A directory's Layout::native may start with "@...;", which tells which metadata servers held it. Like the servers of
// a file's stripes, that is asked for again by a restore, and is no difference of layout if it cannot be had.

#include "model/project_id.h"

namespace sheaf {

inline ByteView placementOf(ByteView native) {
  return native.starts_with('@') ? native.substr(0, native.find(';') + 1) : ByteView();
}

inline ByteView withoutPlacement(ByteView native) { return native.substr(placementOf(native).size()); }

// What counts when two layouts are compared.
inline ByteView particularsOf(ByteView native) { return native == kKeepsProject ? "" : withoutPlacement(native); }

}  // namespace sheaf
