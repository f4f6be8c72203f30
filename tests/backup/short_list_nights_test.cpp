// Lists of changes at a site whose nights are shorter than a rescan.

#include "backup/lister.h"
#include "backup/night.h"

namespace sheaf {
namespace {

using Ids = Trust::Ids;

constexpr MemoryFilesystem::Options kOneCallAtATime{.logged = false, .page_entries = 64, .width = 1};

SnapshotInfo shortNight(MemorySite& site, std::string_view lines, uint64_t calls = 150) {
  sleepFor(24h);
  listNext(site, lines);
  return Night(site, {.begin = calls}).run([] { sleepFor(1s); });
}

// Returns the directories, of which the first night has looked at a few.
std::vector<ObjectId> beginLongRescan(MemorySite& site) {
  mountViews(site);
  std::vector<ObjectId> directories;
  for (const char* name : {"a", "b", "c", "d"}) directories.push_back(makeFiles(site.filesystem, {kRoot, name}, 60));
  follow(site, "");
  site.parameters.rescan = true;
  EXPECT_EQ(shortNight(site, "").verdict, Verdict::kIncomplete);
  site.parameters.rescan = false;
  return directories;
}

SnapshotInfo endLongRescan(MemorySite& site) {
  for (int nights = 0; nights < 20; ++nights) {
    if (SnapshotInfo info = shortNight(site, ""); info.pending == 0) return info;
  }
  fail(Fault::kFailed, "the rescan does not end");
}

TEST(ShortListNights, ALongRescanFollowsTheListsOfItsNights) {
  onSite(1, kOneCallAtATime, [](MemorySite& site, MemoryFilesystem& filesystem) {
    for (const ObjectId directory : beginLongRescan(site)) filesystem.write(filesystem.at({directory, "0"}));
    const PathTree morning = storedTree(site, shortNight(site, "look a/0\nlook b/0\nlook c/0\nlook d/0\n"));
    EXPECT_EQ(morning, liveTree(filesystem));
    endLongRescan(site);
    expectExact(site, shortNight(site, ""));
  });
}

TEST(ShortListNights, ALongRescanThatMissesAListIsRepeatedOnce) {
  for (const char* made_view : {"", "/view"}) {
    onSite(1, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.view = {made_view};
      for (const ObjectId directory : beginLongRescan(site)) filesystem.write(filesystem.at({directory, "0"}));
      listNext(site, "");
      // A command is given the snapshot's token.
      const std::string token = readHandover(site.repository.load(endLongRescan(site))).list_token;
      site.parameters.changes->next = token;
      EXPECT_EQ(shortNight(site, "").mode, BackupMode::kRescan);
      endLongRescan(site);
      expectExact(site, shortNight(site, ""));
    });
  }
}

TEST(ShortListNights, YoungFilesWaitForTheEndOfALongRescan) {
  onSite(1, kOneCallAtATime, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.options.all_recent = true;
    // No list shows a write that leaves a young file's times as they were.
    for (const ObjectId directory : beginLongRescan(site)) filesystem.write(filesystem.at({directory, "0"}));
    endLongRescan(site);
    expectExact(site, follow(site, ""));
  });
}

// The source's views are of the time `made`.
void dateViews(MemorySite& site, const Time& made) {
  site.make_source = [make = site.make_source, &made](MemoryFilesystem& filesystem) {
    std::unique_ptr<Source> view = make(filesystem);
    const_cast<SourceInfo&>(view->info()).made = made;
    return view;
  };
}

TEST(ShortListNights, AListWaitsForANewerViewAlsoInALongRescan) {
  onSite(1, kOneCallAtATime, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const std::vector<ObjectId> directories = beginLongRescan(site);
    Time made = wallClock();
    dateViews(site, made);
    shortNight(site, "look a/0\n");
    endLongRescan(site);
    for (int night = 0; night < 2; ++night) expectExact(site, shortNight(site, ""));
    filesystem.write(filesystem.at({directories[0], "0"}));
    made = wallClock();
    expectExact(site, shortNight(site, ""));
  });
}

TEST(ShortListNights, AListWaitsForAViewThatIsNewerThanItsEnd) {
  onSite(1, kOneCallAtATime, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    Time made = wallClock();
    dateViews(site, made);
    follow(site, "");
    shortNight(site, "look born\n");
    ++made.seconds;
    shortNight(site, "");
    filesystem.make({kRoot, "born"}, FileType::kRegular);
    made = wallClock();
    EXPECT_TRUE(storedTree(site, shortNight(site, "")).contains("./born"));
  });
}

