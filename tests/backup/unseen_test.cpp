// What a run keeps where it cannot look: a name that it has seen wins, and nothing that it keeps is read.

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr ObjectId kTop = MemoryFilesystem::kTop;

// A rescan down the tree with a log, and one by each kind of id without.
void onEachSource(const std::function<void(MemorySite&, MemoryFilesystem&)>& body, uint64_t seed = 1) {
  onSite(seed, {.persistent = false, .lists_ids = false}, body);
  for (const Trust::Ids ids : {Trust::Ids::kStable, Trust::Ids::kOpenable}) {
    onSite(seed, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, ids);
      body(site, filesystem);
    });
  }
}

// The oracle knows nothing of mounts.
SnapshotRows backUpCovered(MemorySite& site) {
  const MemorySite::Night night = site.backUp();
  EXPECT_THAT(night.broken, testing::Not(testing::HasSubstr("seal")));
  EXPECT_EQ(night.info.verdict, Verdict::kComplete);
  return {site.repository, night.info};
}

TEST(Unseen, WhatHasLeftACoveredDirectoryIsAtItsNewPlaceAlone) {
  onEachSource([](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 3);
    const ObjectId project = makeFiles(filesystem, {data, "project"}, 2);
    const ObjectId single = filesystem.at({data, "0"});
    const ObjectId linked = filesystem.at({data, "1"});
    filesystem.link(linked, {kRoot, "link"});
    backUp(site);
    const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "archive"}, 0), "deep"}, 0);
    for (const char* name : {"project", "0", "1"}) filesystem.rename({data, name}, {deep, name});
    filesystem.covered = {data};
    for (int night = 0; night < 2; ++night) {
      const SnapshotRows rows = backUpCovered(site);
      for (const ObjectId id : {project, single, linked}) EXPECT_EQ(rows.backlinks.at(id), filesystem.find(id)->places);
      EXPECT_TRUE(rows.contents.contains(rows.at({"data", "2"})));
    }
  });
}

TEST(Unseen, WhatHasLeftTheSourceIsNotRead) {
  onEachSource([](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 1);
    const ObjectId project = makeFiles(filesystem, {data, "project"}, 1);
    const SnapshotRows before(site.repository, backUp(site).info);
    for (const char* name : {"project", "0"}) filesystem.rename({data, name}, {kTop, name});
    filesystem.covered = {data};
    site.before_stage = [&, stages = 0](const Stage&) mutable {
      if (++stages > 3) return;
      filesystem.make({project, fmt::format("secret {}", stages)}, FileType::kRegular);
      for (const ObjectId parent : {kTop, project}) filesystem.write(filesystem.at({parent, "0"}));
    };
    EXPECT_EQ(backUpCovered(site).contents, before.contents);
  });
}

TEST(Unseen, TheRulesApplyToWhatIsKept) {
  onEachSource([](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 1);
    makeFiles(filesystem, {makeFiles(filesystem, {data, "project"}, 2), "secret"}, 1);
    backUp(site);
    filesystem.covered = {data};
    site.parameters.excludes = {"secret", "/data/project/1"};
    const SnapshotRows rows = backUpCovered(site);
    EXPECT_EQ(rows.contents.size(), 2);
    EXPECT_TRUE(rows.at({"data", "project", "0"}));
  });
}

// It changed while there was no log, and no record will ever say so.
TEST(Unseen, WhatIsKeptIsReadOnceItTurnsUp) {
  for (const bool into_new : {false, true}) {
    onSite(1, {.lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 1);
      const ObjectId inner = makeFiles(filesystem, {makeFiles(filesystem, {data, "project"}, 0), "inner"}, 1);
      backUp(site);
      for (const ObjectId parent : {data, inner}) filesystem.write(filesystem.at({parent, "0"}));
      filesystem.dropReaders(0);
      filesystem.failing = [&](ObjectId id) { return id == data; };
      backUp(site, Verdict::kPartial);
      const ObjectId home = into_new ? makeFiles(filesystem, {kRoot, "new"}, 0) : kRoot;
      for (const char* name : {"project", "0"}) filesystem.rename({data, name}, {home, name});
      filesystem.remove({kRoot, "data"});
      EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
    });
  }
}

// It lived when the night began, so it is given its name back.
TEST(Unseen, WhatLeavesJustBeforeItTurnsUpIsNotKeptAsItWas) {
  for (int moment = 0; moment < 40; ++moment) {
    SCOPED_TRACE(moment);
    onSite(1, {.lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 0);
      const ObjectId inner = makeFiles(filesystem, {data, "inner"}, 1);
      backUp(site);
      filesystem.write(filesystem.at({inner, "0"}));
      filesystem.dropReaders(0);
      filesystem.failing = [&](ObjectId id) { return id == data; };
      backUp(site, Verdict::kPartial);
      int calls = 0;
      filesystem.failing = [&](ObjectId) {
        if (calls++ == moment) filesystem.rename({inner, "0"}, {kTop, "0"});
        return false;
      };
      EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
    });
  }
}

TEST(Unseen, APassReadsAKeptFileThatGetsASecondName) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 1);
    const ObjectId file = filesystem.at({data, "0"});
    backUp(site);
    filesystem.chgrp(file);
    filesystem.covered = {data};
    beforeRow(site, "relist/pass", [&] { filesystem.link(file, {kRoot, "link"}); });
    EXPECT_EQ(backUpCovered(site).records.at(file).attributes, filesystem.find(file)->attributes);
  });
}

