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

}  // namespace
}  // namespace sheaf
