#include "repository/pack.h"

#include <algorithm>
#include <charconv>

#include "base/codec.h"

namespace sheaf {
namespace {

constexpr uint8_t kPackVersion = 1;
constexpr size_t kHeaderTagBytes = 16;
constexpr uint32_t kForwardedBit = 1;

std::string packName(const PackId& pack) {
  return fmt::format("{:016x}/{:016x}-{}", pack.run, pack.writer, pack.number);
}

Bytes contextOf(const PackId& pack, uint32_t block, bool forwarded) {
  return fmt::format("{} {} {}", forwarded ? "extents" : "contents", packName(pack), block);
}

Bytes headerTag(Sealer& sealer, const PackId& pack, ByteView header) {
  return sealer.digest(fmt::format("header {} {}", packName(pack), header)).substr(0, kHeaderTagBytes);
}

// Takes a number and the separator after it off the front.
template <typename Number>
bool takeNumber(std::string_view& text, Number& number, int base) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(std::min<size_t>(text.size(), end - text.data() + 1));
  return error == std::errc();
}

}  // namespace

uint64_t generationOf(std::string_view key) {
  if (!stored::kMovedPacks.has(key)) return 0;
  key.remove_prefix(key.rfind('/') + 1);
  uint64_t generation = 0;
  takeNumber(key, generation, 10);
  return generation;
}

std::string packKey(const PackId& pack) { return stored::kPacks.key(packName(pack)); }

std::string runOfPack(const PackId& pack) { return fmt::format("{:016x}", pack.run); }

std::string movedFolder(const PackId& pack) { return stored::kMovedPacks.folder(packName(pack)); }

std::optional<PackId> parsePackKey(std::string_view key) {
  if (!kindOfKey(key).holds_contents) return std::nullopt;
  std::string_view rest = key.substr(key.find('/') + 1);
  PackId pack;
  if (!takeNumber(rest, pack.run, 16) || !takeNumber(rest, pack.writer, 16) || !takeNumber(rest, pack.number, 10)) {
    return std::nullopt;
  }
  // Other programs leave such names as "KEY.partial".
  const bool moved = key.starts_with(movedFolder(pack)) && generationOf(key) > 0 && key.find('.') == key.npos;
  if (key == packKey(pack) || moved) return pack;
  return std::nullopt;
}

bool isLaterCopy(const PackPlace& place, const PackPlace& other) {
  return std::tie(place.generation, place.bundle) > std::tie(other.generation, other.bundle);
}

std::optional<size_t> findExtent(std::span<const Extent> extents, Extent wanted) {
  const size_t after = std::ranges::upper_bound(extents, wanted.offset, {}, &Extent::offset) - extents.begin();
  if (after == 0) return std::nullopt;
  const Extent& extent = extents[after - 1];
  if (uint64_t{wanted.offset} + wanted.size > uint64_t{extent.offset} + extent.size) return std::nullopt;
  return after - 1;
}

PackHeader::PackHeader(Sealer& sealer, const PackId& pack, ByteView copy) : slots(kMostBlocksInPack) {
  Decoder whole(copy);
  Decoder in(whole.raw(kPackHeaderBytes - kHeaderTagBytes));
  if (whole.raw(kHeaderTagBytes) != headerTag(sealer, pack, in.rest())) {
    fail(Fault::kDamaged, "the header is damaged: it fails authentication");
  }
  if (const uint8_t version = in.byte(); version != kPackVersion) {
    fail(Fault::kNewer, "{} has format version {}, which needs a newer Sheaf", packKey(pack), version);
  }
  uint64_t offset = kPackHeaderBytes;
  for (BlockSlot& slot : slots) {
    slot = {offset, in.fixed32(), in.fixed32(), (in.fixed32() & kForwardedBit) != 0};
    offset += slot.stored_size;
  }
}

PackHeader::PackHeader(const PackPlace& place) : slots(kMostBlocksInPack) {
  const size_t blocks = place.stored_sizes.size();
  if (blocks > slots.size() || blocks != place.content_sizes.size()) Decoder::malformed();
  uint64_t offset = kPackHeaderBytes;
  for (size_t i = 0; i < slots.size(); ++i) {
    slots[i] = i < blocks ? BlockSlot{offset, place.stored_sizes[i], place.content_sizes[i]} : BlockSlot{offset};
    slots[i].forwarded = (place.thinned >> i & 1) != 0;
    offset += slots[i].stored_size;
  }
}

