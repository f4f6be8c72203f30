#pragma once

// One stored copy of a pack: a header of fixed size, then sealed blocks (docs/format.md).
//
// A backup writes the first copy. Prune may write a smaller one, in which the blocks keep their numbers and forward the
// offsets of what is left in them. Each copy holds all of its pack that any snapshot still needs, so a reader may use
// whichever it finds.

#include <span>

#include "format/pack_place.h"
#include "repository/contents.h"

namespace sheaf {

constexpr size_t kMostBlocksInPack = 64;
constexpr size_t kPackHeaderBytes = 1 + kMostBlocksInPack * 12 + 16;

// Older releases stored packs by themselves: first at packKey(), and later copies in this folder.
std::string movedFolder(const PackId& pack);
// Of such a copy: how often the pack was rewritten before it.
uint64_t generationOf(std::string_view key);
// Orders the copies of one pack. A copy may be deleted only once a later one is known to exist.
bool isLaterCopy(const PackPlace& place, const PackPlace& other);

// Some bytes of a block, at the offsets that they were first written at.
struct Extent {
  uint32_t offset = 0;
  uint32_t size = 0;
  auto operator<=>(const Extent&) const = default;
};

// The place of the one that holds all of `wanted`, among extents that ascend and do not touch.
std::optional<size_t> findExtent(std::span<const Extent> extents, Extent wanted);

struct BlockSlot {
  uint64_t offset = 0;       // in the copy
  uint32_t stored_size = 0;  // 0: there is no such block
  uint32_t content_size = 0;
  bool forwarded = false;  // it holds only some extents
};

struct PackHeader {
  // Throws Error(kDamaged) unless `copy` starts with this pack's header.
  PackHeader(Sealer& sealer, const PackId& pack, ByteView copy);
  explicit PackHeader(const PackPlace& place);
  // Throws Error(kDamaged) if the copy has no such block.
  const BlockSlot& slot(uint32_t number) const;
  uint64_t copySize() const { return slots.back().offset + slots.back().stored_size; }
  // `place`, with the sizes of the blocks.
  PackPlace describe(PackPlace place) const;

  std::vector<BlockSlot> slots;  // kMostBlocksInPack of them
};

// An opened block.
class ContentBlock {
 public:
  // Throws Error(kDamaged).
  ContentBlock(Sealer& sealer, const PackId& pack, uint32_t number, const BlockSlot& slot, ByteView sealed);

  // Nothing if the block does not hold all of it.
  std::optional<ByteView> find(Extent extent) const;
  // Like find(), but gives its bytes away if they are all that is wanted.
  std::optional<Buffer> take(Extent extent) &&;
  const std::vector<Extent>& extents() const { return extents_; }
  size_t memoryBytes() const { return plain_.size() + extents_.size() * (sizeof(Extent) + sizeof(uint32_t)); }

 private:
  Buffer plain_;
  std::vector<Extent> extents_;
  std::vector<uint32_t> starts_;  // of each, in `plain_`
};

// Builds a copy, block after block.
class PackBuilder {
 public:
  // It is built in `room`, which must be empty.
  PackBuilder(Sealer& sealer, const PackId& pack, Buffer room = {});

  const PackId& pack() const { return pack_; }
  uint32_t blocks() const { return blocks_; }
  size_t size() const { return bytes_.size(); }

  void add(ByteView contents);
  // The part of `block` in `extents`, which ascend, do not overlap, and are all there.
  void addExtents(const ContentBlock& block, std::span<const Extent> extents);
  void addExtents(const std::function<ByteView(Extent)>& bytes_of, std::span<const Extent> extents);
  // A block of another copy of this pack, as it is. An empty slot leaves the number unused.
  void addSealed(const BlockSlot& slot, ByteView sealed);
  Buffer finish();

 private:
  void seal(ByteView plain, uint32_t content_size, bool forwarded);
  void addSlot(const BlockSlot& slot);

  Sealer& sealer_;
  PackId pack_;
  uint32_t blocks_ = 0;
  Bytes header_;
  Buffer bytes_;
};

}  // namespace sheaf
