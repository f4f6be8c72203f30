#pragma once

// What check's lead, its walkers and its report share. A snapshot's place is that in State::snapshots.

#include <set>

#include "catalog/reach.h"
#include "engine/partition.h"
#include "upkeep/check/check.h"

namespace sheaf::check {

enum : TableId {
  kPacks = kFirstScratchTable,  // upkeep/pack_uses.h
  kProblems,                    // problemKey() -> kUnservedMark, or nothing
  kLostBlocks,                  // blockKey() -> Loss
  kAffected,                    // source, a zero byte, an id, a random number, perhaps kUnservedMark -> SnapshotSet
  kTotals,                      // a random key -> the Totals of some snapshots, by their places
  kBundles,                     // key -> size
  kDigests,                     // blockKey(), a random number -> its Chunks that have digests, if the pack may be read
  kPlaces,                      // rows for the layer of the packs that it has mended
};

enum TaskKind : uint8_t {
  kVerifySegments = kFirstOwnTask,
  kFindSegments,
  kAuditObjects,
  kMarkLost,
  kAuditNames,
  kAuditNotes,
  kCheckPacks,
  kReadPack,
  kBlame,
  kListBundles
};

constexpr ByteView kUnservedMark = "?";

// The places of a problem that touches no snapshot, and of one that touches a snapshot which cannot be listed.
constexpr uint32_t kNoSnapshot = UINT32_MAX;
constexpr uint32_t kUnlisted = UINT32_MAX - 1;
// Of one that is no more.
constexpr uint32_t kMended = UINT32_MAX - 2;

Bytes problemKey(std::string_view message, uint32_t place);
std::pair<std::string_view, uint32_t> parseProblemKey(ByteView key);

struct HeldSegment {
  Segment segment;
  std::vector<uint32_t> places;
};

enum class Phase : uint8_t { kStart, kCatalogs, kAudit, kPacks, kBlame };

struct State {
  Phase phase = Phase::kStart;
  std::vector<SnapshotInfo> snapshots;                  // by source, then oldest first
  std::set<uint32_t> unreadable;                        // whose manifest or segments are damaged
  std::set<uint32_t> unsound;                           // those, and the ones that failed their audit
  std::set<std::pair<std::string, uint32_t>> problems;  // that the lead found
  std::map<uint32_t, ObjectId> roots;                   // by place
  Tables findings;                                      // in the result
  std::set<CarriedFinding> carried;                     // likewise

  // A snapshot that has `~lost` is audited a second time, with that as a part of its tree.
  uint32_t placeWithLost(uint32_t place) const { return place + snapshots.size(); }
  uint32_t ownPlace(size_t either) const { return snapshots.empty() ? either : either % snapshots.size(); }
};

std::unique_ptr<Worker> makeWorker(Repository& repository, const CheckParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink);

}  // namespace sheaf::check
