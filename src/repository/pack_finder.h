#pragma once

// Finds a copy of a pack: where the pack tables say, or where an older release stored it by itself.

#include "repository/pack.h"
#include "repository/pack_tables.h"

namespace sheaf {

struct PackCopy {
  size_t memoryBytes() const { return header.slots.size() * sizeof(BlockSlot); }
  uint64_t objectSize() const { return std::max<uint64_t>(bundle_size, header.copySize()); }

  std::string key;
  PackHeader header;
  uint64_t offset = 0;       // in the object
  uint64_t bundle_size = 0;  // if it is in one
  std::string table;         // that has its row, if any
};

// For all fibers of a thread.
class PackFinder {
 public:
  using Reader = std::function<void(const PackCopy&)>;

  PackFinder(Store& store, Sealer& sealer, size_t cache_bytes = kMiB);

  PackTables& tables() { return tables_; }
  // Calls `read` with the latest copy, and with the next if that one has gone or is damaged. Whatever is missing in the
  // end, or unsound, is thrown as an Error(kDamaged) that names its object. The search for the packs of a lost object
  // is made once, and stands for some seconds. So does the news that one is on tape, which is thrown as Offline.
  void reading(const PackId& pack, const Reader& read);
  // Throws likewise, but reads no contents. It asks once for a bundle under "large/", and for no other.
  void requireOnline(const PackId& pack);
  // A copy that is as long as it should be, and in which `judge` finds no damage. Throws likewise.
  PackCopy wholeCopy(const PackId& pack, const std::function<void(const PackHeader&)>& judge = {});
  // Whether a layer has a row of it, or an older release has moved it. That copy may have gone.
  bool isKnown(const PackId& pack);
  // For a new copy, which is to be later than all that there are.
  uint64_t nextGeneration(const PackId& pack);

 private:
  class Search;

  // Of an object that has failed a reader.
  struct Failure {
    Instant until;
    bool missing = false;
    bool searched = false;  // the tables have been listed since, and showed no other copy
    std::optional<uint64_t> offline_size;
  };

  // Some of the copies that an older release has put in a folder.
  struct Moved {
    size_t memoryBytes() const { return keys.size() * 128; }
    std::vector<std::string> keys;
  };

  struct Online {
    static size_t memoryBytes() { return 0; }
  };

  Failure& failureOf(const std::string& key);
  // Runs a call that reads the copy's object, unless that is known to be offline.
  void unlessOffline(const PackCopy& copy, const std::function<void()>& read);
  void search(const PackId& pack, const Reader& visit);
  // The latest first.
  std::vector<std::string> movedCopies(const PackId& pack);

  Store& store_;
  Sealer& sealer_;
  PackTables tables_;
  LoadingCache<PackCopy> copies_;  // that have served last, by their pack
  LoadingCache<PackCopy> whole_;   // objects that are long enough
  LoadingCache<Online> online_{kMiB};
  LoadingCache<Moved> moved_runs_{kMiB};
  std::map<std::string, Failure> failures_;
  Budget searching_{1};
};

}  // namespace sheaf
