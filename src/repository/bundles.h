#pragma once

// A job stores its walkers' packs end to end in few large objects, the bundles. Each run has a pack table, which says
// where its packs lie and what their headers hold. A pack of format 1 is an object of its own, and has no row.
//
// While a run is open its rows are a table of its stages. When it ends they are written to "pack-tables/<run>/",
// which stays for as long as any of the run's packs is in use.

#include "format/pack_place.h"
#include "table/loading_cache.h"
#include "table/reader.h"

namespace sheaf {

// Of an open run's stages.
constexpr uint8_t kPackPlacesTable = 63;

constexpr size_t kBundleKeyBytes = 46;

// A key that nobody else will use.
std::string newBundleKey(const std::string& run);
bool isBundleKey(std::string_view key);

// A pack in a bundle that has been stored.
struct BundledPack {
  std::string key;  // that it would have by itself
  uint64_t offset = 0;
  Bytes header;  // its first kPackHeaderBytes
};

// The key and the value of its row.
std::pair<Bytes, Bytes> packPlaceRow(Sealer& sealer, const std::string& bundle, uint64_t bundle_size,
                                     const BundledPack& pack);

// Writes a run's pack table from the rows that its stages have collected.
void storePackTable(Store& store, Sealer& sealer, const std::string& run, const Table& rows);

// Whether the run has a pack table, and the store has each of its objects or their twins.
bool hasWholePackTable(Store& store, Sealer& sealer, const std::string& run);

// Looks packs up in the tables of their runs, for all fibers of a thread.
class PackTables {
 public:
  PackTables(Store& store, Sealer& sealer);

  // For a run that has no table yet.
  void useOpenRun(const std::string& run, const Table& rows);
  // Nothing if the pack has no row, or the store has not listed its run's table. Throws Error(kDamaged).
  std::optional<PackPlace> find(const PackId& pack);
  // The next find() lists that table again.
  void forget(const PackId& pack);

 private:
  // A run has several if its last stage was repeated. Some may lack rows, but none has a wrong one.
  struct RunTables {
    size_t memoryBytes() const { return bytes; }

    std::vector<std::unique_ptr<TableReader>> readers;
    std::optional<Error> damage;
    size_t bytes = 0;
  };

  std::shared_ptr<const RunTables> load(const std::string& run);

  Store& store_;
  Sealer& sealer_;
  SegmentCache segments_;
  LoadingCache<RunTables> runs_;
  std::string open_run_;
  std::optional<TableReader> open_rows_;
};

}  // namespace sheaf
