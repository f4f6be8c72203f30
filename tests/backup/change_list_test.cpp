// Nights from a list of changes.

#include <gtest/gtest-spi.h>

#include <random>

#include "backup/fixture.h"
#include "backup/list/following.h"
#include "backup/lister.h"
#include "backup/night.h"
#include "backup/rolling/rolling.h"
#include "support/mounted_source.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

using Ids = Trust::Ids;
using testing::HasSubstr;

TEST(ChangeList, ANightOnAStillTreeIsExactAndSoIsTheNightAfterALiveOne) {
  const char* wanted = std::getenv("SHEAF_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (uint64_t seed = 0; seed < (wanted != nullptr ? std::stoull(wanted) : 360) && !HasFailure(); ++seed) {
    const auto ids = static_cast<Ids>(seed % 3);
    const bool events = seed / 3 % 2 == 0;
    const bool live = seed / 6 % 2 == 0;
    onSite(seed, {.large_share = 0.1, .logged = false, .page_entries = 2},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             mount(site, ids);
             ChurnMix mix = seed / 12 % 2 == 0 ? kEvenMix : ChurnMix{.rename = 2, .write = 1};
             // With no ids, a list would have to name every link of a file.
             if (ids == Ids::kByPath) mix.link = 0;
             change(filesystem, {5, 4, 2}, 60);
             Lister lister(site, events, events || live || ids == Ids::kByPath);
             for (int night = 0; night < 5; ++night) {
               const bool quiet = night == 0 || night == 4;
               for (uint64_t left = quiet ? 0 : filesystem.random() % 12; left > 0; --left) lister.change(mix);
               lister.take();
               filesystem.before_call = [&](std::string_view) {
                 if (live && !quiet && filesystem.random() % 16 == 0) lister.change(mix);
               };
               const SnapshotInfo info = site.backUp().info;
               EXPECT_EQ(info.mode, night == 0 ? BackupMode::kFull : BackupMode::kList);
               if (quiet || !live) ASSERT_EQ(storedTree(site, info), liveTree(filesystem)) << "night " << night;
             }
           });
  }
}

TEST(ChangeList, OnlyWhatItNamesIsLookedAtUntilTheRollingRescanComes) {
  onSite(1, {.logged = false, .page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId odd = makeFiles(filesystem, {kRoot, "a 100%\n"}, 50);
    site.parameters.changes = parse(site, "from\nend 1");
    site.backUp();
    for (const char* name : {"7", "8"}) filesystem.write(filesystem.at({odd, name}));
    site.parameters.changes =
        parse(site, "\xEF\xBB\xBF# by hand\r\nfrom 1\r\n\r\n \t\r\nlook ./a 100%25%0A//7\r\nend 2\r\n  ");
    sleepFor(1h);
    const auto night = site.backUp();
    EXPECT_EQ(counter(night.counters, "files_read"), 1);
    // The survey and the pass each ask both directories for their stamps.
    EXPECT_LT(night.operations, 10 + 4);

    site.parameters.rescan_seconds = 60;
    site.parameters.changes = parse(site, "from 2\nend 3\n");
    sleepFor(1h);
    const auto rolled = site.backUp();
    EXPECT_EQ(rolled.info.mode, BackupMode::kList);
    EXPECT_EQ(counter(rolled.counters, kMissedChangesCounter), 1);
    EXPECT_EQ(storedTree(site, rolled.info), liveTree(filesystem));
  });
}

