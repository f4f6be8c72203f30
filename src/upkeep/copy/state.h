#pragma once

// What copy's lead and its walkers share.

#include "format/catalog.h"
#include "upkeep/copy/copy.h"

namespace sheaf::copy {

enum : TableId {
  kWanted = kFirstScratchTable,  // upkeep/pack_uses.h, of the snapshots to copy
  kPresent,                      // likewise, of the destination's heads
  kSegments,                     // originOf() -> the Table that stands for it in the destination
  kManifests,                    // a snapshot's id -> its Snapshot for the destination
};

enum TaskKind : uint8_t { kMarkWanted, kMarkPresent, kCopySegment, kKeepSegments, kPlanPacks, kCopyPack, kTranslate };

enum class Phase : uint8_t { kStart, kCatalogs, kPacks };

struct State {
  Phase phase = Phase::kStart;
  std::vector<SnapshotInfo> snapshots;        // the origin's
  std::map<std::string, SnapshotInfo> bases;  // the destination's heads when the run began, by source
};

// A short name for a segment of the origin, which the keys of its copies start with.
std::string originOf(const Segment& segment);
// The copies in a manifest of the destination, by that name.
std::map<std::string, Table> copiesIn(const Snapshot& snapshot);

std::unique_ptr<Worker> makeWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services);

}  // namespace sheaf::copy
