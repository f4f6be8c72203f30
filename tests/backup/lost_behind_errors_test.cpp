// What has moved into a directory that cannot be listed (backup/keep/lost.h).

#include "backup/night.h"
#include "backup/watch.h"

namespace sheaf {
namespace {

enum class Way { kLog, kRescanWithLog, kFull, kFanotify, kNoLog };

class LostBehindErrors : public testing::TestWithParam<Way> {
 protected:
  // `closed` cannot be listed from the first night on, or from the second.
  void afterFirstNight(const std::function<void(MemorySite&, MemoryFilesystem&, const SnapshotRows&)>& test) {
    for (const bool always : {false, true}) {
      MemoryFilesystem::Options options;
      if (GetParam() == Way::kNoLog) options = kMount;
      if (GetParam() == Way::kFanotify)
        options = {.servers = 1, .persistent = false, .lists_ids = false, .hides_ids = true, .hides_victims = true};
      onSite(1, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        project = makeFiles(filesystem, {kRoot, "project"}, 3);
        below = makeFiles(filesystem, {project, "below"}, 2);
        large = filesystem.make({below, "large"}, FileType::kRegular, true);
        closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
        if (GetParam() == Way::kNoLog) mount(site, Ids::kOpenable);
        bool fails = always;
        filesystem.failing = [&](ObjectId id) { return fails && id == closed; };
        const SnapshotRows first = night(site, always ? Verdict::kPartial : Verdict::kComplete);
        fails = true;
        site.parameters.rescan = GetParam() == Way::kRescanWithLog;
        site.parameters.full = GetParam() == Way::kFull;
        test(site, filesystem, first);
        filesystem.failing = [](ObjectId) { return false; };
        night(site, Verdict::kComplete);
      });
    }
  }

  static SnapshotRows night(MemorySite& site, Verdict verdict = Verdict::kPartial) {
    sleepFor(1h);
    const MemorySite::Night night = site.backUp();
    EXPECT_EQ(night.broken, "");
    EXPECT_EQ(night.info.verdict, verdict);
    return {site.repository, night.info};
  }

  static size_t unprovedCopies(MemorySite& site) {
    Repository& repository = site.repository;
    const Snapshot latest = repository.load(repository.findSnapshot("latest"));
    size_t copies = 0;
    for (const Doubt& doubt : latest.facts.doubts)
      copies += doubt.is_unproved ? SnapshotRows(repository, repository.findSnapshot(doubt.snapshot)).lost.size() : 0;
    return copies;
  }

  ObjectId project, below, large, closed;
};
INSTANTIATE_TEST_SUITE_P(Ways, LostBehindErrors,
                         testing::Values(Way::kLog, Way::kRescanWithLog, Way::kFull, Way::kFanotify, Way::kNoLog));

TEST_P(LostBehindErrors, StayAsTheyWereUntilTheyAreSeenOrDeleted) {
  afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows& first) {
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    for (int number = 0; number < 5; ++number) {
      filesystem.write(large);
      filesystem.make({below, fmt::format("secret{}", number)}, FileType::kRegular);
      const SnapshotRows rows = night(site);
      EXPECT_EQ(rows.lost.size(), 6);
      EXPECT_TRUE(rows.copies() == first.contents);
    }
    filesystem.remove({below, "0"});
    filesystem.rename({below, "1"}, {kRoot, "back"});
    const SnapshotRows rows = night(site);
    EXPECT_EQ(rows.lost.size(), 4);
    EXPECT_TRUE(rows.at({"back"}));
  });
}

TEST_P(LostBehindErrors, KeepTheirRemovedDirectoriesEvenIfTheNameIsTaken) {
  afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows& first) {
    filesystem.rename({below, "large"}, {closed, "large"});
    for (const ObjectId directory : {below, project}) {
      for (const auto& [name, id] : std::map(filesystem.find(directory)->children))
        filesystem.remove({directory, name});
    }
    filesystem.remove({kRoot, "project"});
    makeFiles(filesystem, {kRoot, "project"}, 0);
    for (int number = 0; number < 2; ++number) {
      const SnapshotRows rows = night(site);
      EXPECT_THAT(rows.lostPaths(), testing::ElementsAre("project/below/large"));
      EXPECT_TRUE(rows.copies().at(large) == first.contents.at(large));
    }
    filesystem.remove({closed, "large"});
    EXPECT_THAT(night(site).lostPaths(), testing::IsEmpty());
  });
}

TEST_P(LostBehindErrors, LackWhatIsExcluded) {
  afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows&) {
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    site.parameters.excludes = {"/project/1"};
    EXPECT_EQ(night(site).lost.size(), 5);
    site.parameters.excludes.emplace_back("below/");
    EXPECT_THAT(night(site).lostPaths(), testing::ElementsAre("project/0", "project/2"));
    EXPECT_EQ(unprovedCopies(site), 5);
  });
}

TEST_P(LostBehindErrors, AreLeftToADoubtAfterThirtyDays) {
  afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows&) {
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    for (const int days : {0, 29, 0, 0, 1}) {
      sleepFor(days * 24h);
      EXPECT_EQ(night(site).lost.size(), 6);
    }
    EXPECT_THAT(night(site).lostPaths(), testing::IsEmpty());
    EXPECT_EQ(unprovedCopies(site), 6);
  });
}

TEST_P(LostBehindErrors, KeepTheirModeIfTheyComeBackUnread) {
  afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows& first) {
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    night(site);
    filesystem.write(large);
    filesystem.rename({below, "large"}, {kRoot, "public"});
    filesystem.on_tape = {large};
    const SnapshotRows rows = night(site);
    filesystem.on_tape.clear();
    EXPECT_TRUE(rows.contents.at(large) == first.contents.at(large));
    EXPECT_EQ(rows.records.at(large).attributes.mode, first.records.at(large).attributes.mode);
  });
}

// What was read of it may have been written behind a closed directory, so the guard takes that back.
TEST_P(LostBehindErrors, ServeIfTheGuardHoldsBackTheNewBytes) {
  for (int moment = 0; moment < 12; ++moment) {
    afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows&) {
      const ObjectId guarded = makeFiles(filesystem, {kRoot, "guarded"}, 0);
      filesystem.chmod(guarded, 0700);
      filesystem.rename({kRoot, "project"}, {closed, "project"});
      night(site);
      filesystem.rename({below, "large"}, {kRoot, "public"});
      filesystem.failing = [](ObjectId) { return false; };
      site.before_stage = [&, stages = 0](const Stage&) mutable {
        if (stages++ > moment) return;
        filesystem.rename({kRoot, "public"}, {guarded, "private"});
        filesystem.write(large);
        filesystem.rename({guarded, "private"}, {kRoot, "public"});
      };
      EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).contents.contains(large)) << moment;
      site.before_stage = [](const Stage&) {};
    });
  }
}

TEST_P(LostBehindErrors, OutlastNightsThatAreCut) {
  for (uint64_t begin = 1; begin < 40; ++begin) {
    afterFirstNight([&](MemorySite& site, MemoryFilesystem& filesystem, const SnapshotRows& first) {
      filesystem.rename({kRoot, "project"}, {closed, "project"});
      if (begin % 3 != 0) night(site);
      Night(site, {.begin = begin, .loses_source = begin % 3 == 1}).run([] {});
      EXPECT_TRUE(night(site).copies() == first.contents) << begin;
    });
  }
}

}  // namespace
}  // namespace sheaf
