#pragma once

// A scratch table, sorted by pack, of the copies that the store holds and the bytes that snapshots use.

#include "engine/program.h"
#include "format/catalog.h"
#include "repository/pack.h"
#include "upkeep/versions.h"

namespace sheaf {

struct PackUse {
  PackId pack;
  std::vector<Store::Entry> copies;  // the latest last
  // By block. Ascending, and no two touch.
  std::map<uint32_t, std::vector<Extent>> extents;
};

uint64_t sizeOf(const std::vector<Extent>& extents);

Bytes blockKey(const PackId& pack, uint32_t block);
Bytes copyKey(const PackId& pack, const std::string& object);
PackId packOfKey(ByteView key);

// Runs a task whose state is a VersionRange, and writes the bytes that its rows use to `table`. `every_row` gets all
// rows of each id in one task.
void markUses(SegmentCache& cache, const Task& task, Step& step, TableId table,
              const std::function<void(const Chunk&)>& visit = {}, const RowVisitor& every_row = {});

// Runs a task whose state is a KeyRange: spawns its pieces, or visits its packs, several at a time.
void visitPacks(TableReader& table, const Task& task, Step& step, const std::function<void(const PackUse&)>& visit);

PackUse readPackUse(TableReader& table, const PackId& pack);

// Throws Error(kDamaged) unless each block of a copy is large enough for what is in use of it.
void requireSlots(const PackHeader& header, const PackUse& use);

// For a block of a whole copy. All three throw Error(kDamaged).
ByteView sealedBlock(const BlockSlot& slot, ByteView copy);
ContentBlock openBlock(Sealer& sealer, const PackId& pack, uint32_t number, const BlockSlot& slot, ByteView copy);
void requireExtents(const ContentBlock& block, const std::vector<Extent>& extents);

}  // namespace sheaf
