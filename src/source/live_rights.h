#pragma once

// What a view cannot show of the live source on the way to its mounts.

#include "model/attributes.h"
#include "source/view.h"

namespace sheaf {

// Whether a mount or subvolume at that path is reached through another.
bool liesInAnother(ByteView path, const View& view);
// Those of the directory at `path` below `live`. Nothing if it is gone, or cannot be asked.
std::optional<Attributes> liveRightsAt(const std::string& live, const Bytes& path);

}  // namespace sheaf
