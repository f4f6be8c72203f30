// What a list does not lead to at once is looked into, or holds the projects back.

#include "backup/lister.h"
#include "backup/night.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kListed{.logged = false, .page_entries = 64, .width = 1};

TEST(UnresolvedHints, ANameInAnotherSpellingIsFound) {
  for (const char* line : {R"(lab/my\040data/run)", "lab/my data/run  ", "lab/my data/RUN", R"("lab"/my data/run)"}) {
    onSite(1, kListed, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId data = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "lab"}, 1), "my data"}, 1);
      const ObjectId file = filesystem.make({data, "run"}, FileType::kRegular);
      follow(site, "");
      filesystem.write(file);
      expectExact(site, follow(site, fmt::format("look {}\n", line)));
    });
  }
}

TEST(UnresolvedHints, ANameThatHasComeAndGoneCostsItsNeighboursNothing) {
  onSite(1, kListed, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    makeFiles(filesystem, {kRoot, "lab"}, 100);
    follow(site, "");
    listNext(site, "look lab/scratch\nlook tmp/file\n");
    EXPECT_LT(site.backUp().operations, 20);
  });
}

TEST(UnresolvedHints, AFileThatIsNamedByALinkBehindAnErrorIsSaved) {
  for (const char* line : {"look closed/link\n", "below closed\n"}) {
    onSite(1, kListed, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "lab"}, 1), "0"});
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      follow(site, "");
      filesystem.link(file, {closed, "link"});
      filesystem.write(file);
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      EXPECT_EQ(storedTree(site, follow(site, line)).at("./lab/0"), liveTree(filesystem).at("./lab/0"));
    });
  }
}

TEST(UnresolvedHints, AListWhosePathsStartElsewhereIsMadeUpFor) {
  for (const char* lines : {"look site/lab/ann/0\n", "look .\nlook ann/0\n", "look lab\nlook lab/lab/ann/0\n"}) {
    onSite(1, kListed, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId ann = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "lab"}, 0), "ann"}, 1);
      follow(site, "");
      filesystem.write(filesystem.at({ann, "0"}));
      EXPECT_EQ(storedTree(site, follow(site, lines)), liveTree(filesystem));
    });
  }
}

TEST(UnresolvedHints, ANewDirectoryThatIsWhereTheListSaysClearsTheList) {
  onSite(1, kListed, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    makeFiles(filesystem, {kRoot, "lab"}, 100);
    const ObjectId tmp = makeFiles(filesystem, {kRoot, "tmp"}, 0);
    follow(site, "");
    makeFiles(filesystem, {tmp, "new"}, 0);
    listNext(site, "look lab/tmp\nlook tmp/new\n");
    EXPECT_LT(site.backUp().operations, 40);
  });
}

TEST(UnresolvedHints, WhatAListDoesNotLeadToInALongRescanIsMadeUpForAfterIt) {
  for (const char* line : {"look closed/link\n", "look site/lab/0\n"}) {
    onSite(1, kListed, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      makeFiles(filesystem, {kRoot, "large"}, 200);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "lab"}, 1), "0"});
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      const auto night = [&](const char* lines, uint64_t calls) {
        sleepFor(24h);
        listNext(site, lines);
        return Night(site, {calls, calls}).run([] { sleepFor(1s); });
      };
      site.parameters.first = {"lab"};
      follow(site, "");
      site.parameters.rescan = true;
      ASSERT_EQ(night("", 80).verdict, Verdict::kIncomplete);
      site.parameters.rescan = false;
      filesystem.link(file, {closed, "link"});
      filesystem.write(file);
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      ASSERT_TRUE(night(line, 10'000).newest_time);
      EXPECT_EQ(storedTree(site, night("", 10'000)).at("./lab/0"), liveTree(filesystem).at("./lab/0"));
    });
  }
}

TEST(UnresolvedHints, ANightThatIsCutInItsListAdvancesNoProjectWithOldBytes) {
  for (uint64_t calls = 1; calls < 12; ++calls) {
    onSite(calls, kListed, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "lab"}, 1), "0"});
      filesystem.link(file, {makeFiles(filesystem, {kRoot, "other"}, 0), "link"});
      follow(site, "");
      sleepFor(1h);
      const Time written = wallClock();
      filesystem.write(file);
      sleepFor(1h);
      filesystem.chgrp(kRoot);
      listNext(site, "look .\nlook other/link\n");
      const SnapshotInfo info = Night(site, {calls, calls}).run([] {});
      if (storedTree(site, info).at("./lab/0") == liveTree(filesystem).at("./lab/0")) return;
      const ProjectRow row = projectNamed(readProjects(site.repository, info), "lab").row;
      EXPECT_TRUE(!row.proved && row.saved < written);
    });
  }
}

TEST(UnresolvedHints, AMountOverSavedFilesIsNoticedThoughNoListNamesIt) {
  onSite(1, kListed, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId data = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "lab"}, 0), "data"}, 1);
    follow(site, "");
    filesystem.covered.insert(data);
    listNext(site, "");
    EXPECT_THAT(reasons(site, site.backUp()), testing::Contains(Note::kHidden));
  });
}

}  // namespace
}  // namespace sheaf
