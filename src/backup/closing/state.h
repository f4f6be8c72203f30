#pragma once

// What a run keeps about its order of work and its closing (docs/nights.md).

#include "model/trust.h"
#include "source/source.h"

namespace sheaf {

struct ClosingState {
  // What the run sets aside for later rows. It only ever becomes less.
  enum Postponing : uint8_t { kNothing, kLargeFiles, kListingsToo };
  Postponing postponing = kNothing;
  std::vector<Bytes> first;  // BackupParameters::first
  bool first_taken = false;  // what had been postponed of those has been
  uint32_t turns = 0;        // that the large files have had
  // The last night was spent on a rescan that did not end. To close in the same place again would gain nothing.
  bool must_finish_walk = false;
  bool blind = false;  // it closes without the change log
  SourceInfo source;   // for closing without the source
};

// A row of kPendingTable. Snapshots store it, so fields may only be appended.
struct Pending {
  int64_t since = 0;  // when the run began that first left it
};

}  // namespace sheaf
