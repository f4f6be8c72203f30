// A filesystem that leaves out the names of a server which is down, with no error.

#include "backup/lister.h"
#include "backup/night.h"
#include "backup/run/tables.h"
#include "backup/run/wind_down_source.h"
#include "support/memory_source.h"
#include "support/project_oracle.h"

namespace sheaf {
namespace {

using Ids = Trust::Ids;

constexpr MemoryFilesystem::Options kServer{.logged = false, .page_entries = 8, .dates_names = true, .capacity = 3000};
constexpr uint64_t kFiles = 18;

bool blamesAServer(MemorySite& site, const SnapshotInfo& info) {
  return std::ranges::any_of(SnapshotRows(site.repository, info).notes, [](const Note& note) {
    return lackOf(note).meaning.find("down?") != std::string_view::npos;
  });
}

void expectNoProjectSaved(MemorySite& site, const SnapshotInfo& info) {
  for (const Project& project : readProjects(site.repository, info)) {
    EXPECT_FALSE(project.row.proved) << project.row.files;
    EXPECT_LT(project.row.saved.value_or(Time{}), info.started);
  }
}

// Three saved projects. The server that goes down has one file of `quiet`, and a file and a directory of `busy`.
struct Site {
  Site(MemorySite& site, Ids ids) : site(site) {
    mount(site, ids);
    sleepFor(1h);
  }

  SnapshotInfo night() {
    sleepFor(24h);
    return site.backUp().info;
  }

  void stopServer() { filesystem.withheld = {filesystem.at({quiet, "0"}), filesystem.at({busy, "0"}), below}; }

  void expectKept(const SnapshotInfo& info, uint64_t files = kFiles) {
    EXPECT_EQ(std::pair(info.verdict, info.files), std::pair(Verdict::kPartial, files));
    const SnapshotRows rows(site.repository, info);
    for (const std::vector<Bytes>& path : {std::vector<Bytes>{"quiet", "0"}, {"busy", "0"}, {"busy", "below", "2"}})
      EXPECT_TRUE(rows.contents.contains(rows.at(path))) << path[0] << '/' << path[1];
    EXPECT_EQ(checkSums(site.repository, info, rows), "");
    EXPECT_TRUE(blamesAServer(site, info));
    expectNoProjectSaved(site, info);
  }

  void expectEqual(const SnapshotInfo& info) {
    EXPECT_EQ(info.verdict, Verdict::kComplete);
    EXPECT_EQ(storedTree(site, info), liveTree(filesystem));
  }

  MemorySite& site;
  MemoryFilesystem& filesystem = site.filesystem;
  const ObjectId quiet = makeFiles(filesystem, {kRoot, "quiet"}, 5);
  const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 5);
  const ObjectId below = makeFiles(filesystem, {busy, "below"}, 3);
  const ObjectId spared = makeFiles(filesystem, {kRoot, "spared"}, 5);
};

void onServers(const std::function<void(Site&, MemoryFilesystem&)>& body,
               std::initializer_list<Ids> kinds = {Ids::kStable, Ids::kOpenable, Ids::kByPath}) {
  for (const Ids ids : kinds) {
    onSite(static_cast<uint64_t>(ids), kServer, [&](MemorySite& memory, MemoryFilesystem& filesystem) {
      Site site(memory, ids);
      site.expectEqual(site.night());
      body(site, filesystem);
    });
  }
}

TEST(DeniedNames, NoAbsenceCountsUntilTheServerIsBack) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    site.stopServer();
    for (const char* name : {"1", "2", "3"}) {
      filesystem.remove({site.busy, name});
      site.expectKept(site.night());
    }
    filesystem.withheld.clear();
    site.expectEqual(site.night());
  });
}

