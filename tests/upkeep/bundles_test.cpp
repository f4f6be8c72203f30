// Packs that lie in bundles.

#include "base/retry.h"
#include "repository/sealed_object.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

// One bundle of four packs, of which the next snapshot uses half.
void playTwoNights(Site& site) {
  site.bundled = true;
  for (uint64_t file = 0; file < 100; ++file) site.write(file, 2000);
  site.publish();
  for (uint64_t file = 0; file < 100; file += 2) site.write(file, 2000);
  site.publish();
}

TEST(Bundles, APlainCheckAndPrunesPlanReadNoPack) {
  simulate(1, [] {
    Site site;
    playTwoNights(site);
    site.keepLast(1);
    site.store.before = [](std::string_view call, const std::string& key) {
      EXPECT_FALSE(call == "get" && key.starts_with("packs/")) << key;
    };
    EXPECT_GE(counter(site.runProgram(makeCheck, CheckParameters{}).counters, kPacksChecked), 6);
    const Counters planned = site.runProgram(makePrune, PruneParameters{.dry_run = true}).counters;
    site.store.before = [](auto, auto&) {};
    const Counters done = site.prune().counters;
    EXPECT_EQ(counter(planned, kPacksRewritten), 4);
    EXPECT_EQ(counter(done, kPacksRewritten), 4);
    EXPECT_NEAR(counter(planned, kBytesFreed), counter(done, kBytesFreed), 2000);
    site.expectAllRestore();
    site.expectLittleWaste();
  });
}

TEST(Bundles, APlainCheckFindsOneThatIsMissingOrCutShort) {
  simulate(1, [] {
    Site site;
    playTwoNights(site);
    const std::string bundle = listKeys(site.store, "packs/").at(0);
    const Bytes bytes = site.store.get(bundle);
    site.store.remove({bundle});
    EXPECT_THAT(site.check(0).at(0).message, HasSubstr(bundle + " is missing"));
    site.store.put(bundle, bytes.substr(0, bytes.size() - 1));
    EXPECT_THAT(site.check(0).at(0).message, HasSubstr("cut short"));
  });
}

TEST(Bundles, NoneGoesWhileItsRunsTableCannotBeRead) {
  for (const bool hidden : {false, true}) {
    simulate(1, [&] {
      Site site;
      playTwoNights(site);
      site.keepLast(1);
      const std::vector<std::string> bundles = listKeys(site.store, "packs/");
      const std::vector<std::string> tables = listKeys(site.store, "pack-tables/");
      const auto toggle = [&] {
        for (const std::string& key : tables) site.flipWithTwin(key, 30);
      };
      site.store.hides = [&](const std::string& key) {
        return hidden && key.find("pack-tables/") != std::string::npos;
      };
      if (!hidden) toggle();
      site.prune(0);
      if (!hidden) toggle();
      site.store.hides = [](auto&) { return false; };
      EXPECT_EQ(listKeys(site.store, "packs/"), bundles);
      site.expectAllRestore();
    });
  }
}

TEST(Bundles, ARunsTableGoesWithItsLastPackOrIntoALayer) {
  simulate(1, [] {
    Site site;
    playTwoNights(site);
    for (uint64_t file = 0; file < 100; ++file) site.write(file, 2000);
    const std::string last = site.publish();
    site.keepLast(1);
    site.prune();
    EXPECT_THAT(listKeys(site.store, "packs/"), testing::ElementsAre(HasSubstr(last)));
    EXPECT_THAT(listKeys(site.store, "pack-tables/"), testing::IsEmpty());
  });
}

TEST(Bundles, AReaderFollowsAPackOutOfItsBundle) {
  simulate(1, [] {
    Site site;
    playTwoNights(site);
    SegmentCache cache(site.store, site.repository.sealer());
    TableReader objects(cache, site.repository.load(site.repository.findSnapshot("latest")).tables.at(kObjectsTable));
    const ContentRef ref = decodeRecord(objects.get(recordKey({2, 1})).value()).content;
    ContentReader reader(site.store, site.repository.sealer());
    ASSERT_TRUE(reader.holds(ref));
    site.keepLast(1);
    site.prune();
    EXPECT_EQ(reader.read(ref), site.saved.begin()->second.at(1));
  });
}

}  // namespace
}  // namespace sheaf
