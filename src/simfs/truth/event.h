#pragma once

// Every change that a server has made. Its journal is a sequence of these, and so is ground truth.

#include "simfs/client/protocol.h"

namespace sheaf::simfs {

// A true time, in about nanoseconds since 1970 and free of the simulated skew. If one change could
// have caused another, its stamp is smaller. Events with equal stamps are one atomic change.
using Stamp = uint64_t;

inline Stamp toStamp(Time time) { return static_cast<Stamp>(time.seconds) * 1'000'000'000 + time.nanoseconds; }

struct NameEvent {
  Id parent = 0;
  Bytes name;
  Entry entry;  // what has the name from now on; id 0 for nothing
  Id previous = 0;
  int64_t time = 0;  // becomes the mtime and ctime of the parent's stripe; the latest stripe's show
};

struct InodeEvent {
  Id id = 0;
  Attributes attributes;  // from now on: whole but for the size. With no links the object is dead.
  Id parent = 0;          // of a directory
};

struct DataEvent {
  using Kind = ChangeData::Kind;
  using enum ChangeData::Kind;
  Kind kind = kWrite;
  Id id = 0;
  uint32_t object = 0;  // counts the stripes of all extents
  uint64_t offset = 0;  // in the file; for kTruncate, the new size
  int64_t time = 0;
  bool keep_mtime = false;
  uint64_t version = 0;  // the object's from now on; none comes twice, even after a loss of power
  ByteView bytes;        // valid only during the call that hands the event over
};

// A server's bad day begins, changes or ends.
struct FaultEvent {
  std::vector<Id> failing;          // the files and directories that give I/O errors there from now on
  bool upsets_log = false;          // its log was switched, limited or cut, or lost its readers
  std::optional<Stamp> down_since;  // it has just started, and this is its last stamp before that
};

}  // namespace sheaf::simfs