// A view has no survey, which on a live tree makes up for what an unproved night got wrong.
TEST(ChangeList, ANightFromAViewIsExactAfterUnprovedOnes) {
  int unproved = 0;
  for (const uint64_t seed : seeds(45)) {
    const auto ids = static_cast<Ids>(seed % 3);
    onSite(seed, {.logged = false, .page_entries = 2}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, ids);
      change(filesystem, {5, 4, 2}, 60);
      const ChurnMix mix{.create = 1, .mkdir = 1, .rename = 4, .remove = 2};
      Lister lister(site, /*events=*/true, /*below=*/true);
      for (int night = 0; night < 3; ++night) {
        for (int changes = 0; changes < 6; ++changes) lister.change(mix);
        lister.take();
        filesystem.before_call = [&](std::string_view) {
          filesystem.chgrp(kRoot);
          if (filesystem.random() % 16 == 0) lister.change(mix);
        };
        unproved += site.backUp().info.unproved > 0 && night == 2;
      }
      filesystem.before_call = [](std::string_view) {};
      lister.take();
      site.make_source = [ids](MemoryFilesystem& view) { return makeMountedSource(view, ids, {.frozen = true}); };
      ASSERT_EQ(storedTree(site, site.backUp().info), liveTree(filesystem));
    });
    if (HasFailure()) return;
  }
  EXPECT_GT(unproved, 0);
}

TEST(ChangeList, WhatCouldNotBeReadIsTriedAgainWithoutBeingNamed) {
  onSite(2, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const std::set failing{makeFiles(filesystem, {kRoot, "a"}, 2),
                           filesystem.at({makeFiles(filesystem, {kRoot, "b"}, 2), "0"})};
    filesystem.failing = [&](ObjectId id) { return failing.contains(id); };
    site.parameters.changes = parse(site, "from 1\nend 1\n");
    for (int night = 0; night < 2; ++night) EXPECT_EQ(site.backUp().info.verdict, Verdict::kPartial);
    filesystem.failing = [](ObjectId) { return false; };
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(std::pair(info.mode, info.verdict), std::pair(BackupMode::kList, Verdict::kComplete));
    EXPECT_EQ(storedTree(site, info), liveTree(filesystem));
  });
}

TEST(ChangeList, ADirectoryWhoseOldParentMovedAfterTheListIsNotLost) {
  onSite(4, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId from = makeFiles(filesystem, {kRoot, "from"}, 0);
    const ObjectId to = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "deep"}, 0), "to"}, 0);
    makeFiles(filesystem, {from, "d"}, 2);
    site.parameters.changes = parse(site, "from\nend 1\n");
    site.backUp();
    filesystem.rename({from, "d"}, {to, "d"});
    site.parameters.changes = parse(site, "from 1\nlook from/d\nbelow deep/to/d\nend 2\n");
    filesystem.rename({kRoot, "from"}, {kRoot, "later"});
    site.backUp();
    site.parameters.changes = parse(site, "from 2\nlook from\nbelow later\nend 3\n");
    EXPECT_EQ(storedTree(site, site.backUp().info), liveTree(filesystem));
  });
}

TEST(ChangeList, AFileThatIsRenamedOverAnotherIsFoundByItsDirectory) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kByPath);
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
    follow(site, "");
    filesystem.rename({directory, "1"}, {directory, "0"});
    expectExact(site, follow(site, "look d\n"));
  });
}

TEST(ChangeList, ANamedFileGoesWithItsDirectory) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId above = makeFiles(filesystem, {kRoot, "d"}, 0);
    const ObjectId below = makeFiles(filesystem, {above, "e"}, 1);
    follow(site, "");
    filesystem.remove({below, "0"});
    filesystem.remove({above, "e"});
    expectExact(site, follow(site, "look d/e/0\n"));
  });
}

TEST(ChangeList, AnExcludedLinkStandsForTheFile) {
  for (const char* pattern : {"/scratch/", "deep", "*.tmp"}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      site.parameters.excludes = {pattern};
      const ObjectId file = filesystem.make({kRoot, "result"}, FileType::kRegular);
      filesystem.link(file,
                      {makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "scratch"}, 0), "deep"}, 0), "a.tmp"});
      follow(site, "");
      filesystem.write(file);
      const SnapshotInfo info = follow(site, "look scratch/deep/a.tmp\n");
      EXPECT_EQ(info.files, 1);
      EXPECT_EQ(storedTree(site, info).at("./result"), liveTree(filesystem).at("./result"));
    });
  }
}

