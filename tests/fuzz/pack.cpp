// A stored pack, the forwarding table inside a block that prune has rewritten, and packs' keys.

#include "repository/pack.h"

#include "fuzz/fuzz.h"

namespace sheaf::fuzz {
namespace {

enum Reader : uint8_t { kPack, kForwardedBlock, kKey };
constexpr PackId kId{1, 2, 3};
constexpr uint32_t kBlocks = 3;
constexpr uint32_t kBlockBytes = 400;

MasterKey key() { return {Bytes(32, 'k')}; }
Bytes contents(uint32_t block) { return fmt::format("{:{}}", block, kBlockBytes); }

// However the object is damaged, contents that are returned are right.
void readPack(ByteView input) {
  Sealer sealer(key());
  const std::unique_ptr<Store> store = makeMemoryStore();
  store->put(packKey(kId), input);
  ContentReader reader(*store, sealer);
  for (uint32_t block = 0; block < kBlocks; ++block) {
    SHEAF_ASSERT(reader.read({kId, block, 0, kBlockBytes}) == contents(block));
  }
}

void readForwardedBlock(ByteView input) {
  Sealer sealer(key());
  const Bytes sealed = sealer.seal(fmt::format("extents {} 0", packKey(kId).substr(sizeof "packs")), input);
  const ContentBlock block(sealer, kId, 0, {.forwarded = true}, sealed);
  for (const uint32_t offset : {0U, 1U, 5U, 20U, 300U, UINT32_MAX}) {
    for (const uint32_t size : {0U, 1U, 3U, UINT32_MAX}) {
      const std::optional<ByteView> found = block.find({offset, size});
      SHEAF_ASSERT(!found || (found->size() == size && input.find(*found) != ByteView::npos));
    }
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  Sealer sealer(key());
  PackBuilder pack(sealer, kId);
  for (uint32_t block = 0; block < kBlocks; ++block) pack.add(contents(block));
  // Two extents, each as its gap and its size, and then their bytes.
  return {seedFor(kPack, pack.finish()),
          seedFor(kForwardedBlock,
                  "\x04\x05\x03\x0c\x02"
                  "abcde"),
          seedFor(kKey, packKey(kId)), seedFor(kKey, movedFolder(kId) + "1-0123456789abcdef")};
}

void read(uint8_t reader, ByteView input) {
  if (reader == kPack) readPack(input);
  if (reader == kForwardedBlock) readForwardedBlock(input);
  if (reader == kKey && parsePackKey(input))
    SHEAF_ASSERT(parsePackKey(packKey(*parsePackKey(input))) == parsePackKey(input));
}

}  // namespace sheaf::fuzz
