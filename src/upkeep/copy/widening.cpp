#include "upkeep/copy/widening.h"

#include "upkeep/prune/compact.h"

namespace sheaf::copy {
namespace {

// Far more than a backup puts into one block.
constexpr size_t kMostWideBytes = 16 * kMiB;

struct WideBlock {
  Bytes plain;  // by offset
  std::vector<Extent> extents;

  void overlay(Sealer& sealer, const PackUse& use, ByteView copy, uint32_t number) {
    const auto used = use.extents.find(number);
    if (used == use.extents.end()) return;
    const PackHeader header(sealer, use.pack, copy);
    const ContentBlock block = openBlock(sealer, use.pack, number, header.slot(number), copy);
    requireExtents(block, used->second);
    for (const Extent& extent : used->second) {
      const size_t end = size_t{extent.offset} + extent.size;
      if (end > kMostWideBytes) fail(Fault::kDamaged, "block {} of {} is too large", number, packKey(use.pack));
      plain.resize(std::max(plain.size(), end));
      plain.replace(extent.offset, extent.size, block.find(extent).value());
      extents.push_back(extent);
    }
    coalesce(extents);
  }
};

}  // namespace

Bytes widenedPack(Sealer& sealer, const PackUse& present, ByteView own, const PackUse& wanted, ByteView fetched) {
  PackBuilder pack(sealer, wanted.pack);
  const uint32_t last = std::max(present.extents.rbegin()->first, wanted.extents.rbegin()->first);
  for (uint32_t number = 0; number <= last; ++number) {
    WideBlock block;
    block.overlay(sealer, wanted, fetched, number);
    // Last, so that the origin changes no byte that an earlier snapshot reads.
    block.overlay(sealer, present, own, number);
    const auto bytesOf = [&](Extent extent) { return ByteView(block.plain).substr(extent.offset, extent.size); };
    block.extents.empty() ? pack.addSealed({}, {}) : pack.addExtents(bytesOf, block.extents);
  }
  Bytes widened{ByteView(pack.finish())};
  // Nor may it make the pack one that readers refuse.
  compactCopy(sealer, present, PackHeader(sealer, present.pack, widened), widened);
  return widened;
}

}  // namespace sheaf::copy