TEST(DeniedNames, WhatHasMovedHasOnlyItsNewName) {
  onServers(
      [](Site& site, MemoryFilesystem& filesystem) {
        site.stopServer();
        filesystem.rename({site.busy, "1"}, {site.spared, "moved"});
        const SnapshotInfo info = site.night();
        site.expectKept(info);
        EXPECT_FALSE(SnapshotRows(site.site.repository, info).at({"busy", "1"}));
      },
      {Ids::kStable, Ids::kOpenable});
}

TEST(DeniedNames, ADirectoryMayShowAnEarlierTime) {
  onServers(
      [](Site& site, MemoryFilesystem& filesystem) {
        site.stopServer();
        filesystem.remove({site.busy, "1"});
        filesystem.shown_times[site.quiet] = {filesystem.find(site.quiet)->attributes.ctime.seconds - 60, 1};
        for (int nights = 0; nights < 2; ++nights) site.expectKept(site.night());
      },
      {Ids::kStable});
}

TEST(DeniedNames, ASmallerFilesystemKeepsTheDoubtThoughEveryDirectoryChanges) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    site.stopServer();
    filesystem.options.capacity = 2000;
    for (const char* name : {"1", "2", "3"}) {
      site.expectKept(site.night());
      for (const ObjectId directory : {site.quiet, site.busy}) filesystem.remove({directory, name});
    }
    filesystem.withheld.clear();
    filesystem.options.capacity = 3000;
    site.expectEqual(site.night());
  });
}

TEST(DeniedNames, AnEmptyDiskThatMakesUpTheSizeEndsNoDoubt) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    site.stopServer();
    filesystem.options.capacity = 2000;
    for (const char* name : {"1", "2", "3"}) {
      site.expectKept(site.night());
      filesystem.options.capacity = 3000;
      for (const ObjectId directory : {site.quiet, site.busy}) filesystem.remove({directory, name});
    }
  });
}

// Every directory changes, and the size stays, so only the members tell.
TEST(DeniedNames, AMemberMayGoOrBeReplacedAtAnyCall) {
  const Pool::Member first{.slot = 1, .disk = 1, .depth = 2};
  for (int call = 1, left = 0; left <= 0; ++call) {
    onServers(
        [&](Site& site, MemoryFilesystem& filesystem) {
          filesystem.members = {first, {.slot = 2, .disk = 2, .depth = 2}};
          site.expectEqual(site.night());
          for (const ObjectId directory : {site.quiet, site.busy})
            filesystem.make({directory, "new"}, FileType::kDirectory);
          left = call;
          filesystem.before_call = [&](std::string_view) {
            if (--left != 0) return;
            site.stopServer();
            filesystem.members[1] = {.slot = 2, .disk = 3};
          };
          const SnapshotInfo info = site.night();
          if (left > 0) return;
          site.expectKept(info);
          filesystem.members[1] = {.slot = 2, .disk = 4, .depth = 2};
          site.expectKept(site.night());
          filesystem.withheld.clear();
          site.expectEqual(site.night());
        },
        {call % 2 == 0 ? Ids::kStable : Ids::kByPath});
  }
}

// It may be frozen, and the night must publish what it has.
TEST(DeniedNames, APoolIsNotAskedOnceTheRunHasLetGoOfTheSource) {
  onSite(1, kServer, [](MemorySite&, MemoryFilesystem& filesystem) {
    const std::unique_ptr<Source> real = makeMemorySource(filesystem);
    WindDownSource source(*real);
    ObjectId found;
    Pool pool;
    source.allow(WindDownSource::Calls::kNames);
    EXPECT_TRUE(source.askPool(source.info().root, "", found, pool).ok());
    source.allow(WindDownSource::Calls::kNone);
    EXPECT_TRUE(isPostponed(source.askPool(source.info().root, "", found, pool)));
  });
}

TEST(DeniedNames, ALossCanBeAccepted) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    site.stopServer();
    filesystem.options.capacity = 2000;
    site.expectKept(site.night());
    for (const bool accepts : {true, false}) {
      site.site.parameters.accept_missing = accepts;
      const SnapshotInfo info = site.night();
      EXPECT_EQ(std::pair(info.verdict, info.files), std::pair(Verdict::kComplete, kFiles - 5));
    }
  });
}

