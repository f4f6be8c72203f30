#pragma once

// A bundle that prune, copy or a repair writes, of packs from any runs. It ends in an index of them. So whoever finds
// one that no layer describes can tell what it holds, and nobody need ask whether its writer is still at work.
//
// Its key is that of a run's bundle, but for a made-up run: the shelf. The packs of one source share a shelf, so that
// its nights list one folder for them.

#include "repository/bundles.h"
#include "repository/pack.h"
#include "store/wariness.h"

namespace sheaf {

uint32_t shelfOf(std::string_view source);
std::string shelfFolder(uint32_t shelf);
bool isJoinedBundle(std::string_view key);

using PlacedPacks = std::vector<std::pair<PackId, PackPlace>>;

// Throws Error(kDamaged).
PlacedPacks readBundleIndex(Store& store, Sealer& sealer, const Store::Entry& bundle);

// For one fiber. It holds one part in memory. A call that has thrown ends it, and its packs must be added to another.
class JoinedBundle {
 public:
  // Writers close one once it has about so many bytes.
  static constexpr uint64_t kWantedBytes = 256 * kMiB;

  // If `wariness` is wary now, the packs go into several bundles of one part each. It must outlive this.
  JoinedBundle(Store& store, Sealer& sealer, uint32_t shelf, const ObjectKind& kind = stored::kPacks,
               Wariness* wariness = nullptr);

  // Of the last bundle, if there are several.
  const std::string& key() const { return key_; }
  bool empty() const { return packs_.empty(); }
  // `copy` starts with its header.
  void add(const PackId& pack, ByteView copy, uint64_t generation);
  // Makes it durable.
  PlacedPacks finish();
  // After that. Throws Error(kNotFound) if it has gone.
  bool readsBack(const std::function<void()>& after_part);

 private:
  struct Part {
    std::string key;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t hash = 0;
  };

  void beginBundle();
  void endBundle();
  void writePart(bool last);

  Store& store_;
  Sealer& sealer_;
  uint32_t shelf_;
  ObjectKind kind_;
  Wariness* wariness_;
  bool is_wary_;
  PlacedPacks stored_;  // in the bundles that have ended
  std::string key_;
  std::unique_ptr<Upload> upload_;
  PlacedPacks packs_;
  std::vector<Part> parts_;
  Bytes open_;
  uint64_t open_offset_ = 0;
};

}  // namespace sheaf
