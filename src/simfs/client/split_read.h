#pragma once

#include "simfs/client/client.h"

namespace sheaf::simfs {

// A read of several parts. Each lands at its own place in one buffer, in any order, and holes are closed at the end.
class Batch::SplitRead : public std::enable_shared_from_this<SplitRead> {
 public:
  SplitRead(Contents& whole, Span range) : whole_(whole), range_(range) {}

  // A Batch::Reader.
  static void receive(ByteView reply, void* result);
  // Where a run of data belongs. It stays valid for as long as this object does.
  char* place(Span run);
  void noteFilled(Span run) { runs_.push_back(run); }
  // Once every part has been answered.
  void finish();

 private:
  Contents& whole_;
  Span range_;
  Bytes bytes_;
  std::vector<Span> runs_;
};

}  // namespace sheaf::simfs
