// Where a night sees that a directory has gone private or been opened, true rights keep its secrets from others.

#include <gtest/gtest-spi.h>

#include "backup/night.h"
#include "target/nfs4_acl.h"
#include "upkeep/forget/forget.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kNoLog{.logged = false, .page_entries = 64, .width = 1};

struct Homes {
  explicit Homes(MemoryFilesystem& filesystem) : filesystem(filesystem) {
    filesystem.chmod(home, 0700);
    filesystem.chmod(paper, 0700);
    secret = filesystem.make({paper, "salaries"}, FileType::kRegular);
  }

  MemoryFilesystem& filesystem;
  const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
  const ObjectId paper = makeFiles(filesystem, {kRoot, "paper"}, 2);
  const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 2);
  ObjectId secret;
};

void expectNoSecretShown(MemorySite& site, const SnapshotInfo& info) {
  const SnapshotRows rows(site.repository, info);
  EXPECT_EQ(findShownSecret(site.filesystem, rows), "");
  EXPECT_EQ(findInventedRights(site.filesystem, rows), "");
}

TEST(PrivateBytes, StayPrivateWhateverAPassMeets) {
  const std::map<std::string, std::function<void(Homes&)>> changes{
      {"moved",
       [](Homes& h) {
         h.filesystem.rename({kRoot, "project"}, {h.home, "project"});
         h.filesystem.make({h.project, "new"}, FileType::kRegular);
       }},
      {"closed",
       [](Homes& h) {
         h.filesystem.chmod(h.project, 0700);
         h.filesystem.make({h.project, "new"}, FileType::kRegular);
       }},
      {"moved into a new one", [](Homes& h) {
         const ObjectId drawer = makeFiles(h.filesystem, {h.home, "drawer"}, 0);
         h.filesystem.rename({kRoot, "project"}, {drawer, "project"});
         h.filesystem.make({h.project, "new"}, FileType::kRegular);
       }}};
  for (const auto& change : changes) {
    for (const Trust::Ids ids : {Trust::Ids::kStable, Trust::Ids::kOpenable}) {
      SCOPED_TRACE(change.first);
      onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, ids);
        Homes homes(filesystem);
        site.before_stage = [&, done = false](const Stage& stage) mutable {
          if (stage.name == "list again" && !std::exchange(done, true)) change.second(homes);
        };
        const MemorySite::Night night = backUp(site);
        expectNoSecretShown(site, night.info);
        const SnapshotRows rows(site.repository, night.info);
        for (const auto& [name, id] : filesystem.find(homes.project)->children) EXPECT_TRUE(rows.contents.contains(id));
        EXPECT_EQ(rows.backlinks.at(homes.project), filesystem.find(homes.project)->places);
        EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
      });
    }
  }
}

bool keepsOlderRights(const Note& note) { return lackOf(note).word == "older_rights"; }

