#include "format/catalog.h"

#include "table/fixture.h"

namespace sheaf {
namespace {

ObjectRecord randomRecord(std::mt19937_64& random) {
  // Mostly zero, and otherwise of any width.
  const auto number = [&]() -> uint64_t {
    return random() % 3 != 0 ? 0 : random() % 4 == 0 ? UINT64_MAX : random() >> random() % 64;
  };
  const auto small = [&] { return static_cast<uint32_t>(number()); };
  const auto text = [&] { return Bytes(number() % 5, '\xff'); };
  const auto time = [&] { return Time{static_cast<int64_t>(number() << random() % 64), small() % 1000000000}; };
  ObjectRecord record{{static_cast<FileType>(random() % 8), small(), small(), small(), small(), small(), number(),
                       number(), time(), time(), text()},
                      static_cast<ObjectRecord::Data>(random() % 4),
                      random() % 2 == 0,
                      random() % 2 == 0,
                      number(),
                      number(),
                      {{number(), number(), small()}, small(), small(), small()}};
  Layout& layout = record.attributes.layout = {{}, small(), small(), text()};
  while (random() % 2 == 0) layout.extents.push_back({number(), number(), small(), text(), {small(), small()}});
  while (random() % 3 == 0) record.attributes.xattrs.push_back({text(), text()});
  while (random() % 3 == 0) record.spans.push_back({number(), number()});
  return record;
}

TEST(Catalog, ValuesComeBackAsTheyWere) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 50000; ++i) {
    const ObjectRecord record = randomRecord(random);
    ASSERT_TRUE(decodeRecord(encodeRecord(record)) == record) << i;
    const NameRow name{{record.version, record.attempt}, record.attributes.type, record.old};
    ASSERT_TRUE(decodeName(encodeName(name)) == name) << i;
  }
}

TEST(Catalog, ARecordThatIsCutShortIsDamage) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 50; ++i) {
    const Bytes value = encodeRecord(randomRecord(random));
    for (size_t size = 0; size < value.size(); ++size) {
      ASSERT_EQ(errorOf([&] { decodeRecord(value.substr(0, size)); }).fault(), Fault::kDamaged);
    }
  }
}

TEST(Catalog, ANameBeatsAStub) {
  EXPECT_GT(encodeName({{1, 1}, FileType::kRegular, false}), encodeName({{9, 9}, FileType::kBlock, true}));
}

TEST(Catalog, KeysSortByIdAndComeApart) {
  const ObjectId id{1, 0xff};
  const ObjectId parent{7, 8};
  const std::vector<Bytes> keys = {idKey(id),
                                   recordKey(id),
                                   backlinkKey(id, parent, "n"),
                                   chunkKey(id, 1, 0x1ff),
                                   chunkKey(id, 1, 0x200),
                                   listedKey(id, 0, UINT64_MAX),
                                   recordKey({1, 0x100})};
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  EXPECT_EQ(parseObjectKey(keys[2]).parent, parent);
  EXPECT_EQ(parseObjectKey(keys[2]).name, "n");
  EXPECT_EQ(parseObjectKey(keys[3]).second, 0x1ff);
  EXPECT_EQ(parseObjectKey(keys[5]).part, ObjectPart::kListed);
  EXPECT_EQ(keyId(noteKey({Note::kBusy, id})), id);
  EXPECT_EQ(parseNameKey(nameKey(parent, "\xff")), (Place{parent, "\xff"}));
}

}  // namespace
}  // namespace sheaf
