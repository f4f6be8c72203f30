#include "repository/pack.h"
#include "repository/sealed_object.h"
#include "table/fixture.h"

namespace sheaf {
namespace {

struct Packs {
  ContentRef write(ByteView bytes) {
    const ContentRef ref = writer.add(bytes);
    writer.flush();
    sink.storeIn(store);
    return ref;
  }
  Error errorReading(const ContentRef& ref) {
    return errorOf([&] { ContentReader(store, sealer).read(ref); });
  }

  WatchedStore store;
  Sealer sealer{testKey()};
  BufferedSink sink;
  ContentWriter writer{sealer, sink};
};

TEST(Contents, ComeBackAndShareTheirReads) {
  simulate(1, [] {
    Packs packs;
    std::vector<std::pair<ContentRef, Bytes>> files;
    for (size_t i = 0; i < 3000; ++i) {
      const size_t size = i % 500 == 7 ? kChunkBytes : i % 500 == 9 ? kMiB - 1 : randomNumber() % 9000;
      Bytes bytes = randomBytes(size);
      files.emplace_back(packs.writer.add(bytes), bytes);
    }
    packs.write("last");
    packs.store.list("packs/", [](const Store::Entry& pack) { EXPECT_LT(pack.size, 17 * kMiB); });
    ContentReader reader(packs.store, packs.sealer);
    parallelFor(files.size(), 64, [&](size_t i) { EXPECT_TRUE(reader.read(files[i].first) == files[i].second); });
    EXPECT_LT(packs.store.reads, 50);
  });
}

TEST(Contents, ALostPackIsLookedForOnce) {
  simulate(1, [] {
    Packs packs;
    const ContentRef ref = packs.write("lost");
    packs.store.remove(listKeys(packs.store, "packs/"));
    ContentReader reader(packs.store, packs.sealer);
    EXPECT_FALSE(reader.holds(ref));
    packs.store.before = [](auto call, auto& key) { ADD_FAILURE() << call << ' ' << key; };
    EXPECT_FALSE(reader.holds(ref));
  });
}

TEST(Contents, BlocksThatCompressAwayStillFitTheHeader) {
  simulate(1, [] {
    Packs packs;
    const Bytes zeros(kMiB, '\0');
    for (size_t i = 0; i < kMostBlocksInPack; ++i) packs.writer.add(zeros);
    EXPECT_EQ(ContentReader(packs.store, packs.sealer).read(packs.write("next")), "next");
    EXPECT_EQ(listKeys(packs.store, "packs/").size(), 2);
  });
}

TEST(Contents, EveryKindOfDamageIsNamed) {
  simulate(1, [] {
    Packs packs;
    const ContentRef ref = packs.write("some bytes");
    const std::string key = packKey(ref.pack);
    const Bytes sound = packs.store.get(key);
    const auto expectDamage = [&](const ContentRef& wanted) {
      const Error error = packs.errorReading(wanted);
      EXPECT_EQ(error.fault(), Fault::kDamaged);
      EXPECT_THAT(error.what(), testing::HasSubstr(key));
      packs.store.replace(key, sound);
    };
    for (size_t offset = 0; offset < sound.size(); ++offset) {
      packs.store.flip(key, offset);
      expectDamage(ref);
      packs.store.replace(key, sound.substr(0, offset));
      expectDamage(ref);
    }
    packs.store.replace(key, packs.store.get(packKey(packs.write("same sizes").pack)));
    expectDamage(ref);
    packs.store.remove({key});
    expectDamage(ref);
    expectDamage({ref.pack, 1, 0, 1});
    expectDamage({ref.pack, 1000, 0, 1});
    expectDamage({ref.pack, 0, 5, 6});
  });
}

TEST(Contents, AReaderFollowsAPackThatMovesUnderIt) {
  simulate(1, [] {
    Packs packs;
    const ContentRef first = packs.writer.add(Bytes(kMiB, 'a'));
    const ContentRef dead = packs.writer.add("dead");
    const ContentRef live = packs.write("live");
    ContentReader reader(packs.store, packs.sealer);
    reader.read(first);

    const std::string key = packKey(live.pack);
    const Bytes old = packs.store.get(key);
    const BlockSlot slot = PackHeader(packs.sealer, live.pack, old).slots[1];
    PackBuilder copy(packs.sealer, live.pack);
    copy.addSealed({}, {});
    copy.addExtents({packs.sealer, live.pack, 1, slot, old.substr(slot.offset)},
                    std::vector<Extent>{{live.offset, live.size}});
    packs.store.put(movedFolder(live.pack) + "1-" + randomName(), copy.finish());
    packs.store.remove({key});

    EXPECT_EQ(reader.read(live), "live");
    EXPECT_EQ(packs.errorReading(dead).fault(), Fault::kDamaged);
    EXPECT_EQ(packs.errorReading(first).fault(), Fault::kDamaged);
  });
}

TEST(Contents, CopiesAreOrderedByGeneration) {
  simulate(1, [] {
    const PackId pack{1, 2, 3};
    PackPlace place{packKey(pack)};
    for (int generation = 1; generation < 12; ++generation) {
      const std::string key = fmt::format("{}{}-{}", movedFolder(pack), generation, randomName());
      const PackPlace next{.bundle = key, .generation = generationOf(key)};
      EXPECT_EQ(parsePackKey(key), pack);
      EXPECT_TRUE(isLaterCopy(next, place) && !isLaterCopy(place, next));
      place = next;
    }
    for (const std::string& stray : {packKey(pack) + ".bak", std::string("packs/1/2-3"), movedFolder(pack) + "x"}) {
      EXPECT_FALSE(parsePackKey(stray)) << stray;
    }
  });
}

}  // namespace
}  // namespace sheaf