// The secret lies in the directory, or in one below it.
void openAfterRedacting(MemorySite& site, bool is_deep, bool removes, bool on_nfs4, uint64_t calls, int& listed) {
  MemoryFilesystem& filesystem = site.filesystem;
  const Homes homes(filesystem);
  if (on_nfs4) filesystem.setXattrs(homes.paper, {{kNfs4Acl, encodeNfs4Acl({{.rights = 7, .who = "OWNER@"}})}});
  const ObjectId holder = is_deep ? makeFiles(filesystem, {homes.paper, "drafts"}, 3) : homes.paper;
  if (is_deep) filesystem.rename({homes.paper, "salaries"}, {holder, "salaries"});
  sleepFor(1h);
  backUp(site);
  removes ? filesystem.remove({holder, "salaries"}) : filesystem.write(homes.secret);
  filesystem.chmod(homes.paper, 0755);
  for (int night = 0; night < 2; ++night) {
    sleepFor(1h);
    const SnapshotInfo info = Night(site, {.begin = calls, .hurry = calls + calls % 2 * 100}).run([] {});
    expectNoSecretShown(site, info);
    const SnapshotRows rows(site.repository, info);
    listed += std::ranges::any_of(rows.notes, keepsOlderRights);
    if (info.verdict == Verdict::kComplete) EXPECT_EQ(rows.records.at(homes.paper).attributes.mode, 0755);
  }
  const SnapshotInfo next = Night(site, {.begin = 100'000}).run([] {});
  EXPECT_EQ(next.verdict, Verdict::kComplete);
  const SnapshotRows rows(site.repository, next);
  EXPECT_EQ(rows.records.at(homes.paper).attributes, filesystem.find(homes.paper)->attributes);
  EXPECT_THAT(rows.notes, testing::IsEmpty());
}

TEST(PrivateBytes, AnOpenedDirectoryKeepsItsOlderRightsWhileOlderEntriesArePending) {
  for (const bool logged : {false, true}) {
    int listed = 0;
    for (uint64_t scene = 0; scene < 160 && !HasFailure(); ++scene) {
      SCOPED_TRACE(logged);
      onSite(scene, {.logged = logged, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem&) {
        if (!logged) mount(site, Trust::Ids::kStable);
        openAfterRedacting(site, (scene & 1) != 0, (scene & 2) != 0, scene % 3 == 0, scene / 4, listed);
      });
    }
    EXPECT_GT(listed, 0);
  }
}

// The new rights shut somebody out too, so neither set is the narrower. Each group has its secrets.
class Regrouping {
 public:
  Regrouping(MemorySite& site, int files) : site_(site), filesystem_(site.filesystem) {
    filesystem_.chmod(homes_.paper, 02770);
    const ObjectId drafts = makeFiles(filesystem_, {homes_.paper, "drafts"}, files);
    for (int i = 1; i < files; i += 10) filesystem_.write(filesystem_.at({drafts, std::to_string(i)}), /*resize=*/true);
    sleepFor(1h);
    before_ = SnapshotRows(site.repository, backUp(site).info).contents;
    filesystem_.remove({homes_.paper, "salaries"});
    filesystem_.chgrp(homes_.paper);
    for (const auto& [name, id] : filesystem_.find(drafts)->children) filesystem_.write(id);
    filesystem_.make({drafts, "new"}, FileType::kRegular);
    filesystem_.rename({drafts, "new"}, {drafts, "0"});
    makeFiles(filesystem_, {homes_.paper, "plans"}, 2);
    oracle_.emplace(filesystem_, site.parameters.excludes);
  }

  Verdict night(uint64_t calls) {
    sleepFor(1h);
    const SnapshotInfo info =
        Night(site_, {.begin = calls, .hurry = calls + calls % 2 * 100}).run([] { sleepFor(1s); });
    const SnapshotRows rows(site_.repository, info);
    EXPECT_EQ(findInventedRights(filesystem_, rows), "");
    if (info.verdict == Verdict::kComplete) EXPECT_EQ(oracle_->check(site_.repository, info), "");
    const bool is_listed = std::ranges::any_of(rows.notes, keepsOlderRights);
    listed += is_listed ? 1 : 0;
    const bool is_new = rows.records.at(homes_.paper).attributes.gid == filesystem_.find(homes_.paper)->attributes.gid;
    for (const auto& [id, contents] : rows.contents) {
      if (!rows.above(id).contains(homes_.paper)) continue;
      const bool was_there = std::ranges::any_of(before_, [&](const auto& file) { return file.second == contents; });
      const MemoryFilesystem::Object* file = filesystem_.find(id);
      const bool is_there =
          file != nullptr && contents == MemoryFilesystem::contents(id, file->version, file->attributes.size);
      // No night can allow for new rights that none has read.
      shown += (is_new ? !is_there : is_listed && !was_there) ? 1 : 0;
    }
    EXPECT_THAT(site_.repository.load(info).facts.rescan_reason, testing::Not(testing::HasSubstr("audit")));
    // Each name keeps its last copy, in this snapshot or in one that stays.
    EXPECT_TRUE(is_new || hasAllCopies(info));
    forget(site_.repository, {.policy = {{1}}});
    EXPECT_TRUE(std::ranges::any_of(site_.repository.snapshots(), std::bind_front(&Regrouping::hasAllCopies, this)));
    return info.verdict;
  }

  int shown = 0;
  int listed = 0;

 private:
  bool hasAllCopies(const SnapshotInfo& info) const {
    return SnapshotRows(site_.repository, info).contents.size() + 1 >= before_.size();
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_;
  const Homes homes_{filesystem_};
  std::map<ObjectId, Contents> before_;
  std::optional<Oracle> oracle_;
};

void withLogAndWithout(uint64_t seed, const std::function<void(MemorySite&)>& body) {
  for (const bool logged : {false, true}) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", log " << logged);
    onSite(seed, {.large_share = seed % 3 == 0 ? 0.5 : 0, .logged = logged, .page_entries = 64, .width = 1},
           [&](MemorySite& site, MemoryFilesystem&) {
             if (!logged) mount(site, Trust::Ids::kStable);
             body(site);
           });
  }
}

TEST(PrivateBytes, ADirectoryThatIsGivenToAnotherGroupShowsNeitherGroupTheOthersFiles) {
  int listed = 0;
  for (uint64_t calls = 0; calls < 60 && !HasFailure(); ++calls) {
    withLogAndWithout(calls, [&](MemorySite& site) {
      Regrouping scene(site, 4);
      for (const uint64_t length : {calls, calls / 2, calls}) scene.night(length);
      EXPECT_EQ(scene.night(100'000), Verdict::kComplete);
      EXPECT_EQ(scene.shown, 0);
      listed += scene.listed;
    });
  }
  EXPECT_GT(listed, 0);
}

TEST(PrivateBytes, ItIsSavedThoughNoNightHasTimeForAllItsNewFiles) {
  for (const uint64_t seed : {1, 3}) {
    withLogAndWithout(seed, [&](MemorySite& site) {
      Regrouping scene(site, 120);
      int nights = 1;
      while (nights < 30 && scene.night(100) != Verdict::kComplete) ++nights;
      EXPECT_LT(nights, 30);
      EXPECT_GE(scene.listed, 3);
      EXPECT_EQ(scene.shown, 0);
    });
  }
}

// A known issue: no rights are right for it then, and its files must not wait for ever.
TEST(PrivateBytes, NorDoesItShowDeletedFilesIfItsListingTakesFourNights) {
  int shown = 0;
  onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId top = makeFiles(filesystem, {kRoot, "paper"}, 0);
    filesystem.chmod(top, 02770);
    std::vector<ObjectId> drafts(200);
    for (size_t i = 0; i < drafts.size(); ++i) drafts[i] = makeFiles(filesystem, {top, std::to_string(i)}, 6);
    sleepFor(1h);
    backUp(site);
    filesystem.chgrp(top);
    for (const ObjectId id : drafts) {
      filesystem.remove({id, "0"});
      for (const auto& [name, file] : filesystem.find(id)->children) filesystem.write(file);
    }
    filesystem.dropReaders(0);
    for (int night = 0; night < 6; ++night) {
      sleepFor(1h);
      const SnapshotRows rows(site.repository, Night(site, {.begin = 150}).run([] { sleepFor(1s); }));
      const bool is_shown = rows.records.at(top).attributes.gid == filesystem.find(top)->attributes.gid &&
                            std::ranges::any_of(drafts, [&](ObjectId id) { return rows.names.contains({id, "0"}); });
      EXPECT_FALSE(is_shown && night < 3);
      shown += is_shown ? 1 : 0;
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown, 0), "shown");
}

TEST(PrivateBytes, AlsoBetweenTheNightsOfOneRescan) {
  for (uint64_t calls = 10; calls < 90 && !HasFailure(); calls += 3) {
    onSite(calls, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 30);
      filesystem.chmod(data, 0700);
      for (const auto& [name, id] : filesystem.find(data)->children) filesystem.write(id);
      sleepFor(1h);
      Night(site, {.begin = calls}).run([] {});
      for (const auto& [name, id] : filesystem.find(data)->children) filesystem.write(id);
      filesystem.chmod(data, 0755);
      for (int night = 0; night < 3; ++night) {
        sleepFor(24h);
        expectNoSecretShown(site, Night(site, {.begin = calls, .hurry = calls + calls % 2 * 1000}).run([] {}));
      }
      for (int night = 0; night < 2; ++night) Night(site, {.begin = 100'000}).run([] {});
      EXPECT_EQ(SnapshotRows(site.repository, backUp(site).info).records.at(data).attributes.mode, 0755);
    });
  }
}

TEST(PrivateBytes, ADirectoryThatIsOpenedLateKeepsTheRightsOfTheSnapshotsInstant) {
  for (const bool moves : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const Homes homes(filesystem);
      backUp(site);
      filesystem.make({homes.paper, "draft"}, FileType::kRegular);
      beforeRow(site, "catch-up/objects", [&] {
        moves ? void(filesystem.rename({homes.paper, "salaries"}, {homes.home, "salaries"}))
              : filesystem.write(homes.secret);
        filesystem.chmod(homes.paper, 0755);
      });
      const MemorySite::Night night = backUp(site);
      expectNoSecretShown(site, night.info);
      EXPECT_THAT(reasons(site, night), testing::ElementsAre(Note::kStillChanging));
      EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
    });
  }
}