TEST(ShortListNights, AViewOfUnknownAgeIsNoNewerThanItsLastChange) {
  onSite(1, kOneCallAtATime, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    View& view = site.parameters.view = {"/view"};
    dateViews(site, view.made);
    const auto night = [&](std::string_view lines) {
      sleepFor(24h);
      view.made = wallClock();
      listNext(site, lines);
      return Night(site, {}).run([] {});
    };
    // The view must be seen to be newer than the first token.
    night("");
    sleepFor(1h);
    const Time changed = filesystem.find(filesystem.make({kRoot, "old"}, FileType::kRegular))->attributes.ctime;
    for (const char* lines : {"", "", "look born\n", "", ""}) EXPECT_EQ(night(lines).time(), changed);
    sleepFor(1h);
    const ObjectId born = filesystem.make({kRoot, "born"}, FileType::kRegular);
    const SnapshotInfo info = night("");
    EXPECT_EQ(info.mode, BackupMode::kList);
    EXPECT_TRUE(storedTree(site, info).contains("./born"));
    EXPECT_EQ(info.time(), filesystem.find(born)->attributes.ctime);
  });
}

TEST(ShortListNights, WhatAnErrorHidesFromALongRescanIsLookedAtLater) {
  for (int failing = 0; failing < 30; ++failing) {
    onSite(1, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 1);
      follow(site, "");
      // No list names these.
      for (int file = 1; file < 10; ++file) filesystem.make({directory, std::to_string(file)}, FileType::kRegular);
      site.parameters.rescan = true;
      ASSERT_EQ(shortNight(site, "", 15).verdict, Verdict::kIncomplete);
      site.parameters.rescan = false;
      filesystem.failing = [&, calls = 0](ObjectId) mutable { return calls++ == failing; };
      endLongRescan(site);
      EXPECT_EQ(storedTree(site, follow(site, "")), liveTree(filesystem));
    });
  }
}

TEST(ShortListNights, ALinkThatGoesWhileItIsPendingStillTellsItsFile) {
  for (const bool written_at_once : {false, true}) {
    onSite(1, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "saved"}, 1), "0"});
      follow(site, "");
      const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "drop"}, 100), "deep"}, 0);
      filesystem.link(file, {deep, "link"});
      if (written_at_once) filesystem.write(file);
      ASSERT_EQ(shortNight(site, "below drop\nlook drop/deep/link\n").verdict, Verdict::kIncomplete);
      if (!written_at_once) filesystem.write(file);
      filesystem.remove({deep, "link"});
      expectExact(site, follow(site, "look drop/deep/link\n"));
    });
  }
}

class ListSeason {
 public:
  ListSeason(MemorySite& site, uint64_t seed)
      : site_(site),
        filesystem_(site.filesystem),
        random_(filesystem_.random),
        ids_(static_cast<Ids>(seed % 3)),
        views_(seed / 3 % 2 == 0),
        events_(seed / 6 % 2 == 0),
        errors_(seed / 12 % 2 == 0),
        lister_(site, events_, events_ || !views_ || ids_ == Ids::kByPath) {
    site.make_source = [this](MemoryFilesystem& tree) { return makeMountedSource(tree, ids_, {.frozen = views_}); };
    if (seed % 7 == 0 && ids_ == Ids::kOpenable)
      describeAs(site, [this](SourceInfo& info) {
        if (views_) info.trust.versions = Trust::Versions::kFrozen;
      });
    if (random_() % 3 == 0) site.parameters.excludes = {"e"};
    lister_.one_link = views_;
  }

  void runWithExactLists() {
    lister_.exact = true;
    run();
  }

