#include "upkeep/prune/compact.h"

#include "upkeep/pack_merger.h"
#include "upkeep/scratch.h"

namespace sheaf {

uint64_t unusedBytes(const PackHeader& header, const PackUse& use) {
  uint64_t unused = header.copySize() - kPackHeaderBytes;
  for (const auto& [number, extents] : use.extents) {
    const BlockSlot& slot = header.slot(number);
    if (sizeOf(extents) > slot.content_size) fail(Fault::kDamaged, "block {} lacks some bytes", number);
    unused -= slot.stored_size * sizeOf(extents) / slot.content_size;
  }
  return unused;
}

Bytes compactCopy(Sealer& sealer, const PackUse& use, const PackHeader& header, ByteView copy) {
  PackBuilder compacted(sealer, use.pack);
  for (const auto& [number, extents] : use.extents) {
    const BlockSlot& slot = header.slot(number);
    const ContentBlock block = openBlock(sealer, use.pack, number, slot, copy);
    requireExtents(block, extents);
    while (compacted.blocks() < number) compacted.addSealed({}, {});
    if (sizeOf(extents) == slot.content_size) {
      compacted.addSealed(slot, sealedBlock(slot, copy));
    } else {
      compacted.addExtents(block, extents);
    }
  }
  return Bytes(ByteView(compacted.finish()));
}

Bytes readCompacted(Repository& repository, PackFinder& finder, const PackUse& use) {
  Bytes compacted;
  const auto read = [&](const PackCopy& copy) {
    const Bytes bytes = repository.store().getRange(copy.key, copy.offset, copy.header.copySize());
    compacted = compactCopy(repository.sealer(), use, copy.header, bytes);
  };
  std::exception_ptr damage;
  try {
    finder.reading(use.pack, read);
    return compacted;
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    damage = std::current_exception();
  }
  PackMerger merger(repository.sealer(), use);
  merger.gather(repository.store(), finder);
  const Bytes merged = merger.merged();
  const PackHeader header(repository.sealer(), use.pack, merged);
  if (damageIn([&] { compacted = compactCopy(repository.sealer(), use, header, merged); }))
    std::rethrow_exception(damage);
  return compacted;
}

}  // namespace sheaf
