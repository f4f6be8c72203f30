// The nights that follow a snapshot of an older release.

#include "backup/night.h"
#include "backup/open.h"
#include "format/lost.h"

namespace sheaf {
namespace {

// Publishes the newest snapshot again, as if release 0.3.0 had made it, or the one with that revision.
void passForOlder(MemorySite& site, uint64_t revision = 0) {
  Snapshot snapshot = site.repository.load(*site.repository.newest(site.parameters.name));
  snapshot.facts.revision = revision;
  snapshot.info.id = randomName();
  ++snapshot.info.sequence;
  site.repository.publish(site.repository.stageManifest(snapshot));
}

TEST(OlderRelease, TheFirstNightFindsTheNamesThatItsNightsHaveMissed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    passForOlder(site);
    filesystem.log_elsewhere = [](const std::vector<Change>&) {};
    makeFiles(filesystem, {kRoot, "missed"}, 1);
    filesystem.log_elsewhere = nullptr;
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(OlderRelease, TheFirstNightFindsTheEditsThatRelease050HasMissed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
    backUp(site);
    passForOlder(site, /*revision=*/2);
    filesystem.log_elsewhere = [](const std::vector<Change>&) {};
    filesystem.write(filesystem.at({directory, "0"}));
    filesystem.log_elsewhere = nullptr;
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 1);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

// It looked beneath mounts, and awaited the files that it found there, or the going of a mount that it could not see
// beneath.
TEST(OlderRelease, TheDoubtsOfRelease060AboutAMountEnd) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
    const std::string held = backUp(site).info.id;
    Snapshot snapshot = site.repository.load(backUp(site).info);
    const ObjectId back = filesystem.at({directory, "0"});
    const Doubt still_hidden{.snapshot = held, .is_unproved = true, .awaited = {kLostId}};
    snapshot.facts.doubts = {{.snapshot = held, .is_unproved = true, .awaited = {back}},
                             {.snapshot = held, .places = {directory}},
                             still_hidden};
    // Its field for the mounts, with one of them.
    snapshot.handover.insert(snapshot.handover.size() - 1, Bytes("\x5e\x03\x01\x01\x07"));
    snapshot.info.id = randomName();
    ++snapshot.info.sequence;
    site.repository.publish(site.repository.stageManifest(snapshot));
    const SnapshotInfo next = backUp(site).info;
    EXPECT_EQ(next.verdict, Verdict::kComplete);
    EXPECT_EQ(site.repository.load(next).facts.doubts, std::vector{still_hidden});
  });
}

TEST(OlderRelease, TheFirstNightTakesNoAttributesOnTrust) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [](MemoryFilesystem& mounted) {
      std::unique_ptr<Source> source = makeMemorySource(mounted);
      const_cast<SourceInfo&>(source->info()).trust.all_xattrs = true;
      return source;
    };
    makeFiles(filesystem, {kRoot, "d"}, 1);
    backUp(site);
    passForOlder(site);
    site.parameters.rescan = true;
    for (const bool doubts : {true, false}) {
      site.before_stage = [&](const Stage& stage) {
        EXPECT_EQ(decode<BackupState>(stage.state).has_more_rights, doubts);
      };
      backUp(site);
    }
  });
}

TEST(OlderRelease, ANightWithoutADeadlineLeavesTheRestOfALongReading) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "d"}, 200);
    backUp(site);
    passForOlder(site);
    beforeRow(site, "reread", [&] { filesystem.before_call = [](std::string_view) { sleepFor(1min); }; });
    const MemorySite::Night night = backUp(site);
    EXPECT_THAT(counter(night.counters, "files_read"), testing::AllOf(testing::Gt(0), testing::Lt(100)));
    EXPECT_GT(readHandover(site.repository.load(night.info)).reread_until, 0);
  });
}

TEST(OlderRelease, TheTimeThatIsLeftGoesToReadingItsFilesAgain) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.make({makeFiles(filesystem, {kRoot, "d"}, 30), "large"}, FileType::kRegular, true);
    const uint64_t bytes = counter(backUp(site).counters, "bytes_read");
    passForOlder(site);
    uint64_t read = 0;
    int nights = 0;
    for (bool outstanding = true; outstanding; ++nights) {
      ASSERT_LT(nights, 20);
      Night night(site, {.begin = nights == 0 ? 70U : 45U});
      const SnapshotInfo info = night.run([] {});
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      read += counter(night.counters, "bytes_read");
      outstanding = readHandover(site.repository.load(info)).reread_until > 0;
    }
    EXPECT_GT(nights, 1);
    EXPECT_EQ(read, bytes);
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
  });
}

TEST(OlderRelease, OnlyItsFilesWithHolesAreReadAgainAndEachOnce) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 30);
    for (int i = 0; i < 20; ++i) filesystem.make({directory, fmt::format("sparse{}", i)}, FileType::kRegular, true);
    backUp(site);
    uint64_t outstanding_bytes = 0;
    for (const auto& [id, object] : filesystem.objects()) {
      const uint64_t size = object.attributes.size;
      if (size > kChunkBytes) outstanding_bytes += MemoryFilesystem::contents(id, object.version, size).bytes.size();
    }
    passForOlder(site, /*revision=*/1);
    Night rescan(site, {.begin = 100'000});
    rescan.run([&] {
      if (rescan.row == "reread") rescan.beginWindDown();
    });
    uint64_t read = counter(rescan.counters, "bytes_read");
    int nights = 0;
    for (bool outstanding = true; outstanding; ++nights) {
      ASSERT_LT(nights, 20);
      Night night(site, {.begin = 45});
      const SnapshotInfo info = night.run([] {});
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      EXPECT_EQ(info.mode, BackupMode::kLog);
      read += counter(night.counters, "bytes_read");
      outstanding = readHandover(site.repository.load(info)).holes_until > 0;
    }
    EXPECT_GT(nights, 1);
    EXPECT_EQ(read, outstanding_bytes);
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
  });
}

}  // namespace
}  // namespace sheaf
