#pragma once

#include <algorithm>

#include "base/error.h"
#include "simfs/client/protocol.h"

namespace sheaf::simfs {

// Calls visit(object, server, part) for each part of `range` that lies in one stripe unit, in order.
// A part has kMaxTransferBytes at most.
template <typename Visit>
void forEachPart(const Layout& layout, Span range, const Visit& visit) {
  const uint64_t end = range.offset + range.size;
  uint64_t at = range.offset;
  uint32_t first_object = 0;
  for (const LayoutExtent& extent : layout.extents) {
    const bool has_units = extent.stripe_count == 1 || (extent.stripe_size > 0 && extent.stripe_size <= kMaxFileBytes);
    if (extent.stripe_count == 0 || extent.servers.size() != extent.stripe_count || !has_units) {
      fail(Fault::kFailed, "a simfs server has sent a layout that no file can have");
    }
    while (at < std::min(end, extent.end)) {
      uint64_t stop = std::min({end, extent.end, at + kMaxTransferBytes});
      uint32_t stripe = 0;
      if (extent.stripe_count > 1) {
        const uint64_t unit = at / extent.stripe_size;
        stripe = unit % extent.stripe_count;
        stop = std::min(stop, (unit + 1) * extent.stripe_size);
      }
      visit(first_object + stripe, extent.servers[stripe], Span{at, stop - at});
      at = stop;
    }
    first_object += extent.stripe_count;
  }
}

// Adds a run of data after those that `spans` has, joining it to the last if they touch.
inline void appendSpan(std::vector<Span>& spans, Span span) {
  if (!spans.empty() && spans.back().offset + spans.back().size == span.offset) {
    spans.back().size += span.size;
  } else {
    spans.push_back(span);
  }
}

// Adds one object's state to its file's.
inline void addState(DataState& file, const DataState& object) {
  file.size = std::max(file.size, object.size);
  file.version += object.version;
  file.mtime = std::max(file.mtime, object.mtime);
  file.ctime = std::max(file.ctime, object.ctime);
}

}  // namespace sheaf::simfs
