#include "upkeep/pack_uses.h"

#include <algorithm>

#include "base/budget.h"
#include "engine/partition.h"
#include "repository/joined_bundle.h"

namespace sheaf {
namespace {

// A key is the pack, then one of these. A copy's goes on with its source and its object's key. A use's goes on with the
// block, the shelf and a random number, and has extents as the value.
constexpr uint8_t kCopyRow = 0;
constexpr uint8_t kUseRow = 1;
constexpr uint64_t kRowsInTask = 1024;
constexpr size_t kFanOut = 64;
constexpr size_t kPacksAtOnce = 16;

// `extents` ascend by offset.
void extend(std::vector<Extent>& extents, Extent next) {
  if (extents.empty() || next.offset > extents.back().offset + extents.back().size) return extents.push_back(next);
  extents.back().size = std::max(extents.back().size, next.offset + next.size - extents.back().offset);
}

Bytes copyKey(const PackId& pack, KnownCopy::Source source, const std::string& object) {
  return packRowKey(pack) + static_cast<char>(kCopyRow) + static_cast<char>(source) + object;
}

// They come in the order of their sources.
void addCopy(PackUse& use, Decoder& key, ByteView value) {
  const auto source = static_cast<KnownCopy::Source>(key.byte());
  const ByteView object = key.rest();
  auto copy = std::ranges::find(use.copies, object, [](const KnownCopy& each) { return each.place.bundle; });
  if (copy == use.copies.end()) copy = use.copies.emplace(copy);
  copy->source = source;
  if (source == KnownCopy::kListing) {
    copy->place = {.bundle = std::string(object), .generation = generationOf(object)};
    copy->listed_size = decode<uint64_t>(value);
  } else {
    copy->place = decode<PackPlace>(value);
  }
}

// Reads all rows of the pack that the cursor is on.
PackUse takePack(Cursor& cursor) {
  const Bytes prefix(cursor.row()->key.substr(0, kPackRowKeyBytes));
  PackUse use{packOfKey(prefix)};
  for (; cursor.row() != nullptr && cursor.row()->key.starts_with(prefix); cursor.next()) {
    Decoder key(cursor.row()->key.substr(kPackRowKeyBytes));
    if (key.byte() == kCopyRow) {
      addCopy(use, key, cursor.row()->value);
    } else {
      std::vector<Extent>& extents = use.extents[key.fixed32()];
      use.shelf = key.fixed32();
      for (const Extent& extent : decode<std::vector<Extent>>(cursor.row()->value)) extents.push_back(extent);
    }
  }
  for (auto& [block, extents] : use.extents) coalesce(extents);
  std::ranges::sort(use.copies, isLaterCopy, &KnownCopy::place);
  return use;
}

}  // namespace

void coalesce(std::vector<Extent>& extents) {
  std::vector<Extent> all = std::exchange(extents, {});
  std::ranges::sort(all);
  for (const Extent& extent : all) extend(extents, extent);
}

uint64_t sizeOf(const std::vector<Extent>& extents) {
  uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.size;
  return size;
}

Bytes blockKey(const PackId& pack, uint32_t block) {
  Bytes key = packRowKey(pack);
  Encoder out(key);
  out.byte(kUseRow);
  out.fixed32(block);
  return key;
}

Bytes listedCopyKey(const PackId& pack, const std::string& object) {
  return copyKey(pack, KnownCopy::kListing, object);
}

void putCopy(Step& step, TableId table, const PackId& pack, const PackPlace& place, KnownCopy::Source source) {
  step.put(table, copyKey(pack, source, place.bundle), encode(place));
}

std::vector<uint32_t> shelvesOf(const std::vector<SnapshotInfo>& snapshots) {
  std::vector<uint32_t> shelves;
  shelves.reserve(snapshots.size());
  for (const SnapshotInfo& info : snapshots) shelves.push_back(shelfOf(info.source));
  return shelves;
}

void markUses(SegmentCache& cache, const Task& task, Step& step, TableId table,
              const std::function<void(const Chunk&)>& visit, const RowVisitor& every_row,
              const std::vector<uint32_t>& shelves) {
  // Files with close ids were mostly stored together, so few rows come of many files.
  std::map<std::pair<PackId, uint32_t>, std::vector<Extent>> blocks;
  uint32_t shelf = 0;  // a task has one source's rows
  scanVersionRows(cache, task, every_row ? kIdBytes : 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    if (every_row) every_row(row, snapshots);
    const Chunk piece = pieceOf(row);
    if (piece.content.size == 0) return;
    if (blocks.empty() && !shelves.empty()) shelf = shelves.at(snapshots.places().front());
    if (visit) visit(piece);
    const ContentRef& content = piece.content;
    blocks[{content.pack, content.block}].push_back({content.offset, content.size});
  });
  const uint64_t unique = randomNumber();
  for (auto& [block, extents] : blocks) {
    coalesce(extents);
    Bytes key = blockKey(block.first, block.second);
    Encoder(key).fixed32(shelf);
    Encoder(key).fixed64(unique);
    step.put(table, key, encode(extents));
  }
}

void visitPacks(TableReader& table, const Task& task, Step& step, const std::function<void(const PackUse&)>& visit) {
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(table, range, {task.kind, kRowsInTask, kPackRowKeyBytes, task.weight, kFanOut}, step)) return;
  Cursor cursor = table.scan(range);
  Budget turn(1);
  const auto next = [&] {
    const Budget::Lease lease = turn.take();
    return cursor.row() != nullptr ? std::optional(takePack(cursor)) : std::nullopt;
  };
  parallelFor(kPacksAtOnce, kPacksAtOnce, [&](size_t) {
    while (const std::optional<PackUse> use = next()) visit(*use);
  });
}

PackUse readPackUse(TableReader& table, const PackId& pack) {
  Cursor cursor = table.scan(prefixRange(packRowKey(pack)));
  return cursor.row() != nullptr ? takePack(cursor) : PackUse{pack};
}

void requireSlots(const PackHeader& header, const PackUse& use) {
  for (const auto& [number, extents] : use.extents) {
    const BlockSlot& slot = header.slot(number);
    const uint64_t needed = slot.forwarded ? sizeOf(extents) : extents.back().offset + extents.back().size;
    if (needed > slot.content_size) fail(Fault::kDamaged, "block {} lacks some bytes", number);
  }
}

ByteView sealedBlock(const BlockSlot& slot, ByteView copy) {
  if (slot.offset + slot.stored_size > copy.size()) fail(Fault::kDamaged, "it is cut short");
  return copy.substr(slot.offset, slot.stored_size);
}

ContentBlock openBlock(Sealer& sealer, const PackId& pack, uint32_t number, const BlockSlot& slot, ByteView copy) {
  yieldIfBusy();
  return {sealer, pack, number, slot, sealedBlock(slot, copy)};
}

void requireExtents(const ContentBlock& block, const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    if (!block.find(extent)) fail(Fault::kDamaged, "some bytes of a block are missing");
  }
}

}  // namespace sheaf