PackPlace PackHeader::describe(PackPlace place) const {
  size_t blocks = slots.size();
  while (blocks > 0 && slots[blocks - 1].stored_size == 0) --blocks;
  for (size_t i = 0; i < blocks; ++i) {
    place.stored_sizes.push_back(slots[i].stored_size);
    place.content_sizes.push_back(slots[i].content_size);
    if (slots[i].forwarded) place.thinned |= uint64_t{1} << i;
  }
  return place;
}

const BlockSlot& PackHeader::slot(uint32_t number) const {
  if (number >= slots.size() || slots[number].stored_size == 0) fail(Fault::kDamaged, "block {} is missing", number);
  return slots[number];
}

ContentBlock::ContentBlock(Sealer& sealer, const PackId& pack, uint32_t number, const BlockSlot& slot, ByteView sealed)
    : plain_(sealer.openContents(contextOf(pack, number, slot.forwarded), sealed)) {
  if (!slot.forwarded) {
    extents_ = {{0, static_cast<uint32_t>(plain_.size())}};
    starts_ = {0};
    return;
  }
  Decoder in(plain_);
  Decoder table(in.sized());
  uint64_t end = 0;
  while (!table.done()) {
    const uint64_t offset = end + table.get<uint32_t>();
    const ByteView bytes = in.raw(table.varint());
    end = offset + bytes.size();
    if (end > UINT32_MAX) Decoder::malformed();
    extents_.push_back({static_cast<uint32_t>(offset), static_cast<uint32_t>(bytes.size())});
    starts_.push_back(bytes.data() - plain_.data());
  }
}

std::optional<ByteView> ContentBlock::find(Extent extent) const {
  const std::optional<size_t> place = findExtent(extents_, extent);
  if (!place) return std::nullopt;
  return ByteView(plain_).substr(starts_[*place] + extent.offset - extents_[*place].offset, extent.size);
}

std::optional<Buffer> ContentBlock::take(Extent extent) && {
  const std::optional<ByteView> bytes = find(extent);
  if (!bytes) return std::nullopt;
  return bytes->size() == plain_.size() ? std::move(plain_) : Buffer(Bytes(*bytes));
}

PackBuilder::PackBuilder(Sealer& sealer, const PackId& pack, Buffer room)
    : sealer_(sealer), pack_(pack), bytes_(std::move(room)) {
  header_.push_back(kPackVersion);
  bytes_.resize(kPackHeaderBytes);
}

void PackBuilder::add(ByteView contents) { seal(contents, contents.size(), false); }

void PackBuilder::addExtents(const ContentBlock& block, std::span<const Extent> extents) {
  addExtents([&](Extent extent) { return block.find(extent).value(); }, extents);
}

void PackBuilder::addExtents(const std::function<ByteView(Extent)>& bytes_of, std::span<const Extent> extents) {
  Bytes table;
  uint32_t end = 0;
  uint32_t content_size = 0;
  for (const Extent& extent : extents) {
    SHEAF_ASSERT(extent.offset >= end);
    Encoder(table).varint(extent.offset - end);
    Encoder(table).varint(extent.size);
    end = extent.offset + extent.size;
    content_size += extent.size;
  }
  Bytes plain;
  Encoder(plain).sized(table);
  for (const Extent& extent : extents) plain += bytes_of(extent);
  seal(plain, content_size, true);
}

void PackBuilder::addSealed(const BlockSlot& slot, ByteView sealed) {
  SHEAF_ASSERT(sealed.size() == slot.stored_size);
  bytes_.resize(bytes_.size() + sealed.size());
  sealed.copy(bytes_.data() + bytes_.size() - sealed.size(), sealed.size());
  addSlot(slot);
}

void PackBuilder::seal(ByteView plain, uint32_t content_size, bool forwarded) {
  const size_t offset = bytes_.size();
  sealer_.sealContents(contextOf(pack_, blocks_, forwarded), plain, bytes_);
  addSlot({offset, static_cast<uint32_t>(bytes_.size() - offset), content_size, forwarded});
}

void PackBuilder::addSlot(const BlockSlot& slot) {
  SHEAF_ASSERT(blocks_ < kMostBlocksInPack);
  ++blocks_;
  Encoder out(header_);
  out.fixed32(slot.stored_size);
  out.fixed32(slot.content_size);
  out.fixed32(slot.forwarded ? kForwardedBit : 0);
}

Buffer PackBuilder::finish() {
  header_.resize(kPackHeaderBytes - kHeaderTagBytes);
  header_ += headerTag(sealer_, pack_, header_);
  header_.copy(bytes_.data(), header_.size());
  return std::move(bytes_);
}

}  // namespace sheaf
