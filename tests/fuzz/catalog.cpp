// A stored segment, and what lies inside its seals: blocks, keys, rows and manifests.

#include "format/catalog.h"

#include "format/snapshot.h"
#include "fuzz/fuzz.h"
#include "table/block.h"
#include "table/buffered_sink.h"
#include "table/reader.h"
#include "table/writer.h"

namespace sheaf::fuzz {
namespace {

enum Reader : uint8_t { kSegment, kBlock, kRecord, kName, kObjectKey, kNameKey, kChunk, kNote, kManifest };
constexpr uint64_t kRows = 40;

// A segment of a few blocks, alone in its store.
struct Sample {
  Sample() {
    BufferedSink sink;
    SegmentWriter writer(sealer, sink);
    for (uint64_t i = 0; i < kRows; ++i) writer.add({key(i), value(i), 1});
    table = writer.finish();
    sink.storeIn(*store);
  }
  static Bytes key(uint64_t i) { return nameKey({1, i}, "name"); }
  static Bytes value(uint64_t i) { return fmt::format("{:1000}", i); }

  Sealer sealer{{Bytes(32, 'k')}};
  std::unique_ptr<Store> store = makeMemoryStore();
  Table table;
};

// However the object is damaged, a row that is returned is right, and none is left out.
void readSegment(ByteView input) {
  Sample sample;
  sample.store->put(sample.table.at(0).object, input);
  SegmentCache cache(*sample.store, sample.sealer);
  TableReader reader(cache, sample.table);
  tolerate(Fault::kDamaged, [&] { SHEAF_ASSERT(reader.get(Sample::key(kRows - 1)) == Sample::value(kRows - 1)); });
  uint64_t rows = 0;
  for (Cursor cursor = reader.scan({}); cursor.row() != nullptr; cursor.next(), ++rows) {
    SHEAF_ASSERT(cursor.row()->key == Sample::key(rows) && cursor.row()->value == Sample::value(rows));
  }
  SHEAF_ASSERT(rows == kRows);
}

void readBlock(ByteView input) {
  const Block block{Bytes(input)};
  SHEAF_ASSERT(!block.rows().empty());
  for (const Row& row : block.rows())
    SHEAF_ASSERT(block.floor(Bytes(row.key) + Bytes(row.value)) < block.rows().size());
}

}  // namespace

std::vector<Bytes> seeds() {
  const Sample sample;
  const ObjectId id{1, 2};
  const ObjectRecord record{.attributes = {.type = FileType::kRegular,
                                           .size = 9,
                                           .xattrs = {{"user.a", "b"}},
                                           .layout = {{{9, 1, 1, "pool", {0}}}}},
                            .data = ObjectRecord::kWhole,
                            .content = {{1, 2, 3}, 4, 5, 6},
                            .spans = {{1, 6}}};
  BlockBuilder block;
  block.add({recordKey(id), encodeRecord(record), 1});
  block.add({backlinkKey(id, id, "name"), {}, 2, true});
  return {seedFor(kSegment, sample.store->get(sample.table.at(0).object)),
          seedFor(kBlock, block.finish()),
          seedFor(kRecord, encodeRecord(record)),
          seedFor(kName, encodeName({id, FileType::kRegular})),
          seedFor(kObjectKey, chunkKey(id, 1, 2)),
          seedFor(kNameKey, nameKey(id, "name")),
          seedFor(kChunk, encode(Chunk{9, record.content, record.spans, {.bytes = "digest"}})),
          seedFor(kNote, encode(Note{})),
          seedFor(kManifest, encode(Snapshot{.tables = {{0, sample.table}}}))};
}

void read(uint8_t reader, ByteView input) {
  if (reader == kSegment) readSegment(input);
  if (reader == kBlock) readBlock(input);
  if (reader == kRecord) {
    const Bytes again = encodeRecord(decodeRecord(input));
    SHEAF_ASSERT(encodeRecord(decodeRecord(again)) == again);
  }
  if (reader == kName) SHEAF_ASSERT(decodeName(encodeName(decodeName(input))) == decodeName(input));
  if (reader == kObjectKey) SHEAF_ASSERT(parseObjectKey(input).id == keyId(input));
  if (reader == kNameKey) SHEAF_ASSERT(parseNameKey(input).parent == keyId(input));
  if (reader == kChunk) readRecord<Chunk>(input);
  if (reader == kNote) readRecord<Note>(input);
  if (reader == kManifest) readRecord<Snapshot>(input);
}

}  // namespace sheaf::fuzz
