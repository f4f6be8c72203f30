#pragma once

#include <deque>

#include "base/budget.h"
#include "engine/output.h"
#include "engine/reachability.h"
#include "repository/bundles.h"

namespace sheaf {

// Packs on their way into one object. Each is written soon after it is added, and its memory freed.
class Bundle {
 public:
  Bundle(Store& store, Reachability& reachability, std::string key);

  // It does not wait. `lease` is held for as long as the pack's own memory is.
  void add(Object pack, Budget::Lease lease);
  // No more packs will come. Returns their rows for the pack table.
  RowBuffer close(Sealer& sealer, uint64_t stamp);
  // Returns once it is closed and durable. Throws Error(kNotFound) if the store has dropped its parts.
  void write();
  // After write() has failed or been cancelled: frees the memory here, and the parts in the store if that is easy.
  void dropParts() { unwritten_.clear(); }
  void abort();

  uint64_t size() const { return size_ + gathered_.size(); }
  size_t unwrittenBytes() const { return unwritten_bytes_; }

 private:
  struct Part {
    Buffer bytes;
    Budget::Lease lease;
  };

  // The packs' offsets count from the start of the part.
  void addPart(Part part, std::vector<BundledPack> packs);

  Store& store_;
  Reachability& reachability_;
  std::string key_;
  std::unique_ptr<Upload> upload_;
  std::vector<BundledPack> packs_;
  uint64_t size_ = 0;
  std::deque<Part> unwritten_;
  size_t unwritten_bytes_ = 0;
  // Packs that are too small to be parts.
  Bytes gathered_;
  std::vector<BundledPack> gathered_packs_;
  bool closed_ = false;
  Signal changed_;
};

}  // namespace sheaf
