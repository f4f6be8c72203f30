#pragma once

// What a view cannot show of the live source on the way to its mounts.

#include "model/attributes.h"
#include "source/view.h"

namespace sheaf {

// Whether a mount or subvolume at that path is reached through another.
bool liesInAnother(ByteView path, const View& view);

struct LiveRights {
  std::optional<Attributes> rights;  // nothing if it is gone, or cannot be asked
  bool has_left = false;             // it is gone, or another has its path
};

// Of the directory at `path` below `live`. If it holds a mount, `anchor` is that one's (View::anchors).
LiveRights liveRightsAt(const std::string& live, const Bytes& path, const std::optional<Bytes>& anchor);

}  // namespace sheaf