TEST(ChangeList, AnyLinkStandsForACacheTag) {
  onSite(1, {.logged = false, .tag_share = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId tag = filesystem.make({makeFiles(filesystem, {kRoot, "d"}, 1), "CACHEDIR.TAG"}, FileType::kRegular);
    filesystem.link(tag, {kRoot, "other"});
    EXPECT_EQ(follow(site, "").files, 2);
    for (const uint64_t files : {3, 2}) {
      filesystem.write(tag, /*resize=*/true);
      EXPECT_EQ(follow(site, "look other\n").files, files);
    }
  });
}

TEST(ChangeList, AFileThatIsOutstandingALookGetsItUnderAnyOfItsNames) {
  for (const char* removed : {"a", "b"}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      const ObjectId file = filesystem.make({kRoot, "a"}, FileType::kRegular);
      filesystem.link(file, {kRoot, "b"});
      follow(site, "");
      filesystem.write(file);
      filesystem.failing = [&](ObjectId id) { return id == file; };
      EXPECT_EQ(follow(site, "look a\n").verdict, Verdict::kPartial);
      filesystem.failing = [](ObjectId) { return false; };
      filesystem.remove({kRoot, removed});
      expectExact(site, follow(site, fmt::format("look {}\n", removed)));
    });
  }
}

// Each call of the night fails in turn.
TEST(ChangeList, AnErrorOnTheWayLosesNoHint) {
  for (int failing = 0; failing < 30; ++failing) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      const ObjectId middle = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "a"}, 0), "b"}, 0);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {middle, "c"}, 1), "0"});
      follow(site, "");
      filesystem.write(file);
      filesystem.failing = [&, calls = 0](ObjectId) mutable { return calls++ == failing; };
      follow(site, "look a/b/c/0\n");
      filesystem.failing = [](ObjectId) { return false; };
      expectExact(site, follow(site, ""));
    });
  }
}

TEST(ChangeList, AnErrorLeavesNoDirectoryAsItWas) {
  for (int failing = 0; failing < 30; ++failing) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId named = makeFiles(filesystem, {kRoot, "named"}, 1);
      const ObjectId above = makeFiles(filesystem, {kRoot, "above"}, 1);
      follow(site, "");
      for (const ObjectId directory : {named, above}) filesystem.remove({directory, "0"});
      filesystem.failing = [&, calls = 0](ObjectId) mutable { return calls++ == failing; };
      const SnapshotInfo info = follow(site, "look named\nlook above/0\n");
      if (info.verdict == Verdict::kComplete) expectExact(site, info);
    });
  }
}

TEST(ChangeList, WhatItNamesAfterTheViewWasMadeIsLookedAtInTheNextView) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.view = {"/view"};
    const ObjectId file = filesystem.make({kRoot, "f"}, FileType::kRegular);
    // No list at all tells of what came between the first view and the first token.
    follow(site, "");
    filesystem.write(file);
    EXPECT_EQ(storedTree(site, follow(site, "")), liveTree(filesystem));
    follow(site, "look f\n");
    filesystem.write(file);
    expectExact(site, follow(site, ""));
  });
}

// A file with two links, which has been written through `b/link` since the second night.
ObjectId writeThroughLink(MemorySite& site, Ids ids) {
  MemoryFilesystem& filesystem = site.filesystem;
  mount(site, ids);
  const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "a"}, 1), "0"});
  const ObjectId directory = makeFiles(filesystem, {kRoot, "b"}, 0);
  filesystem.link(file, {directory, "link"});
  sleepFor(1h);
  for (int night = 0; night < 2; ++night) follow(site, "");
  filesystem.write(file);
  return directory;
}

TEST(ChangeList, AFileWithALinkThatIsNotSavedIsReadIfTheListMayOmitIt) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& /*filesystem*/) {
    site.parameters.excludes = {"/b"};
    writeThroughLink(site, Ids::kStable);
    listNext(site, "links\n");
    EXPECT_EQ(counter(site.backUp().counters, "files_read"), 1);
  });
}

TEST(ChangeList, AFileIsReadThoughTheLinkThatItNamesHasGone) {
  for (const Ids ids : {Ids::kStable, Ids::kOpenable}) {
    for (const std::string_view how : {"removed", "saved over", "removed with its directory"}) {
      onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId directory = writeThroughLink(site, ids);
        filesystem.remove({directory, "link"});
        if (how == "saved over") filesystem.make({directory, "link"}, FileType::kRegular);
        if (how == "removed with its directory") filesystem.remove({kRoot, "b"});
        expectExact(site, follow(site, "look b/link\nlook b\n"));
      });
    }
  }
}

