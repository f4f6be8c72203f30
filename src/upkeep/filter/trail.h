#pragma once

// An erasure finds a file's other names through the snapshots that have it at the path, and then takes it out of those.
// So it first stores what it has chosen. Its repetition, and the same erasure in a copy, start from that.

#include "base/codec.h"
#include "format/catalog.h"

namespace sheaf::filter {

// A part of that. It has no name, and no owner.
struct Trail {
  std::vector<Bytes> filesystems;  // the Subject::label of those on which the ids were chosen
  std::vector<Bytes> ids;          // idKey()
  std::vector<Bytes> contents;     // keys of kContents
  Time until;                      // with ids: when the last of the searched snapshots was started

  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

}  // namespace sheaf::filter
