#include "repository/contents.h"

#include <set>

#include "base/codec.h"
#include "base/retry.h"
#include "format/upkeep.h"
#include "repository/pack_finder.h"
#include "repository/sealed_object.h"
#include "store/offline.h"
#include "table/loading_cache.h"

namespace sheaf {
namespace {

constexpr size_t kBlockBytes = kMiB;
constexpr size_t kPackBytes = 16 * kMiB;
// Four chunks that do not shrink still make one pack.
constexpr size_t kSlackBytes = 4 * kKiB;
constexpr uint32_t kChunksBit = 1U << 31;

}  // namespace

bool holdsChunks(const PackId& pack) { return (pack.number & kChunksBit) != 0; }

struct ContentWriter::State {
  ContentRef add(ByteView bytes) {
    SHEAF_ASSERT(bytes.size() <= kChunkBytes);
    if (bytes.empty()) return {};
    if (block.size() + bytes.size() > kBlockBytes) closeBlock();
    // A chunk must not make the pack outgrow its buffer.
    if (pack && block.empty() && pack->size() + bytes.size() > kPackBytes + kSlackBytes) closePack();
    const PackBuilder& open = openPack();
    const ContentRef ref{open.pack(), open.blocks(), static_cast<uint32_t>(block.size()),
                         static_cast<uint32_t>(bytes.size())};
    if (bytes.size() >= kBlockBytes) {
      addBlock(bytes);
    } else {
      block += bytes;
    }
    return ref;
  }

  void flush() {
    closeBlock();
    if (pack) closePack();
  }

  PackBuilder& openPack() {
    if (pack) return *pack;
    PackId id = parsePackKey(sink.newKey(stored::kPacks)).value();
    id.number |= mark;
    return pack.emplace(sealer, id, sink.takeBuffer(kPackBytes + kBlockBytes));
  }

  void closePack() {
    sink.add(packKey(pack->pack()), pack->finish());
    pack.reset();
  }

  void addBlock(ByteView contents) {
    pack->add(contents);
    if (pack->blocks() == kMostBlocksInPack || pack->size() + kBlockBytes > kPackBytes) closePack();
  }

  void closeBlock() {
    if (!block.empty()) addBlock(block);
    block.clear();
  }

  Sealer& sealer;
  ObjectSink& sink;
  uint32_t mark;  // in the numbers of its packs
  std::optional<PackBuilder> pack;
  Bytes block;
};

ContentWriter::ContentWriter(Sealer& sealer, ObjectSink& sink)
    : files_(new State{sealer, sink, 0}), chunks_(new State{sealer, sink, kChunksBit}) {}
ContentWriter::~ContentWriter() = default;

ContentRef ContentWriter::add(ByteView bytes) { return files_->add(bytes); }

ContentRef ContentWriter::addChunk(ByteView bytes) { return chunks_->add(bytes); }

void ContentWriter::flush() {
  files_->flush();
  chunks_->flush();
}

struct ContentReader::State {
  std::shared_ptr<ContentBlock> loadBlock(const ContentRef& ref) {
    const PackId& pack = ref.pack;
    const uint32_t number = ref.block;
    std::shared_ptr<ContentBlock> block;
    packs.reading(pack, [&](const PackCopy& copy) {
      const BlockSlot& slot = copy.header.slot(number);
      const uint64_t offset = copy.offset + slot.offset;
      const Buffer sealed = ref.size > kBlockBytes ? store.getBulk(copy.key, offset, slot.stored_size)
                                                   : store.getRange(copy.key, offset, slot.stored_size);
      block = std::make_shared<ContentBlock>(sealer, pack, number, slot, sealed);
      if (!block->find({ref.offset, ref.size}))
        fail(Fault::kDamaged, "block {} lacks the bytes at {}", number, ref.offset);
    });
    return block;
  }

  Store& store;
  Sealer& sealer;
  PackFinder packs;
  LoadingCache<ContentBlock> blocks;
  std::set<PackId> lost;  // as holds() has found
  std::set<PackId> noted;
  std::string note;  // the key of the last one
};

ContentReader::ContentReader(Store& store, Sealer& sealer, size_t cache_bytes)
    : state_(new State{store, sealer, PackFinder(store, sealer, cache_bytes / 8),
                       LoadingCache<ContentBlock>(cache_bytes - cache_bytes / 8)}) {}
ContentReader::~ContentReader() = default;

Sealer& ContentReader::sealer() const { return state_->sealer; }

Buffer ContentReader::read(const ContentRef& ref) {
  if (ref.size == 0) return {};
  State& state = *state_;
  const auto load = [&] { return state.loadBlock(ref); };
  const Extent extent{ref.offset, ref.size};
  // Contents of this size have their block to themselves, and nobody else will ask for it.
  if (ref.size < kBlockBytes) {
    const std::shared_ptr<const ContentBlock> block = state.blocks.get(encode(std::pair(ref.pack, ref.block)), load);
    if (const auto bytes = block->find(extent)) return Bytes(*bytes);
  }
  return std::move(*load()).take(extent).value();
}

void ContentReader::noteDamaged(const PackId& pack) {
  constexpr size_t kMostNoted = 1000;
  State& state = *state_;
  if (state.noted.size() == kMostNoted || !state.noted.insert(pack).second) return;
  const std::string earlier = std::exchange(state.note, stored::kFindings.key(randomName()));
  try {
    putSealed(state.store, state.sealer, std::string(state.note),
              CheckRecord{.damaged_packs = {state.noted.begin(), state.noted.end()}});
    if (!earlier.empty()) state.store.remove({earlier});
  } catch (const Error&) {
    // A reader need not be able to write, and must tell of the damage all the same.
    return;
  }
}

std::optional<Store::Entry> ContentReader::offlineHolderOf(const ContentRef& ref) try {
  if (ref.size > 0) tolerate(Fault::kDamaged, [&] { state_->packs.requireOnline(ref.pack); });
  return std::nullopt;
} catch (const Offline& offline) {
  return offline.bundles().front();
}

void ContentReader::useOpenRun(const std::string& run, const Table& places) {
  state_->packs.tables().useOpenRun(run, places);
}

std::optional<PackHolder> ContentReader::holderOf(const ContentRef& ref) {
  // Looking for a lost pack takes several requests, and thousands of files may ask for it.
  constexpr size_t kMostLostPacks = 100'000;
  std::set<PackId>& lost = state_->lost;
  if (lost.contains(ref.pack)) return std::nullopt;
  bool has_pack = false;
  std::optional<PackHolder> holder;
  tolerate(Fault::kDamaged, [&] {
    const PackCopy copy = state_->packs.wholeCopy(ref.pack);
    has_pack = true;
    copy.header.slot(ref.block);
    holder = {copy.key, copy.objectSize(), copy.table};
  });
  if (lost.size() == kMostLostPacks) lost.clear();
  if (!has_pack) lost.insert(ref.pack);
  return holder;
}

}  // namespace sheaf