TEST(DeniedNames, ANightAfterAnUnprovedOneNoticesToo) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    filesystem.before_call = [&](std::string_view) {
      filesystem.make({site.spared, "scratch"}, FileType::kDirectory);
      filesystem.remove({site.spared, "scratch"});
    };
    ASSERT_GT(site.night().unproved, 0);
    filesystem.before_call = [](std::string_view) {};
    site.stopServer();
    site.expectKept(site.night());
  });
}

TEST(DeniedNames, AListOfChangesLeadsToThemAndTheNextNightMakesUpForIt) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    follow(site.site, "");
    sleepFor(24h);
    expectExact(site.site, follow(site.site, ""));
    for (const ObjectId directory : {site.quiet, site.busy}) filesystem.write(filesystem.at({directory, "0"}));
    filesystem.remove({site.busy, "1"});
    site.stopServer();
    filesystem.withheld.insert(filesystem.make({site.spared, "new"}, FileType::kRegular));
    for (const char* list : {"look quiet/0\nlook busy/0\nlook busy/1\nlook spared/new\n", ""}) {
      sleepFor(24h);
      site.expectKept(follow(site.site, list));
    }
    filesystem.withheld.clear();
    sleepFor(24h);
    site.expectEqual(follow(site.site, ""));
  });
}

TEST(DeniedNames, TheServerMayGoDownAtAnyCall) {
  for (int call = 1, left = 0; left <= 0; ++call) {
    onServers(
        [&](Site& site, MemoryFilesystem& filesystem) {
          filesystem.remove({site.busy, "1"});
          left = call;
          filesystem.before_call = [&](std::string_view) {
            if (--left == 0) site.stopServer();
          };
          const SnapshotInfo info = site.night();
          // Unless all were met before, or `quiet` was, and nothing else shows the loss.
          const SnapshotRows rows(site.site.repository, info);
          EXPECT_TRUE(rows.at({"quiet", "0"})) << call;
          if (blamesAServer(site.site, info)) site.expectKept(info);
        },
        {Ids::kStable});
  }
}

TEST(DeniedNames, ATimeFromACacheIsAskedAgain) {
  onServers([](Site& site, MemoryFilesystem& filesystem) {
    filesystem.shown_times[site.quiet] = filesystem.find(site.quiet)->attributes.ctime;
    filesystem.remove({site.quiet, "0"});
    sleepFor(24h);
    filesystem.before_call = [&, fresh = now() + 1s](std::string_view) {
      if (now() > fresh) filesystem.shown_times.clear();
    };
    const SnapshotInfo info = site.site.backUp().info;
    EXPECT_EQ(std::pair(info.verdict, info.files), std::pair(Verdict::kComplete, kFiles - 1));
  });
}

// Nights of every kind, on a filesystem that is in use.
class Season {
 public:
  explicit Season(MemorySite& site) : site_(site) {
    const Ids ids = std::array{Ids::kStable, Ids::kOpenable, Ids::kByPath}[draw(3)];
    const MountQuirks quirks{.coarse = draw(3) == 0};
    if (quirks.coarse) filesystem_.options.young_seconds = 2;
    filesystem_.options.logged = draw(5) == 0;
    filesystem_.options.persistent = draw(2) == 0;
    if (!filesystem_.options.logged)
      site.make_source = [=](MemoryFilesystem& shown) { return makeMountedSource(shown, ids, quirks); };
    if (!filesystem_.options.logged && draw(3) == 0) lister_.emplace(site, draw(2) == 0, draw(2) == 0);
    change(filesystem_, kGrowingMix, 40 + draw(160));
  }

