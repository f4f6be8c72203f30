#include "repository/repository.h"

#include "format/catalog.h"
#include "format/upkeep.h"
#include "repository/damage.h"
#include "repository/listing.h"
#include "repository/sealed_object.h"
#include "store/fixtures.h"
#include "table/fixture.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

struct World {
  SnapshotInfo publish(const std::string& id, const std::string& source, uint64_t sequence, int64_t finished) {
    SnapshotInfo info =
        repository.stageManifest({{.id = id, .source = source, .sequence = sequence, .finished = {finished}}});
    repository.publish(info);
    return info;
  }
  std::string ids() {
    std::string all;
    for (const SnapshotInfo& info : repository.snapshots()) all += info.id + " ";
    return all;
  }

  WatchedStore store;
  std::unique_ptr<Ledger> ledger = makeMemoryLedger();
  Repository repository{store, *ledger, testKey()};
};

TEST(Repository, ListsSnapshotsBySequenceWhateverTheClocksSaid) {
  simulate(1, [] {
    World world;
    world.publish("aa1", "home", 1, 100);
    world.publish("aa2", "home", 2, 50);
    const SnapshotInfo other = world.publish("bb", "scratch", 1, 70);
    EXPECT_EQ(world.ids(), "aa1 bb aa2 ");
    EXPECT_EQ(world.repository.findSnapshot("latest", "home").id, "aa2");
    EXPECT_EQ(world.repository.load(world.repository.findSnapshot("b")).info.manifest, other.manifest);
    EXPECT_EQ(errorOf([&] { world.repository.findSnapshot("aa"); }).fault(), Fault::kUsage);
    EXPECT_EQ(errorOf([&] { world.repository.findSnapshot("b", "home"); }).fault(), Fault::kNotFound);
  });
}

TEST(Repository, PublishingBearsRepeatingAndRevivesNothing) {
  simulate(1, [] {
    World world;
    const SnapshotInfo first = world.publish("aa", "home", 1, 1);
    world.repository.publish(first);
    world.publish("bb", "home", 2, 2);
    world.repository.forget(readListing(world.repository).front());
    world.repository.publish(first);
    addListed(world.store, world.repository.sealer(), first);
    EXPECT_EQ(world.ids(), "bb ");
    EXPECT_EQ(world.repository.newest("home")->id, "bb");
    EXPECT_THAT(errorOf([&] { world.repository.findSnapshot("aa"); }).what(), HasSubstr("forgotten"));
    EXPECT_THAT(errorOf([&] { world.publish("cc", "home", 2, 3); }).what(), HasSubstr("taken its place"));
  });
}

TEST(Repository, ASecondPublisherListsTheManifestOfTheFirst) {
  simulate(0, [] {
    World world;
    const SnapshotInfo first = world.publish("a", "home", 1, 1);
    removeWithTwins(world.store, world.repository.listing().at(0).entries);
    world.publish("a", "home", 1, 1);
    EXPECT_EQ(world.repository.snapshots().at(0).manifest, first.manifest);
  });
}

TEST(Repository, OpensThoughAFirstPullMakesItAnewWhileThePasswordIsTyped) {
  runFibers([] {
    const ScratchPath folder;
    const auto password = [] { return Bytes("word"); };
    initRepository(folder.path, "", /*encrypt=*/true, password());
    RepositoryAccess copy;
    const RepositoryAccess opened = unlockRepository(folder.path, [&] {
      copy = openCopy({.id = "origin", .key = {randomBytes(32), true}}, folder.path, "", password);
      return password();
    });
    EXPECT_EQ(opened.id, copy.id);
    EXPECT_EQ(opened.key.secret, copy.key.secret);
  });
}

