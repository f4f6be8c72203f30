#include "upkeep/verify/verify.h"

#include "repository/content_digest.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

TEST(Verify, NamesAFileWhoseAuthenticBytesDoNotMatchItsDigest) {
  simulate(1, [] {
    Site site;
    for (uint64_t file = 0; file < 10; ++file) site.write(file, 100);
    const std::string first = site.publish();
    SegmentCache cache(site.store, site.repository.sealer());
    TableReader objects(cache, site.repository.load(site.repository.findSnapshot(first)).tables.at(kObjectsTable));
    for (const uint64_t file : {3, 4}) {
      ObjectRecord record = decodeRecord(objects.get(recordKey({2, file})).value());
      record.digest = digestOf(site.repository.sealer(), {}, site.saved.at(first).at(3));
      site.put(kObjectsTable, recordKey({2, file}), encodeRecord(record));
    }
    const Stage last = site.runProgram(makeVerify, VerifyParameters{site.repository.findSnapshot(site.publish())});
    std::vector<Bytes> failed;
    forEachFailure(site.scratch_cache, last.state, [&](ByteView path, ByteView) { failed.emplace_back(path); });
    EXPECT_THAT(failed, testing::ElementsAre("4"));
    EXPECT_EQ(counter(last.counters, kPiecesRead), 9);
  });
}

TEST(Verify, WidensASampleThatHoldsTooFewFiles) {
  simulate(1, [] {
    Site site;
    for (uint64_t file = 0; file < 1000; ++file) site.write(file, 100);
    const VerifyParameters parameters{
        .snapshot = site.repository.findSnapshot(site.publish()), .sample = 100, .least_pieces = 200};
    const uint64_t pieces = counter(site.runProgram(makeVerify, parameters).counters, kPiecesRead);
    EXPECT_GE(pieces, 100);
    EXPECT_LT(pieces, 1000);
  });
}

TEST(Verify, ASnapshotThatIsPrunedMeanwhileIsNotDamaged) {
  simulate(1, [] {
    Site site;
    site.write(0, 100);
    const SnapshotInfo first = site.repository.findSnapshot(site.publish());
    site.write(0, 100);
    site.publish();
    bool pruned = false;
    site.store.before = [&](std::string_view, const std::string& key) {
      if (!key.starts_with("pack-tables/") || std::exchange(pruned, true)) return;
      site.keepLast(1);
      site.prune();
    };
    EXPECT_THAT(errorOf([&] { site.runProgram(makeVerify, VerifyParameters{first}); }).what(),
                testing::HasSubstr("forgotten during the drill"));
  });
}

TEST(Verify, TellsBackupsOfADamagedCatalogIfTheNewestSnapshotHasIt) {
  for (const TableId table : {kNamesTable, kObjectsTable}) {
    for (const bool drills_newest : {true, false}) {
      simulate(1, [&] {
        Site site;
        for (uint64_t file = 0; file < 1000; ++file) site.write(file, 10);
        const SnapshotInfo first = site.repository.findSnapshot(site.publish());
        if (!drills_newest) site.publish();
        site.flipWithTwin(site.repository.load(first).tables.at(table).front().object, 100);
        site.runProgram(makeVerify, VerifyParameters{first});
        SegmentCache cache(site.store, site.repository.sealer());
        EXPECT_TRUE(TableReader(cache, site.repository.damagedFiles("home")).get(idKey({})));
      });
    }
  }
}

TEST(Verify, AsksForNoFullBackupForACatalogThatOnlyOlderSnapshotsHave) {
  simulate(1, [] {
    Site site;
    for (uint64_t file = 0; file < 1000; ++file) site.write(file, 10);
    const SnapshotInfo first = site.repository.findSnapshot(site.publish());
    Snapshot next = site.repository.load(first);
    site.flipWithTwin(next.tables.at(kNamesTable).front().object, 100);
    next.tables.at(kNamesTable).clear();
    next.info.id = site.run;
    ++next.info.sequence;
    site.repository.publish(site.repository.stageManifest(next));
    site.runProgram(makeVerify, VerifyParameters{first});
    SegmentCache cache(site.store, site.repository.sealer());
    EXPECT_FALSE(TableReader(cache, site.repository.damagedFiles("home")).get(idKey({})));
  });
}

}  // namespace
}  // namespace sheaf
