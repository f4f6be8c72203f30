// Backups of a mount that has no change log, by the rules of backup/relist/passes.h.

#include "backup/run/kinds.h"
#include "backup/watch.h"
#include "table/buffered_sink.h"

namespace sheaf {
namespace {

INSTANTIATE_TEST_SUITE_P(Ids, Mounts, testing::Values(Ids::kByPath, Ids::kStable, Ids::kOpenable));
INSTANTIATE_TEST_SUITE_P(Ids, MountsWithIds, testing::Values(Ids::kStable, Ids::kOpenable));

TEST_P(Mounts, KeepTheRulesUnderHarshChurn) {
  const std::array<ChurnMix, 3> mixes{kEvenMix, ChurnMix{.rename = 1},
                                      ChurnMix{.create = 2, .rename = 4, .link = 2, .remove = 1, .exchange = 1}};
  for (const uint64_t seed : seeds(150)) {
    const MemoryFilesystem::Options options{.large_share = 0.1,
                                            .logged = false,
                                            .cookies = static_cast<Cookies::Kind>(seed / 3 % 3),
                                            .page_entries = 1 + seed % 4,
                                            .hides_types = seed % 7 == 0};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      change(filesystem, kGrowingMix, 80);
      site.repeat_share = seed % 2 == 0 ? 0.1 : 0;
      for (const double pace : {0.2, 0.01, 0.4, 0.04, 0.0}) {
        backUpWhile(site, GetParam(), pace, [&] { filesystem.change(mixes[seed % 3]); });
        change(filesystem, kEvenMix, 20);
      }
    });
    if (HasFailure()) return;
  }
}

// In two halves, since all seeds in one test take ten minutes under TSan.
void expectOrdinaryWorkToEndComplete(Mounts::ParamType ids, uint64_t half) {
  for (const uint64_t seed : seeds(40)) {
    if (seed % 2 != half) continue;
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> directories = growTree(filesystem, kRoot, 20, 40);
      int steps = 0;
      const auto work = [&] {
        const uint64_t program = filesystem.random() % 6;
        if (program == 4) return saveByRename(filesystem, {directories[3], "document"});
        if (program == 5) return rotate(filesystem, directories[5], 3);
        // A scratch directory is made, filled, and removed.
        const ObjectId parent = directories[program / 2];
        const auto& names = filesystem.find(parent)->children;
        const Bytes prefix = fmt::format("scratch{}.", program);
        const auto found = names.lower_bound(prefix);
        if (found == names.end() || !found->first.starts_with(prefix)) {
          filesystem.make({parent, prefix + std::to_string(++steps)}, FileType::kDirectory);
        } else if (const Place out{found->second, "out"}; !filesystem.at(out)) {
          filesystem.make(out, program % 2 == 0 ? FileType::kDirectory : FileType::kRegular, true);
        } else {
          filesystem.remove(out);
          filesystem.remove({parent, Bytes(found->first)});
        }
      };
      for (const double pace : {0.02, 0.2, 1.5}) {
        // Watch allows no errors.
        backUpWhile(site, ids, pace, work);
        EXPECT_EQ(backUpWhile(site, ids, pace, work, 100).info.verdict, Verdict::kComplete);
      }
    });
  }
}

TEST_P(Mounts, OrdinaryWorkIsNoErrorAndEndsCompleteOnceItPauses) { expectOrdinaryWorkToEndComplete(GetParam(), 0); }

TEST_P(Mounts, OrdinaryWorkDoesSoWithTheOddSeeds) { expectOrdinaryWorkToEndComplete(GetParam(), 1); }

// Such a task may take minutes, and a walker that shows no progress is replaced.
TEST(Settling, ShowsProgressWithEachObject) {
  onSite(1, kMount, [](MemorySite& site, MemoryFilesystem& filesystem) {
    constexpr int kFiles = 20;
    mount(site, Ids::kStable);
    const ObjectId from = makeFiles(filesystem, {kRoot, "from"}, kFiles);
    uint64_t progress = 0;
    Stage stage;
    site.before_stage = [&](const Stage& next) {
      stage = next;
      if (!decode<BackupState>(stage.state).cursor.row.starts_with("relist")) return;
      for (const auto& [name, id] : std::map(filesystem.find(from)->children))
        filesystem.rename({from, name}, {kRoot, name});
    };
    site.deadly = [&](const Task& task) {
      if (task.kind != static_cast<uint8_t>(BackupTask::kArbitrate)) return false;
      SegmentCache cache(*site.store, site.repository.sealer());
      Services services{randomName(), site.repository.sealer(), cache};
      BufferedSink sink(services.run);
      const std::unique_ptr<Source> source = site.make_source(filesystem);
      const std::unique_ptr<Program> backup = makeBackup(site.repository, *source, site.parameters, services);
      Step step(stage.stamp, &progress);
      backup->makeWorker(stage, sink)->run(task, step);
      return false;
    };
    site.backUp();
    EXPECT_GE(progress, kFiles);
  });
}

TEST_P(Mounts, AQuietRunTakesTwoPasses) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    growTree(filesystem, kRoot, 10, 30);
    for (int night = 0; night < 2; ++night) {
      Watch watch(site, GetParam());
      int listings = 0;
      filesystem.before_call = [&](std::string_view call) { listings += call == "list"; };
      EXPECT_EQ(counter(watch.backUp().counters, "files_read"), night == 0 ? 30 : 0);
      EXPECT_EQ(watch.passes(), 2);
      EXPECT_EQ(listings, 11);
    }
  });
}

TEST_P(MountsWithIds, ADirectoryThatIsRenamedInPlaceIsNeverLostUnderComplete) {
  int partial = 0;
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      Place place{growTree(filesystem, kRoot, 8, 0)[seed % 8], "run"};
      growTree(filesystem, filesystem.make(place, FileType::kDirectory), 6, 12);
      int renames = 0;
      const auto night = backUpWhile(site, GetParam(), std::array{0.03, 0.3, 1.0, 10.0}[seed % 4], [&] {
        const Place next{place.parent, fmt::format("run.{}", ++renames)};
        filesystem.rename(place, next);
        place = next;
      });
      partial += night.info.verdict == Verdict::kPartial;
      if (night.info.verdict == Verdict::kComplete) EXPECT_EQ(night.info.files, 12);
      EXPECT_EQ(backUpWhile(site, GetParam(), 0, {}).info.files, 12);
    });
  }
  if (GetParam() == Ids::kStable) EXPECT_GT(partial, 0);
}

}  // namespace
}  // namespace sheaf