TEST(ChangeList, AFileWhoseNamedLinkHasGoneIsReadOrPendingWhereverTheRunCloses) {
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 0; verdict == Verdict::kIncomplete && !HasFailure(); ++calls) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      filesystem.remove({writeThroughLink(site, Ids::kStable), "link"});
      site.parameters.changes = parse(site, "from xx\nlook b/link\nend xxx\n");
      const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
      verdict = info.verdict;
      if (verdict != Verdict::kIncomplete) expectExact(site, info);
    });
  }
}

void expectFresh(MemorySite& site, const SnapshotInfo& info) {
  EXPECT_EQ(info.verdict, Verdict::kComplete);
  EXPECT_EQ(storedTree(site, info).at("./a/0"), liveTree(site.filesystem).at("./a/0"));
}

TEST(ChangeList, AFileIsReadThoughTheExcludedLinkThatItNamesCannotBeLookedUp) {
  for (const bool frozen : {false, true}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.make_source = [=](MemoryFilesystem& tree) { return makeMountedSource(tree, Ids::kStable, {frozen}); };
      site.parameters.excludes = {"/b"};
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "a"}, 1), "0"});
      const ObjectId directory = makeFiles(filesystem, {kRoot, "b"}, 0);
      for (int night = 0; night < 2; ++night) follow(site, "");
      // No snapshot knows that the file has a second link.
      filesystem.link(file, {directory, "link"});
      filesystem.write(file);
      filesystem.failing = [&](ObjectId id) { return id == directory; };
      const SnapshotInfo info = follow(site, "look b/link\n");
      expectFresh(site, info);
      EXPECT_THAT(site.repository.load(info).facts.rescan_reason, HasSubstr("cannot be looked up"));
    });
  }
}

TEST(ChangeList, AFileIsReadThoughTheExcludedLinkThatItNamesHasGone) {
  for (const char* pattern : {"/b", "link"}) {
    for (const std::string_view how : {"removed", "saved over", "removed with its directory"}) {
      onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        site.parameters.excludes = {pattern};
        const ObjectId directory = writeThroughLink(site, Ids::kStable);
        filesystem.remove({directory, "link"});
        if (how == "saved over") filesystem.make({directory, "link"}, FileType::kRegular);
        if (how == "removed with its directory") filesystem.remove({kRoot, "b"});
        const SnapshotInfo info = follow(site, "look b/link\nlook b\n");
        expectFresh(site, info);
        EXPECT_EQ(site.repository.load(info).facts.rescan_reason, "");
      });
    }
  }
}

// Returns that, and for how many bytes of keys it has asked.
std::pair<bool, size_t> askIfHintedBelow(const std::set<Bytes, std::less<>>& hints, ByteView directory) {
  size_t bytes = 0;
  const bool is_hinted = isHintedBelow(directory, [&](ByteView key) {
    bytes += key.size();
    const auto found = hints.lower_bound(key);
    return found == hints.end() ? std::nullopt : std::optional<ByteView>(*found);
  });
  return {is_hinted, bytes};
}

TEST(ChangeList, AHintAboveAPathIsFoundWhateverSortsBetween) {
  std::vector<Bytes> paths{""};
  for (size_t i = 0; paths.size() < 85; ++i) {
    for (const char* name : {"a", "a b", "ab", "\xff"}) paths.push_back(paths[i] + (i == 0 ? "" : "/") + name);
  }
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::set<Bytes, std::less<>> hints;
    for (uint64_t left = random() % 24; left > 0; --left)
      hints.insert(hintKey(paths[random() % paths.size()], random() % 3 == 0 ? Hint::kBelow : Hint::kEntry));
    for (const Bytes& path : paths) {
      const auto covers = [&](const Bytes& above) {
        return hints.contains(hintKey(above, Hint::kBelow)) && (above.empty() || (path + '/').starts_with(above + '/'));
      };
      ASSERT_EQ(askIfHintedBelow(hints, path).first, std::ranges::any_of(paths, covers)) << seed << " " << path;
    }
  }
}

