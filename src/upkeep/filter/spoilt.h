#pragma once

// A night that cannot read a file, or does not get to it, carries its last copy on, even if that is damaged: it may be
// mended. Such a copy is *spoilt*. All that the night has saved is whole without it.

#include "upkeep/check/pack_reading.h"
#include "upkeep/filter/stale.h"

namespace sheaf::filter {

// A row whose contents are lost, and the snapshots that have it.
struct LostRow {
  ByteView key;
  ContentRef content;
  std::string_view why;
  SnapshotSet as_saved;
  SnapshotSet as_last_copy;
  SnapshotSet as_unfinished;  // a chunk that no restore reads
};

// Runs a task whose state is a VersionRange of objects. `losses` maps blockKey() to a check::Loss.
void scanLostRows(SegmentCache& cache, TableReader& losses, Staleness& staleness, const Task& task, Step& step,
                  const std::function<void(const LostRow&)>& visit);

}  // namespace sheaf::filter