TEST(PrivateBytes, ButNotIfItWasOpenedByDay) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    backUp(site);
    filesystem.chmod(homes.paper, 0755);
    beforeRow(site, "catch-up/objects", [&] { filesystem.chgrp(homes.paper); });
    const SnapshotRows rows(site.repository, backUp(site).info);
    EXPECT_EQ(rows.records.at(homes.paper).attributes.mode, 0755);
    EXPECT_THAT(rows.notes, testing::IsEmpty());
  });
}

TEST(PrivateBytes, NorIfItOnlyGetsANewTime) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    backUp(site);
    filesystem.make({homes.project, "draft"}, FileType::kRegular);
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      filesystem.rename({homes.project, "0"}, {kRoot, "0"});
      filesystem.remove({homes.project, "1"});
      filesystem.chmod(homes.project, 0755);
    };
    EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
  });
}

// Two files that share an id look like one that has two names and counts one link.
TEST(PrivateBytes, ACutNightGivesNoBytesToNamesThatMayBeOfTwoFiles) {
  int met = 0;
  for (uint64_t calls = 0; calls < 40; ++calls) {
    onSite(calls, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      describeAs(site, [](SourceInfo& info) {
        info.trust.ids = Trust::Ids::kStable;
        info.listings_may_be_short = true;
      });
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "ann"}, 1), "0"});
      filesystem.link(file, {makeFiles(filesystem, {kRoot, "bob"}, 0), "0"});
      const_cast<Attributes&>(filesystem.find(file)->attributes).links = 1;
      const SnapshotInfo info = Night(site, {.begin = calls, .hurry = calls}).run([] {});
      const SnapshotRows rows(site.repository, info);
      if (info.errors > 0 || !rows.backlinks.contains(file) || rows.backlinks.at(file).size() < 2) return;
      ++met;
      EXPECT_FALSE(rows.contents.contains(file));
    });
  }
  EXPECT_GT(met, 0);
}

}  // namespace
}  // namespace sheaf
