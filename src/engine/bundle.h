#pragma once

#include <deque>

#include "base/budget.h"
#include "engine/output.h"
#include "engine/part_window.h"
#include "engine/reachability.h"
#include "engine/uplink.h"
#include "repository/bundles.h"

namespace sheaf {

// Packs on their way into one object. Each is written soon after it is added, and its memory freed.
class Bundle {
 public:
  Bundle(Store& store, Reachability& reachability, Uplink& uplink, PartWindow& window, std::string key);

  // It does not wait. `lease` is held for as long as the pack's own memory is.
  void add(Object pack, Budget::Lease lease);
  // No more packs will come.
  void end();
  // The same, and returns their rows for the pack table.
  RowBuffer close(Sealer& sealer, uint64_t stamp);
  // Returns once it is closed and durable. Throws Error(kNotFound) if the store has dropped its parts.
  void write();
  // After write() has failed or been cancelled: frees the memory here, and the parts in the store if that is easy.
  void dropParts() { unwritten_.clear(); }
  void abort();

  uint64_t size() const { return size_ + gathered_.size(); }
  size_t unwrittenBytes() const { return unwritten_bytes_; }
  bool takesPartsSideBySide() const { return upload_->evenPartBytes() > 0; }
  bool isForTape() const { return stored::kLargeBundles.has(key_); }
  bool hasEnded() const { return ended_; }

 private:
  struct Part {
    Buffer bytes;
    Budget::Lease lease;
    bool is_copy = false;
  };

  // One of the store's even parts, and what holds its memory.
  struct Cut {
    std::vector<ByteView> pieces;
    std::vector<std::shared_ptr<Part>> parts;
    size_t size = 0;
  };

  // The packs' offsets count from the start of the part.
  void addPart(Part part, std::vector<BundledPack> packs);
  void send(size_t bytes, absl::FunctionRef<void()> call);
  void writeInTurn();
  void writeSideBySide();
  Cut cut(size_t bytes);
  void copyRest();

  Store& store_;
  Reachability& reachability_;
  Uplink& uplink_;
  PartWindow& window_;
  std::string key_;
  std::unique_ptr<Upload> upload_;
  std::vector<BundledPack> packs_;
  uint64_t size_ = 0;
  std::deque<std::shared_ptr<Part>> unwritten_;
  size_t cut_bytes_ = 0;  // of the first of those
  size_t unwritten_bytes_ = 0;
  // Packs that are too small to be parts.
  Bytes gathered_;
  std::vector<BundledPack> gathered_packs_;
  bool ended_ = false;
  Signal changed_;
};

}  // namespace sheaf