TEST(Unseen, ARescanThatIsCutShortPrefersTheNamesThatItHasSeen) {
  int met = 0;
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(calls, {.lists_ids = calls % 2 == 0}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId big = makeFiles(filesystem, {kRoot, "big"}, 30);
      const ObjectId project = makeFiles(filesystem, {big, "project"}, 1);
      const ObjectId file = filesystem.make({big, "file"}, FileType::kRegular, true);
      const ObjectId home = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "ann"}, 0);
      backUp(site);
      for (const char* name : {"project", "file"}) filesystem.rename({big, name}, {home, name});
      filesystem.write(file);
      filesystem.dropReaders(0);
      int calls_on_home = 0;
      filesystem.failing = [&](ObjectId id) {
        calls_on_home += id == home;
        return false;
      };
      const SnapshotRows rows(site.repository, Night(site, {.begin = calls}).run([] {}));
      // Its capture, and a page for each name.
      if (calls_on_home < 3) return;
      met += std::ranges::count(rows.notes, big, &Note::id) > 0;
      EXPECT_EQ(rows.backlinks.at(project), filesystem.find(project)->places);
      EXPECT_EQ(rows.at({"home", "ann", "file"}), file);
      // Until its links have been counted, the new name may be a second one.
      if (rows.records.at(file).attributes.links > 0) EXPECT_EQ(rows.backlinks.at(file).size(), 1);
    });
  }
  EXPECT_GT(met, 0);
}

TEST(Unseen, ASnapshotClaimsNoRightsThatWhatItKeepsWasNotReadWith) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 1);
    backUp(site);
    site.make_source = [](MemoryFilesystem& mounted) {
      std::unique_ptr<Source> source = makeMountedSource(mounted, Trust::Ids::kStable);
      const_cast<SourceInfo&>(source->info()).trust.all_xattrs = true;
      return source;
    };
    for (const bool covered : {true, false}) {
      filesystem.covered = covered ? std::set{data} : std::set<ObjectId>{};
      EXPECT_EQ(site.repository.load(site.backUp().info).facts.trust.all_xattrs, !covered);
    }
  });
}

TEST(Unseen, ARescanThatIsCutShortTakesNoNewLinkForAMove) {
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(calls, {.lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId big = makeFiles(filesystem, {kRoot, "big"}, 30);
      const ObjectId file =
          filesystem.make({makeFiles(filesystem, {big, "deep"}, 0), "file"}, FileType::kRegular, true);
      backUp(site);
      filesystem.link(file, {kRoot, "link"});
      filesystem.write(file);
      filesystem.dropReaders(0);
      const SnapshotRows rows(site.repository, Night(site, {.begin = calls}).run([] {}));
      EXPECT_EQ(rows.at({"big", "deep", "file"}), file);
    });
  }
}

// The names that a walk can see.
void collectSeen(const MemoryFilesystem& filesystem, ObjectId directory, std::map<Place, ObjectId>& seen) {
  for (const auto& [name, id] : filesystem.find(directory)->children) {
    seen[{directory, name}] = id;
    if (!filesystem.covered.contains(id)) collectSeen(filesystem, id, seen);
  }
}

void coverAtRandom(MemorySite& site, MemoryFilesystem& filesystem) {
  change(filesystem, kGrowingMix, 80);
  SnapshotRows before(site.repository, backUp(site).info);
  for (int night = 0; night < 4; ++night) {
    change(filesystem, {.create = 1, .mkdir = 1, .rename = 6, .link = 1, .remove = 1, .write = 2}, 25);
    filesystem.covered.clear();
    for (const auto& [id, object] : filesystem.objects()) {
      const bool saved = before.backlinks.contains(id) && before.backlinks.at(id) == object.places;
      if (saved && object.attributes.type == FileType::kDirectory && filesystem.random() % 4 == 0)
        filesystem.covered.insert(id);
    }
    const SnapshotRows rows = backUpCovered(site);
    std::map<Place, ObjectId> seen;
    collectSeen(filesystem, kRoot, seen);
    std::set<ObjectId> in_view;
    for (const auto& [place, id] : seen) {
      ASSERT_TRUE(rows.names.contains(place) && rows.names.at(place).id == id) << "object " << id.low;
      // A link that is out of view may be any of those that were saved there.
      const std::set<Place>& links = filesystem.find(id)->places;
      const bool all_seen = std::ranges::all_of(links, [&](const Place& link) { return seen.contains(link); });
      for (const Place& name : rows.backlinks.at(id)) {
        const bool is_kept = !all_seen && !seen.contains(name) && before.backlinks[id].contains(name);
        EXPECT_TRUE(links.contains(name) || is_kept) << "object " << id.low;
      }
      for (const Place& link : links) {
        if (before.backlinks[id].contains(link) && rows.records.contains(link.parent))
          EXPECT_TRUE(rows.backlinks.at(id).contains(link)) << "object " << id.low;
      }
      in_view.insert(id);
    }
    for (const auto& [id, contents] : rows.contents) {
      const MemoryFilesystem::Object* now = in_view.contains(id) ? filesystem.find(id) : nullptr;
      EXPECT_EQ(contents,
                now ? MemoryFilesystem::contents(id, now->version, now->attributes.size) : before.contents[id]);
    }
    before = rows;
  }
  filesystem.covered.clear();
  backUp(site);
}

TEST(Unseen, AllThatIsInViewIsExactAndTheRestIsAsItWas) {
  for (const uint64_t seed : seeds(60)) {
    if (!HasFailure()) onEachSource(coverAtRandom, seed);
  }
}

}  // namespace
}  // namespace sheaf