  SnapshotInfo night() {
    sleepFor(1h);
    for (uint64_t left = draw(20); left > 0; --left) changeOnce();
    sleepFor(draw(4) == 0 ? 0h : 23h);
    if (filesystem_.options.logged && draw(3) == 0) filesystem_.dropReaders(0);
    if (lister_) lister_->take();
    const uint64_t bad = draw(4) == 0 ? 6 + draw(100) : 0;
    const uint64_t churn_per_mille = std::array{0, 5, 30, 100}[draw(4)];
    Night::Plan plan{.call_time = 100ms};
    if (draw(3) == 0) plan.hurry = (plan.begin = 20 + draw(600)) + draw(50);
    filesystem_.failing = [bad](ObjectId id) { return id.low == bad; };
    return Night(site_, plan).run([&] {
      sleepFor(plan.call_time);
      if (draw(1000) < churn_per_mille) changeOnce();
      if (draw(200) == 0) filesystem_.failing = [](ObjectId) { return false; };
    });
  }

 private:
  uint64_t draw(uint64_t count) { return filesystem_.random() % count; }
  void changeOnce() {
    constexpr ChurnMix kMix{3, 2, 4, 1, 3, 2, 1};
    lister_ ? lister_->change(kMix) : filesystem_.change(kMix);
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_ = site_.filesystem;
  std::optional<Lister> lister_;
};

TEST(DeniedNames, AHealthyFilesystemIsNeverBlamed) {
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, kServer, [](MemorySite& site, MemoryFilesystem&) {
      Season season(site);
      for (int night = 0; night < 7; ++night) ASSERT_FALSE(blamesAServer(site, season.night())) << "night " << night;
    });
  }
}

TEST(DeniedNames, NoCopyIsLostWhateverChangesMeanwhile) {
  for (const uint64_t seed : seeds(40)) {
    onSite(seed, kServer, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, seed % 2 == 0 ? Ids::kStable : Ids::kOpenable);
      change(filesystem, kGrowingMix, 150);
      // Random changes may go into any directory, so this one shows none of them.
      const ObjectId quiet = makeFiles(filesystem, {kRoot, "quiet"}, 1);
      filesystem.shown_times[quiet] = filesystem.find(quiet)->attributes.ctime;
      sleepFor(1h);
      const SnapshotRows saved(site.repository, backUp(site).info);
      for (const auto& [id, object] : filesystem.objects()) {
        if (id.low % 3 == 0 && object.attributes.type == FileType::kRegular) filesystem.withheld.insert(id);
      }
      filesystem.withheld.insert(filesystem.at({quiet, "0"}));
      for (int night = 0; night < 3; ++night) {
        sleepFor(24h);
        const auto changeOthers = [&] {
          filesystem.change({3, 2, 4, 1, 3, 2, 1});
          if (filesystem.find(quiet) == nullptr) return;
          for (const auto& [name, id] : filesystem.find(quiet)->children) {
            if (name != "0") filesystem.withheld.insert(id);
          }
        };
        for (int changes = 0; changes < 10; ++changes) changeOthers();
        const SnapshotInfo info = Night(site, {}).run([&] {
          if (filesystem.random() % 100 == 0) changeOthers();
        });
        if (filesystem.at({kRoot, "quiet"}) != quiet || !filesystem.at({quiet, "0"})) return;
        const SnapshotRows rows(site.repository, info);
        ASSERT_EQ(info.verdict, Verdict::kPartial);
        EXPECT_EQ(checkSums(site.repository, info, rows), "");
        expectNoProjectSaved(site, info);
        const std::map<ObjectId, Contents> copies = rows.copies();
        for (const auto& [id, contents] : saved.contents) {
          if (filesystem.withheld.contains(id) && filesystem.find(id) != nullptr && !contents.bytes.empty())
            EXPECT_TRUE(copies.contains(id)) << id.low << " in night " << night;
        }
      }
      filesystem.withheld.clear();
      filesystem.shown_times.clear();
      sleepFor(24h);
      backUp(site);
    });
  }
}

}  // namespace
}  // namespace sheaf
