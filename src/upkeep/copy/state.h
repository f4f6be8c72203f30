#pragma once

// What copy's lead and its walkers share.

#include "catalog/reach.h"
#include "format/catalog.h"
#include "upkeep/copy/copy.h"
#include "upkeep/filter/state.h"

namespace sheaf::copy {

enum : TableId {
  kWanted = kFirstScratchTable,  // upkeep/pack_uses.h, of the snapshots to copy
  kPresent,                      // likewise, of the destination's snapshots
  kSegments,                     // originOf() -> the Table that stands for it in the destination
  kManifests,                    // a snapshot's id -> its Snapshot for the destination
  kListed,                       // key -> size: the bundles that the destination lists at the seal
  kPlaces,                       // rows for the destination's next layer
  kDrops,                        // a Comparison's key(), a random name -> Drops
  kPresentAside,                 // during the audit
  kLosses,                       // blockKey() -> check::Loss, in the origin (losses.h)
  kBlamed,                       // a random name -> Blame
  kFetched,                      // kWanted of the run's last plan that has fetched packs
  kUnfetched,                    // kLosses of that
  kAllLosses,                    // and of all plans
};
static_assert(kAllLosses == filter::kLostBlocks);

inline void dropTablesOfPlan(Stage& stage) {
  std::erase_if(stage.tables, [](const auto& table) { return table.first < kFetched || table.first > kAllLosses; });
}

enum TaskKind : uint8_t {
  kMarkWanted = kFirstOwnTask,
  kMarkPresent,
  kCopySegment,
  kKeepSegment,
  kCopyListed,
  kCopyList,
  kPlanPacks,
  kCopyPacks,
  kTranslate,
  kListPacks,
  kSealPacks,
  kMendPacks,
  kMeasurePacks,
  kCountDrops,
  kMeasureListed,
  kBlameSegments,
  kBlamePieces
};

// Counts the packs that a seal has copied again.
constexpr std::string_view kPacksMended = "packs_mended";
// Counts the parts of the destination's catalogs that are damaged, and so are missing from kPresent.
constexpr std::string_view kCatalogsUnread = "catalogs_unread";

enum class Phase : uint8_t { kStart, kCatalogs, kLists, kPacks, kListing, kSeal, kMeasure, kAudit, kBlame, kSift };

// See sifting.h.
struct Pass {
  std::string source;
  filter::Mode mode = filter::Mode::kSelect;
  std::vector<uint32_t> places;  // in State::snapshots
  std::string erasure;           // the id of the one to repeat; kEraseAgain repeats those before it, or all
  filter::Selection selection;
  bool always_writes = false;
  bool remembers = false;
  std::set<std::string> guesses_for;  // the erasures for which it chooses, or follows the guesses of a pull
  Bytes state;                        // the filter's
};

struct State {
  Phase phase = Phase::kStart;
  std::vector<SnapshotInfo> snapshots;            // the origin's
  std::map<std::string, SnapshotInfo> bases;      // the destination's heads when the run began, by source
  uint32_t seals = 0;                             // that have begun
  uint64_t sealer = 0;                            // the program that began the last
  uint64_t mended = 0;                            // kPacksMended before it
  bool catalogs_anew = false;                     // the destination has lost a segment, so none of its own is relied on
  std::map<uint32_t, ObjectId> audited;           // their roots, by their places in `snapshots`
  std::set<std::string> unsound;                  // the ids of those that have failed
  std::vector<DamagedSnapshot> damaged;           // due, but left out
  uint64_t blamer = 0;                            // the program that last began to look for such
  bool has_fetched = false;                       // the packs of the plan before that
  std::map<std::string, SnapshotInfo> baselines;  // by source (alarm.h)
  std::map<std::string, SnapshotInfo> left;       // Repository::newestFor() those `bases` that are removed
  std::set<std::string> spoilt;                   // the sources with last copies among kAllLosses
  std::vector<Pass> passes;                       // that are left
  std::string failed_pass;                        // the damage that has stopped one
  std::map<std::string, SiftedSnapshot> sifted;   // by id
  bool has_sifted = false;                        // in any plan

  // One of `snapshots`, as an Offer has it.
  SnapshotInfo offered(const SnapshotInfo& info) const {
    return sifted.contains(info.id) ? sifted.at(info.id).info : info;
  }
  // All that it arrives without. The last copies that an origin lacks of its own origin, its copy lacks too.
  SiftedSnapshot lackOf(const SnapshotInfo& info) const {
    SiftedSnapshot lack = sifted.contains(info.id) ? sifted.at(info.id) : SiftedSnapshot{info};
    lack.spoilt_digest += info.arrival.value_or(PullDates()).spoilt;
    return lack;
  }
  SnapshotInfo newestFor(const SnapshotInfo& base) const {
    return left.contains(base.source) ? left.at(base.source) : base;
  }
};

// A head, or a baseline, that a vault compares with what comes after it.
struct Comparison {
  SnapshotInfo head;
  std::vector<std::string> later;  // ids
  bool is_baseline = false;

  std::string key() const { return head.source + (is_baseline ? ':' : '/'); }
};
// By the head's place in a SnapshotSet.
std::map<size_t, Comparison> comparisonsOf(const State& state);

std::unique_ptr<Worker> makeWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services,
                                   ObjectSink& sink);

}  // namespace sheaf::copy
