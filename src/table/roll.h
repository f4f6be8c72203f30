#pragma once

#include <algorithm>

#include "crypto/sealer.h"
#include "store/store.h"
#include "table/loading_cache.h"
#include "table/table.h"

namespace sheaf {

// Many names in 8 bytes each. It takes one name for another about once in 2^64 / size() tries.
class NameSet {
 public:
  void add(std::string_view name, uint64_t number = 0);
  // After the last add().
  void close() { std::ranges::sort(hashes_); }
  bool contains(std::string_view name, uint64_t number = 0) const;
  size_t memoryBytes() const { return hashes_.size() * sizeof(uint64_t); }

 private:
  std::vector<uint64_t> hashes_;
};

// Store::list() for a folder of segments. Pages follow one another, so one of several is listed in parts, side by side.
void listInParts(Store& store, const std::string& folder, const std::function<void(const Store::Entry&)>& visit);

// Which objects are in the store, for one who asks about many: a folder is listed when it is first asked about, and
// that costs a request for 1,000 objects. A listing may lag, so ask the store itself for what it does not show.
class Roll {
 public:
  explicit Roll(Store& store) : store_(store) {}

  Store& store() { return store_; }
  // With exactly that size. Any number of fibers may ask.
  bool shows(const std::string& key, uint64_t size);

 private:
  Store& store_;
  LoadingCache<NameSet> folders_{SIZE_MAX};
};

// Throws Error(kNotFound) or kDamaged if one of the table's objects that this open run has written is missing or short.
void requireOwnObjects(Sealer& sealer, Roll& roll, const Table& table, const std::string& run);

}  // namespace sheaf