TEST(ChangeList, ADeepPathCostsInProportionToItsLength) {
  Bytes path = "ann";
  for (int level = 0; level < 2000; ++level) path += "/folder";
  const std::set<Bytes, std::less<>> hints{hintKey(path + "/file", Hint::kEntry), hintKey("bob", Hint::kBelow)};
  EXPECT_LT(askIfHintedBelow(hints, path).second, 2 * path.size());
}

void resizeCaches(SegmentCache::State& cache, size_t bytes) {
  cache.blocks = LoadingCache<Block>(bytes);
  cache.pages = LoadingCache<Page>(bytes);
  cache.loose = LoadingCache<Page>(bytes);
}

// What the next night's stages ask of the store, with caches of that size.
Traffic followWithCaches(MemorySite& site, std::string_view lines, size_t bytes) {
  site.before_planning = [bytes](Stage&, Services& services) { resizeCaches(services.cache.state(), bytes); };
  takeTraffic();
  follow(site, lines);
  return takeTraffic();
}

TEST(ChangeList, AFilesNamesAreNotReadAgainForEachLinkThatItNames) {
  std::vector<uint64_t> reads;
  for (const bool excludes_caches : {false, true}) {
    onSite(1, {.logged = false, .page_entries = 1000}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      site.parameters.exclude_caches = excludes_caches;
      const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 1);
      Bytes lines;
      for (int link = 0; link < 1000; ++link) {
        const Bytes name = randomName() + randomName() + randomName() + randomName() + randomName() + randomName();
        filesystem.link(filesystem.at({directory, "0"}), {directory, name});
        lines += "look a/" + name + "\n";
      }
      sleepFor(1h);
      follow(site, "");
      reads.push_back(followWithCaches(site, lines, 64 * kKiB).reads);
    });
  }
  EXPECT_LT(reads[1], reads[0] + 4000) << "its names fill seven blocks";
}

void makeFailingFileAtEachLevel(MemoryFilesystem& filesystem, int depth) {
  std::set<ObjectId> failing;
  for (ObjectId folder = kRoot; std::ssize(failing) < depth; failing.insert(filesystem.at({folder, "0"})))
    folder = makeFiles(filesystem, {folder, Bytes(255, 'x')}, 1);
  filesystem.failing = [failing](ObjectId id) { return failing.contains(id); };
}

TEST(ChangeList, WhatIsTriedAgainInADeepFolderCostsInProportionToItsDepth) {
  std::vector<uint64_t> stored;
  for (const int depth : {40, 160}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      makeFailingFileAtEachLevel(filesystem, depth);
      follow(site, "");
      uint64_t most = 0;
      site.before_planning = [&](Stage& stage, Services& services) {
        TableReader hints(services.cache, tableOf(stage.tables, kHintsTable));
        uint64_t bytes = 0;
        for (Cursor rows = hints.scan({}); rows.row(); rows.next()) bytes += rows.row()->key.size();
        most = std::max(most, bytes);
      };
      follow(site, "");
      stored.push_back(most);
    });
  }
  EXPECT_LE(stored[1], 8 * stored[0]);
}

TEST(ChangeList, TheHintsForADeepFolderTakeReadsInProportionToItsDepth) {
  std::vector<uint64_t> reads;
  for (const int depth : {100, 400}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      makeFailingFileAtEachLevel(filesystem, depth);
      follow(site, "");
      SegmentCache::State* cache = nullptr;
      bool is_carrying = false;
      // In that stage, the store is asked for each block that a lookup comes to.
      site.before_stage = [&](const Stage& stage) {
        is_carrying = !tableOf(stage.tables, inputOf(kCarriedHintsTable)).empty();
        if (is_carrying) resizeCaches(*cache, 0);
        takeTraffic();
      };
      uint64_t sum = 0;
      site.before_planning = [&](Stage&, Services& services) {
        cache = &services.cache.state();
        if (!std::exchange(is_carrying, false)) return;
        sum += takeTraffic().reads;
        resizeCaches(*cache, 64 * kMiB);
      };
      follow(site, "");
      reads.push_back(sum);
    });
  }
  EXPECT_GT(reads[0], 0);
  EXPECT_LE(reads[1], 6 * reads[0]);
}

