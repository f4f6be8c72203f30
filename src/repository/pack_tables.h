#pragma once

// Looks packs up: in the repository's table (repository/pack_layers.h), and in those of their runs
// (repository/bundles.h). It reads each once, and keeps what it has read until it is told to look again.

#include "repository/bundles.h"
#include "repository/pack_layers.h"

namespace sheaf {

struct PackRow {
  PackPlace place;
  std::string table;  // a layer's key, or the folder of a run's table
};

struct PackRows {
  std::vector<PackRow> rows;    // the latest copy first
  std::optional<Error> damage;  // of a table, which may have had more
};

// For all fibers of a thread.
class PackTables {
 public:
  PackTables(Store& store, Sealer& sealer);

  // For a run that has no table yet.
  void useOpenRun(const std::string& run, const Table& rows);
  PackRows inLayers(const PackId& pack);
  PackRows inRunsTable(const PackId& pack);
  // The first that those two give. Throws Error(kDamaged) if there is none, and a table is damaged.
  std::optional<PackPlace> latest(const PackId& pack);

  // What prune has noted of an object that it removed.
  std::optional<Farewell> farewellOf(const std::string& object);
  std::vector<std::string> layerKeys();

  // Returns whether they are others now.
  bool listLayersAgain();
  // The next lookup lists that table again.
  void forgetRunsTable(const PackId& pack);

 private:
  struct Roots {
    size_t memoryBytes() const { return bytes; }

    std::vector<std::string> listed;
    std::map<std::string, std::shared_ptr<TableReader>> readers;  // of those that could be read
    std::optional<Error> damage;
    size_t bytes = 0;
  };

  std::shared_ptr<const Roots> load(std::vector<std::string> keys, const Roots& known);
  std::shared_ptr<const Roots> layers();

  Store& store_;
  Sealer& sealer_;
  SegmentCache segments_;
  std::shared_ptr<const Roots> layers_;
  Budget listing_{1};
  LoadingCache<Roots> runs_;
  std::string open_run_;
  std::optional<TableReader> open_rows_;
};

}  // namespace sheaf
