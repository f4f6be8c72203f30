#pragma once

// Every kind of object that a store holds. docs/format.md has their keys and their bytes.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace sheaf {

struct ObjectKind {
  std::string_view prefix;      // a folder with its '/', or the whole key of a single object
  bool twinned = false;         // it is stored twice (repository/twins.h)
  bool by_run = false;          // its keys go on with the id of the run that wrote them, and prune sweeps them
  bool holds_contents = false;  // of files

  bool has(std::string_view key) const { return prefix.ends_with('/') ? key.starts_with(prefix) : key == prefix; }
  std::string key(std::string_view rest = {}) const { return std::string(prefix).append(rest); }
  std::string folder() const { return key(); }
  // That of one run or source.
  std::string folder(std::string_view owner) const { return key(owner) + '/'; }
};

namespace stored {

inline constexpr ObjectKind kConfig{.prefix = "config", .twinned = true};
inline constexpr ObjectKind kKeys{.prefix = "keys/", .twinned = true};
inline constexpr ObjectKind kLedgerNotes{.prefix = "ledgers/", .twinned = true};
inline constexpr ObjectKind kSnapshots{.prefix = "snapshots/", .twinned = true};
inline constexpr ObjectKind kPacks{.prefix = "packs/", .by_run = true, .holds_contents = true};
// The bundles that a cold repository lets its store move to tape.
inline constexpr ObjectKind kLargeBundles{.prefix = "large/", .by_run = true, .holds_contents = true};
inline constexpr ObjectKind kMovedPacks{.prefix = "moved/", .by_run = true, .holds_contents = true};
inline constexpr ObjectKind kPackTables{.prefix = "pack-tables/", .twinned = true, .by_run = true};
inline constexpr ObjectKind kPackLayers{.prefix = "pack-layers/", .twinned = true};
inline constexpr ObjectKind kPackRows{.prefix = "pack-rows/", .twinned = true};
inline constexpr ObjectKind kSegments{.prefix = "segments/", .twinned = true, .by_run = true};
inline constexpr ObjectKind kManifests{.prefix = "manifests/", .twinned = true, .by_run = true};
inline constexpr ObjectKind kRunStates{.prefix = "runs/", .by_run = true};
inline constexpr ObjectKind kLogCopies{.prefix = "logs/", .by_run = true};
inline constexpr ObjectKind kHistories{.prefix = "history/", .by_run = true};
inline constexpr ObjectKind kParameters{.prefix = "parameters/"};
inline constexpr ObjectKind kResumePoints{.prefix = "resume/"};
inline constexpr ObjectKind kBallots{.prefix = "ballots/"};
inline constexpr ObjectKind kAbandonedRuns{.prefix = "abandoned/"};
inline constexpr ObjectKind kDamageReports{.prefix = "damage/", .twinned = true};
inline constexpr ObjectKind kDamageRows{.prefix = "damage-rows/", .twinned = true};
inline constexpr ObjectKind kCheckPlaces{.prefix = "checks/"};
inline constexpr ObjectKind kFindings{.prefix = "findings/", .twinned = true};
inline constexpr ObjectKind kDrills{.prefix = "drills/"};
inline constexpr ObjectKind kAcceptedFalls{.prefix = "accepted/"};
inline constexpr ObjectKind kReceipts{.prefix = "receipts/", .twinned = true};
inline constexpr ObjectKind kOpenRestores{.prefix = "restores/", .twinned = true};
inline constexpr ObjectKind kPlacedHolds{.prefix = "held/"};
inline constexpr ObjectKind kErasures{.prefix = "erasures/", .twinned = true};
inline constexpr ObjectKind kUnprunedErasures{.prefix = "unpruned/", .twinned = true};
inline constexpr ObjectKind kTrails{.prefix = "trails/", .twinned = true};
inline constexpr ObjectKind kErased{.prefix = "erased/", .twinned = true};
inline constexpr ObjectKind kCopies{.prefix = "copies/"};
inline constexpr ObjectKind kInventories{.prefix = "inventories/"};
inline constexpr ObjectKind kMarkers{.prefix = "markers/"};
inline constexpr ObjectKind kReserve{.prefix = "reserve"};
inline constexpr ObjectKind kReserveFiles{.prefix = "reserve-files/"};

inline constexpr std::array kAll{kConfig,     kKeys,         kLedgerNotes,  kSnapshots,     kPacks,
                                 kMovedPacks, kPackTables,   kSegments,     kManifests,     kRunStates,
                                 kLogCopies,  kHistories,    kParameters,   kAbandonedRuns, kDamageReports,
                                 kDamageRows, kCheckPlaces,  kFindings,     kDrills,        kAcceptedFalls,
                                 kReceipts,   kMarkers,      kReserve,      kReserveFiles,  kPackLayers,
                                 kPackRows,   kOpenRestores, kResumePoints, kErasures,      kUnprunedErasures,
                                 kCopies,     kLargeBundles, kInventories,  kTrails,        kPlacedHolds,
                                 kBallots,    kErased};

}  // namespace stored

// A twin's key, and any that is not Sheaf's, is of a kind with no prefix and no trait.
inline ObjectKind kindOfKey(std::string_view key) {
  for (const ObjectKind& kind : stored::kAll) {
    if (kind.has(key)) return kind;
  }
  return {};
}

constexpr std::string_view kTwinFolder = "twin/";

inline std::string twinKey(std::string_view key) { return std::string(kTwinFolder).append(key); }

// The key of the object that this is, or whose twin it is.
inline std::string_view firstOfPair(std::string_view key) {
  return key.starts_with(kTwinFolder) ? key.substr(kTwinFolder.size()) : key;
}

inline ObjectKind kindOfPair(std::string_view key) { return kindOfKey(firstOfPair(key)); }

// Which of an object and its twin is read.
enum class Copy : uint8_t { kEither, kFirst, kTwin };

}  // namespace sheaf