// A stated limit: the list, and the answer at that path, are those for any temporary file.
TEST(ChangeList, AFileIsReadThoughTheLinkThatItNamesHasComeAndGone) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "a"}, 1), "0"});
    const Place link{makeFiles(filesystem, {kRoot, "b"}, 0), "link"};
    follow(site, "");
    filesystem.link(file, link);
    filesystem.write(file);
    filesystem.remove(link);
    const SnapshotInfo info = follow(site, "look b/link\n");
    const bool stale = storedTree(site, info).at("./a/0") != liveTree(filesystem).at("./a/0");
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stale && info.verdict == Verdict::kComplete), "stale");
  });
}

TEST(ChangeList, AnExcludedLinkCountsBelowWhatIsRescannedOrHasMoved) {
  for (const char* lines : {"look b\nbelow out\nlook out/link\n", "look b\nlook out\nlook out/link\n"}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Ids::kStable);
      site.parameters.excludes = {"/out"};
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "a"}, 1), "0"});
      const ObjectId directory = makeFiles(filesystem, {kRoot, "b"}, 0);
      for (int night = 0; night < 2; ++night) follow(site, "");
      filesystem.rename({kRoot, "b"}, {kRoot, "out"});
      filesystem.link(file, {directory, "link"});
      filesystem.write(file);
      expectFresh(site, follow(site, lines));
    });
  }
}

TEST(ChangeList, AFileWhoseExcludedLinkIsNamedIsReadOrPendingWhereverTheRunCloses) {
  for (const bool gone : {false, true}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 0; verdict == Verdict::kIncomplete && !HasFailure(); ++calls) {
      onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        site.parameters.excludes = {"/b"};
        const ObjectId directory = writeThroughLink(site, Ids::kStable);
        if (gone) filesystem.remove({directory, "link"});
        mountViews(site);
        site.parameters.changes = parse(site, "from xx\nlook b/link\nend xxx\n");
        const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
        verdict = info.verdict;
        expectFresh(site, verdict == Verdict::kIncomplete ? follow(site, "") : info);
      });
    }
  }
}

TEST(ChangeList, OneIsFollowedAfterANightThatWasCut) {
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    follow(site, "");
    makeFiles(filesystem, {kRoot, "drop"}, 50);
    site.parameters.changes = parse(site, "from x\nbelow drop\nend xx\n");
    const SnapshotInfo cut = Night(site, {.begin = 20}).run([] {});
    ASSERT_EQ(std::pair(cut.mode, cut.verdict), std::pair(BackupMode::kList, Verdict::kIncomplete));
    expectExact(site, follow(site, ""));
  });
}

TEST(ChangeList, TheMountsThatAViewLacksAreRescanned) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.view = {.path = "/view", .mounts = {"above/mount"}};
    site.parameters.cross_mounts = true;
    const ObjectId top = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "above"}, 0), "mount"}, 0);
    const ObjectId file = filesystem.at({makeFiles(filesystem, {top, "below"}, 1), "0"});
    for (int night = 0; night < 3; ++night) follow(site, "");
    filesystem.write(file);
    expectExact(site, follow(site, ""));
  });
}

TEST(ChangeList, WhatMovesAfterItWasMadeIsFoundAtOnce) {
  for (const Ids ids : {Ids::kByPath, Ids::kStable, Ids::kOpenable}) {
    for (const ObjectId goal : {kRoot, MemoryFilesystem::kTop}) {
      for (const char* moved : {"project", "0"}) {
        onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
          mount(site, ids);
          const ObjectId from = makeFiles(filesystem, {kRoot, "a"}, 1);
          const ObjectId to = makeFiles(filesystem, {makeFiles(filesystem, {goal, "b"}, 0), "c"}, 0);
          makeFiles(filesystem, {from, "project"}, 1);
          follow(site, "");
          site.parameters.changes = parse(site, "from x\nlook a\nend 2\n");
          filesystem.rename({from, moved}, {to, moved});
          const MemorySite::Night night = site.backUp();
          expectExact(site, night.info);
          EXPECT_THAT(reasons(site, night), testing::IsEmpty());
          site.parameters.changes = parse(site, "from 2\nlook a\nlook b/c\nend 3\n");
          filesystem.make({from, "busy"}, FileType::kRegular);
          expectExact(site, site.backUp().info);
        });
      }
    }
  }
}

