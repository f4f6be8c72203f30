#pragma once

// Finds a copy of a pack: in its bundle, under its own key, or where prune has moved it.

#include "repository/bundles.h"
#include "repository/pack.h"

namespace sheaf {

struct PackCopy {
  size_t memoryBytes() const { return header.slots.size() * sizeof(BlockSlot); }
  uint64_t objectSize() const { return std::max<uint64_t>(bundle_size, header.copySize()); }

  std::string key;
  PackHeader header;
  uint64_t offset = 0;       // in the object
  uint64_t bundle_size = 0;  // if it is in one
};

// For all fibers of a thread.
class PackFinder {
 public:
  PackFinder(Store& store, Sealer& sealer, size_t cache_bytes = kMiB);

  PackTables& tables() { return tables_; }
  // Calls `read` with a copy, and again with another if that one vanishes or is damaged. Whatever is missing in the
  // end, or unsound, is thrown as an Error(kDamaged) that names the pack.
  void reading(const PackId& pack, const std::function<void(const PackCopy&)>& read);
  // A copy that is as long as it should be, and in which `judge` finds no damage. Throws likewise.
  PackCopy wholeCopy(const PackId& pack, const std::function<void(const PackHeader&)>& judge = {});

  // The key of the pack's latest copy outside a bundle, or else packKey().
  std::string latestKey(const PackId& pack);

 private:
  enum class Probe : uint8_t { kFirst, kAgain };

  // Throws Error(kNotFound) if there is none, or it has just been replaced.
  PackCopy find(const PackId& pack, Probe look);
  PackCopy findOutsideBundles(const PackId& pack);
  // The latest first.
  std::vector<std::string> movedCopies(const PackId& pack);

  Store& store_;
  Sealer& sealer_;
  PackTables tables_;
  LoadingCache<PackCopy> copies_;
  // Objects whose last byte has been read.
  LoadingCache<PackCopy> whole_;
};

}  // namespace sheaf