TEST(Repository, RefusesAStaleLedgerUntilItIsRebuilt) {
  simulate(1, [] {
    World world;
    world.publish("aa", "home", 1, 1);
    const auto stale = makeMemoryLedger();
    stale->swap("heads/home", Ledger::kAbsent, world.ledger->get("heads/home").bytes);
    world.publish("bb", "home", 2, 2);
    Repository repository(world.store, *stale, testKey());
    EXPECT_THAT(errorOf([&] { repository.newest("home"); }).what(), HasSubstr("older than the store"));
    EXPECT_THAT(errorOf([&] { repository.heads(); }).what(), HasSubstr("older than the store"));
    EXPECT_THAT(errorOf([&] { repository.publish({"cc", "home", 2}); }).what(), HasSubstr("older than the store"));
    EXPECT_EQ(repository.rebuildHeads().size(), 1);
    EXPECT_EQ(repository.newest("home")->id, "bb");
    EXPECT_TRUE(repository.rebuildHeads().empty());
  });
}

TEST(Repository, ADamagedEntryHidesNoOtherSnapshot) {
  simulate(1, [] {
    World world;
    world.publish("aa", "home", 1, 1);
    world.publish("bb", "home", 2, 2);
    const std::string entry = listKeys(world.store, "snapshots/").front();
    for (const std::string& key : {entry, twinKey(entry)}) world.store.flip(key, 30);
    EXPECT_EQ(world.repository.findSnapshot("latest").id, "bb");
    EXPECT_EQ(errorOf([&] { world.ids(); }).fault(), Fault::kDamaged);
    EXPECT_EQ(world.repository.snapshots([](const Error& error) { EXPECT_THAT(error.what(), HasSubstr("aa")); }).size(),
              1);
  });
}

TEST(Repository, AnEntryThatIsListedButGoneIsNotTakenAsForgotten) {
  simulate(1, [] {
    World world;
    world.publish("aa", "home", 1, 1);
    world.store.before = [](std::string_view call, auto&) {
      if (call == "get") fail(Fault::kNotFound, "gone");
    };
    EXPECT_EQ(errorOf([&] { world.ids(); }).fault(), Fault::kDamaged);
  });
}

TEST(Repository, AReleasedHoldThatIsStillListedFailsNoReader) {
  simulate(1, [] {
    World world;
    const SnapshotInfo held = world.publish("aa", "home", 1, 1);
    world.publish("bb", "home", 2, 2);
    putSealed(world.store, world.repository.sealer(), holdKey(held, "restore"), Hold{held});
    world.repository.forget(readListing(world.repository).front());
    EXPECT_EQ(world.ids(), "aa bb ");
    world.store.before = [](std::string_view call, const std::string& key) {
      if (call == "get" && key.ends_with(".held")) fail(Fault::kNotFound, "gone");
    };
    EXPECT_EQ(world.ids(), "bb ");
    EXPECT_THAT(errorOf([&] { world.repository.findSnapshot("aa"); }).what(), HasSubstr("forgotten"));
    // Prune reads so.
    const Listed listed = readListing(world.repository).front();
    EXPECT_EQ(errorOf([&] { readListed(world.store, world.repository.sealer(), listed); }).fault(), Fault::kDamaged);
  });
}

TEST(Repository, DamageThatABackupHasNotSeenStaysReported) {
  simulate(1, [] {
    World world;
    const auto report = [&](uint64_t count) {
      uint64_t next = 0;
      reportDamage(world.repository, "home",
                   [&] { return next < count ? std::optional(ObjectId{1, next++}) : std::nullopt; });
    };
    report(5000);
    report(1);
    const Table seen = world.repository.damagedFiles("home");
    SegmentCache cache(world.store, world.repository.sealer());
    EXPECT_TRUE(TableReader(cache, seen).get(idKey({1, 4999})));
    report(1);
    world.repository.clearDamage({.info = {.source = "home"}, .tables = {{kObjectsTable, {}}}}, seen);
    EXPECT_EQ(world.repository.damagedFiles("home").size(), 1);
    EXPECT_EQ(world.store.sizeOf("damage-rows/"), 0);
  });
}

}  // namespace
}  // namespace sheaf