TEST(ChangeList, WhatKeepsMovingDuringTheNightIsNotLostUnderComplete) {
  std::map<Verdict, int> verdicts;
  for (const uint64_t seed : seeds(180)) {
    onSite(seed, {.logged = false, .page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, static_cast<Ids>(seed % 3));
      std::vector<ObjectId> parents{kRoot};
      for (const char* name : {"a", "b", "c", "d"}) {
        parents.push_back(makeFiles(filesystem, {parents[filesystem.random() % parents.size()], name}, 0));
      }
      std::vector<Place> moving;
      for (const char* name : {"x", "y", "z"}) makeFiles(filesystem, moving.emplace_back(kRoot, name), 2);
      follow(site, "");
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % std::array{2, 10, 40}[seed / 3 % 3] != 0) return;
        Place& place = moving[filesystem.random() % moving.size()];
        const Place next{parents[filesystem.random() % parents.size()], place.name};
        if (next != place) filesystem.rename(std::exchange(place, next), next);
      };
      const SnapshotInfo info = follow(site, "");
      ++verdicts[info.verdict];
      EXPECT_EQ(std::pair(info.mode, info.errors), std::pair(BackupMode::kList, uint64_t{0}));
      EXPECT_GE(SnapshotRows(site.repository, info).copies().size(), 6);
      if (info.verdict == Verdict::kComplete) EXPECT_EQ(info.files, 6);
    });
  }
  EXPECT_GT(verdicts[Verdict::kComplete], 0);
  EXPECT_GT(verdicts[Verdict::kPartial], 0);
}

TEST(ChangeList, ALateEntryBringsNoRemovedDirectoryBack) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Ids::kStable);
    const ObjectId quiet = makeFiles(filesystem, {kRoot, "quiet"}, 0);
    for (const ObjectId parent : {kRoot, quiet}) makeFiles(filesystem, {parent, "old"}, 0);
    follow(site, "");
    for (const ObjectId parent : {kRoot, quiet}) filesystem.remove({parent, "old"});
    site.parameters.changes = parse(site, "from x\nlook old\nlook quiet\nlook .\nend 2\n");
    filesystem.make({kRoot, "late"}, FileType::kRegular);
    expectExact(site, site.backUp().info);
  });
}

TEST(ChangeList, OneThatCannotBeTrustedMeansARescan) {
  const std::pair<Bytes, const char*> cases[] = {
      {"from 0\nend 2\n", "starts from '0'"},
      {"from 1\nlook a\n", "has no end"},
      {"look a\nend 2\n", "line 1"},
      {"from 1\nend 2\nlook a\n", "follows the end"},
      {"from 1\nlook /a\nend 2\n", "line 2"},
      {"from 1\nlook a/../b\nend 2\n", "line 2"},
      {"from 1\nlook 100%\nend 2\n", "line 2"},
      {"from 1\nchanged a\nend 2\n", "line 2"},
      {Bytes("\xFF\xFE"
             "f\0r\0\n\0",
             8),
       "UTF-16"},
  };
  for (const auto& [text, reason] : cases) {
    onSite(3, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.changes = parse(site, "from\nend 1\n");
      backUp(site);
      makeFiles(filesystem, {kRoot, "unnamed"}, 1);
      site.parameters.changes = parse(site, text);
      const SnapshotInfo info = backUp(site).info;
      EXPECT_EQ(info.mode, BackupMode::kRescan);
      EXPECT_THAT(site.repository.load(info).facts.rescan_reason, HasSubstr(reason));
    });
  }
}

}  // namespace
}  // namespace sheaf
