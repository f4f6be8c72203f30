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

}  // namespace
}  // namespace sheaf
