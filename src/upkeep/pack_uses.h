#pragma once

// A scratch table, sorted by pack, of the copies that the store holds and the bytes that snapshots use.

#include "engine/program.h"
#include "format/catalog.h"
#include "format/snapshot.h"
#include "repository/pack.h"
#include "upkeep/versions.h"

namespace sheaf {

struct KnownCopy {
  PackPlace place;  // of a pack that an older release stored by itself, at first only the object and the generation
  // Who has told of it. A later value says more.
  enum Source : uint8_t { kListing, kBundleIndex, kRunsTable, kLayer } source = kListing;
  std::optional<uint64_t> listed_size;  // if it is stored by itself
};

struct PackUse {
  PackId pack;
  std::vector<KnownCopy> copies;  // the latest first
  uint32_t shelf = 0;             // of a source that uses it (repository/joined_bundle.h)
  // By block. Ascending, and no two touch.
  std::map<uint32_t, std::vector<Extent>> extents;
};

// Brings them into that form.
void coalesce(std::vector<Extent>& extents);
uint64_t sizeOf(const std::vector<Extent>& extents);

Bytes blockKey(const PackId& pack, uint32_t block);
// The key of the row for a pack that the store lists by itself. Its value is the object's size.
Bytes listedCopyKey(const PackId& pack, const std::string& object);
void putCopy(Step& step, TableId table, const PackId& pack, const PackPlace& place, KnownCopy::Source source);

// Of each snapshot's source.
std::vector<uint32_t> shelvesOf(const std::vector<SnapshotInfo>& snapshots);

// Runs a task whose state is a VersionRange, and writes the bytes that its rows use to `table`. `every_row` gets all
// rows of each id in one task.
void markUses(SegmentCache& cache, const Task& task, Step& step, TableId table,
              const std::function<void(const Chunk&)>& visit = {}, const RowVisitor& every_row = {},
              const std::vector<uint32_t>& shelves = {});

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
