#include "upkeep/check/pack_reading.h"

#include <algorithm>

#include "browse/file_reader.h"
#include "store/unserved.h"
#include "upkeep/pack_merger.h"
#include "upkeep/scratch.h"

namespace sheaf::check {
namespace {

Extent extentOf(const Chunk& piece) { return {piece.content.offset, piece.content.size}; }

// Takes those that the block holds out of `pieces`, since a reader looks no further. Returns those that do not match.
std::vector<Chunk> judge(Sealer& sealer, const ContentBlock& block, std::vector<Chunk>& pieces) {
  std::vector<Chunk> altered;
  std::erase_if(pieces, [&](const Chunk& piece) {
    const std::optional<ByteView> bytes = block.find(extentOf(piece));
    if (bytes && !matchesDigest(sealer, piece, *bytes)) altered.push_back(piece);
    return bytes.has_value();
  });
  return altered;
}

class PackReading {
 public:
  PackReading(Repository& repository, const PackUse& use, PackDigests digests)
      : repository_(repository), use_(use), unjudged_(std::move(digests)) {}

  // Whether no further copy is needed.
  bool add(const PackCopy& copy) {
    const PackLosses found = read(copy);
    if (!losses_ || found.used.empty()) losses_ = found;
    std::erase_if(losses_->used, [&](const auto& lost) { return !found.used.contains(lost.first); });
    for (auto& [number, loss] : losses_->used) {
      const Loss& here = found.used.at(number);
      if (sizeOf(here.held) > sizeOf(loss.held)) loss.held = here.held;
      if (here.unserved) loss = {here.message, loss.held, {}, /*unserved=*/true};
    }
    return losses_->used.empty();
  }

  bool hasRead() const { return losses_.has_value(); }

  // Unless a copy was found, all is lost for this reason.
  void giveUp(const Error& error) {
    if (losses_) return;
    PackLosses& all = losses_.emplace();
    for (const auto& [number, extents] : use_.extents)
      all.used[number] = {.message = error.what(), .unserved = isUnserved(error)};
  }

  PackLosses finish() {
    PackLosses losses = std::move(losses_).value();
    for (const auto& [number, loss] : altered_)
      losses.used.try_emplace(number, loss).first->second.altered = loss.altered;
    losses.bytes_read = bytes_read_;
    return losses;
  }

 private:
  PackLosses read(const PackCopy& copy) {
    std::string unserved;
    const Bytes bytes = readByRanges(repository_.store(), copy, &unserved);
    bytes_read_ += bytes.size();
    const auto lossOf = [&](uint32_t number, const std::vector<Extent>& extents) -> std::optional<Loss> {
      std::optional<ContentBlock> block;
      const auto damage = damageIn([&] {
        block = openBlock(repository_.sealer(), use_.pack, number, copy.header.slot(number), bytes);
        compareDigests(copy, number, *block);
        requireExtents(*block, extents);
      });
      if (!damage) return std::nullopt;
      if (!block && !unserved.empty()) return Loss{.message = unserved, .unserved = true};
      return Loss{fmt::format("{}: {}", copy.key, *damage), block ? block->extents() : std::vector<Extent>()};
    };
    PackLosses losses;
    for (const auto& [number, extents] : use_.extents) {
      if (const auto loss = lossOf(number, extents)) losses.used[number] = *loss;
    }
    for (uint32_t number = 0; number < kMostBlocksInPack; ++number) {
      if (copy.header.slots[number].stored_size == 0 || use_.extents.contains(number)) continue;
      if (const auto loss = lossOf(number, {}); loss && !loss->unserved) losses.unused.push_back(loss->message);
    }
    if (losses.used.empty() && losses.unused.empty() && unserved.empty()) {
      if (const auto damage = damageIn([&] { PackHeader(repository_.sealer(), use_.pack, bytes).copySize(); }))
        losses.unused.push_back(fmt::format("{}: {}", copy.key, *damage));
    }
    losses.object = {copy.key, copy.objectSize()};
    return losses;
  }

  void compareDigests(const PackCopy& copy, uint32_t number, const ContentBlock& block) {
    const std::vector<Chunk> altered = judge(repository_.sealer(), block, unjudged_[number]);
    if (altered.empty()) return;
    Loss& loss = altered_[number];
    loss.message =
        fmt::format("{}: block {} is authentic, but its contents do not match their digests", copy.key, number);
    loss.held = use_.extents.at(number);
    loss.altered.insert(loss.altered.end(), altered.begin(), altered.end());
  }

  Repository& repository_;
  const PackUse& use_;
  PackDigests unjudged_;
  std::optional<PackLosses> losses_;  // in all copies so far
  std::map<uint32_t, Loss> altered_;
  uint64_t bytes_read_ = 0;
};

}  // namespace

bool Loss::takes(const Chunk& piece) const {
  return !findExtent(held, extentOf(piece)) || std::ranges::count(altered, piece) > 0;
}

PackLosses findLosses(Repository& repository, PackFinder& finder, const PackUse& use, PackDigests digests) {
  PackReading reading(repository, use, std::move(digests));
  try {
    finder.reading(use.pack, [&](const PackCopy& copy) {
      if (!reading.add(copy)) Decoder::malformed();
    });
  } catch (const Error& error) {
    // That a further copy is on tape excuses no damage.
    if (error.fault() != Fault::kDamaged && (error.fault() != Fault::kArchived || !reading.hasRead())) throw;
    reading.giveUp(error);
  }
  return reading.finish();
}

PackLosses findLosses(Repository& repository, const PackCopy& copy, const PackUse& use, PackDigests digests) {
  PackReading reading(repository, use, std::move(digests));
  reading.add(copy);
  return reading.finish();
}

bool matchesDigests(Sealer& sealer, const PackId& pack, ByteView copy, PackDigests digests) {
  const PackHeader header(sealer, pack, copy);
  for (auto& [number, pieces] : digests) {
    if (number >= header.slots.size() || header.slots[number].stored_size == 0) continue;
    if (!judge(sealer, openBlock(sealer, pack, number, header.slots[number], copy), pieces).empty()) return false;
  }
  return true;
}

}  // namespace sheaf::check