  void run() {
    for (const char* top : {"a", "b", "c"}) makeFiles(filesystem_, {makeFiles(filesystem_, {kRoot, top}, 3), "a"}, 3);
    change(filesystem_, withLinks(kGrowingMix), 60 + random_() % 150);
    // These make a rescan long.
    for (const auto& [path, id] : pathsOf(filesystem_)) {
      if (filesystem_.find(id)->attributes.type == FileType::kDirectory && random_() % 8 == 0)
        makeFiles(filesystem_, {id, "many"}, static_cast<int>(random_() % 80));
    }
    for (uint64_t left = random_() % 3; left > 0; --left) night(UINT64_MAX, false);
    for (int number = 0; number < 10 && !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(testing::Message() << "stormy night " << number);
      const bool drop = random_() % 6 == 0;
      for (uint64_t left = random_() % (drop ? 50 : 6); left > 0; --left)
        lister_.change(withLinks(drop ? kGrowingMix : kEvenMix));
      // A long night shows at once what the short ones before it have missed.
      night(mayFollow() && random_() % 3 == 0 ? UINT64_MAX : calls_ / 2 * (1 + random_() % 3), true);
    }
    int exact = 0;
    for (int number = 0; exact == 0 && !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(testing::Message() << "still night " << number);
      ASSERT_LT(number, 100) << "no list is followed in time";
      // On a live tree, a night from a list must have the time to ask every directory.
      const SnapshotInfo info = night(!views_ && mayFollow() && last_.pending == 0 ? UINT64_MAX : calls_, false);
      exact += info.mode == BackupMode::kList && info.verdict == Verdict::kComplete;
    }
  }

 private:
  // With no ids, a list would have to name every link of a file.
  ChurnMix withLinks(ChurnMix mix) const {
    if (ids_ == Ids::kByPath) mix.link = 0;
    return mix;
  }

  bool mayFollow() const { return last_.mode == BackupMode::kList || last_.pending == 0; }

  SnapshotInfo night(uint64_t calls, bool stormy) {
    sleepFor(24h);
    lister_.take();
    PathTree& evening = evenings_[wallClock()] = liveTree(filesystem_);
    if (!site_.parameters.excludes.empty())
      std::erase_if(evening, [](const auto& entry) { return entry.first.find("/e") != Bytes::npos; });
    site_.parameters.full = stormy && random_() % 30 == 0;
    site_.parameters.rescan = stormy && random_() % 10 == 0;
    const bool churns = stormy && !views_ && random_() % 3 == 0;
    const bool fails = stormy && errors_ && random_() % 3 == 0;
    filesystem_.failing = [this, fails](ObjectId) { return fails && random_() % 50 == 0; };
    last_ = Night(site_, {.begin = calls, .hurry = std::max(calls, calls + 20)}).run([&] {
      sleepFor(1s);
      if (churns && random_() % 100 == 0) lister_.change(withLinks(kEvenMix));
    });
    EXPECT_THAT(site_.repository.load(last_).facts.rescan_reason, testing::Not(testing::HasSubstr("audit")));
    if (last_.verdict != Verdict::kComplete) return last_;
    const PathTree stored = storedTree(site_, last_);
    if (last_.newest_time) {
      for (const auto& [path, what] : stored)
        EXPECT_TRUE(evenings_.at(last_.time()).contains(path)) << path << " is younger than the snapshot's time";
    } else if (!churns) {
      PathTree wrong;
      std::ranges::set_symmetric_difference(stored, evening, std::inserter(wrong, wrong.end()));
      EXPECT_THAT(wrong, testing::IsEmpty());
    }
    return last_;
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_;
  std::mt19937_64& random_;
  const Ids ids_;
  const bool views_;
  const bool events_;
  const bool errors_;
  Lister lister_;
  const uint64_t calls_ = 120 + random_() % 200;
  std::map<Time, PathTree> evenings_;
  SnapshotInfo last_;
};

// The word counts only on a frozen view, and half of the seeds have none.
TEST(ShortListNights, ExactListsMissNoChange) {
  for (const uint64_t seed : seeds(12)) {
    onSite(seed, {.names = 6, .large_share = 0.05, .logged = false, .page_entries = 64, .width = 1},
           [&](MemorySite& site, MemoryFilesystem&) { ListSeason(site, seed).runWithExactLists(); });
    if (HasFailure()) break;
  }
}

TEST(ShortListNights, LeadBackToAListAndMissNoChange) {
  for (const uint64_t seed : seeds(24)) {
    onSite(seed,
           {.names = 6, .large_share = 0.05, .logged = false, .page_entries = 64, .width = seed % 5 == 0 ? 4U : 1U},
           [&](MemorySite& site, MemoryFilesystem&) { ListSeason(site, seed).run(); });
    if (HasFailure()) break;
  }
}

}  // namespace
}  // namespace sheaf
