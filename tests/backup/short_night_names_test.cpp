// The names that a night keeps, at whatever moment it is told to close.

#include "backup/night.h"
#include "support/dropped_names.h"

namespace sheaf {
namespace {

Bytes droppedByShortNights(uint64_t seed) {
  Bytes dropped;
  onSite(seed, {.names = 4 + seed % 5}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::mt19937_64& random = filesystem.random;
    change(filesystem, kGrowingMix, 20 + random() % 40);
    std::optional<SnapshotRows> last;
    for (int number = 0; number < 5 && dropped.empty(); ++number) {
      Night::Plan plan{.begin = random() % 60};
      plan.hurry = plan.begin + (random() % 2 == 0 ? 0 : random() % 20);
      const SnapshotInfo info = Night(site, plan).run([] {});
      const SnapshotRows rows(site.repository, info);
      if (last) dropped = droppedName(filesystem, *last, rows);
      last = rows;
      change(filesystem, kEvenMix, random() % 20);
    }
  });
  return dropped;
}

TEST(ShortNightNames, NoneThatWasSavedAndIsStillThereIsDropped) {
  const char* wanted = std::getenv("SHEAF_SEEDS");
  for (uint64_t seed = 0; seed < (wanted ? std::stoull(wanted) : 300); ++seed)
    EXPECT_EQ(droppedByShortNights(seed), "") << seed;
}

// An editor keeps the saved file under another name, and renames a new one over it. A night that sees only the other
// name takes that for a move. It may supersede the last snapshot, so it must have the saved bytes.
Verdict expectSavedOverFileIsKept(const Night::Plan& plan, int& slipped) {
  Verdict verdict = Verdict::kComplete;
  onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const Place name{makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "project"}, 3), "0"};
    const ObjectId saved = filesystem.at(name);
    sleepFor(1h);
    const SnapshotRows before(site.repository, backUp(site).info);
    const ObjectId fresh = filesystem.make({name.parent, "new"}, FileType::kRegular);
    filesystem.link(saved, {kRoot, "old"});
    filesystem.rename({name.parent, "new"}, name);
    sleepFor(24h);

    const SnapshotInfo info = Night(site, plan).run([] {});
    verdict = info.verdict;
    const SnapshotRows rows(site.repository, info);
    EXPECT_EQ(rows.contents.at(saved), before.contents.at(saved));
    if (!rows.at({"home", "project", "0"})) {
      EXPECT_EQ(verdict, Verdict::kIncomplete);
      EXPECT_EQ(rows.at({"old"}), saved);
      const auto tells = [&](const Note& note) { return note.reason == Note::kSlipped && note.place == name; };
      EXPECT_TRUE(std::ranges::any_of(rows.notes, tells));
      slipped += info.supersedes;
    }
    const SnapshotRows next(site.repository, Night(site, {}).run([] {}));
    EXPECT_EQ(next.at({"home", "project", "0"}), fresh);
    EXPECT_EQ(next.at({"old"}), saved);
  });
  return verdict;
}

TEST(ShortNightNames, AFileThatIsLinkedAndSavedOverKeepsItsCopyWhereverTheNightCloses) {
  int slipped = 0;
  for (const bool loses_source : {false, true}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
      SCOPED_TRACE(testing::Message() << calls << " calls, loses its source: " << loses_source);
      verdict = expectSavedOverFileIsKept({calls, calls, loses_source}, slipped);
    }
  }
  EXPECT_GT(slipped, 0);
}

// The walk sees three names of a file with two links. Only a lookup would tell which of them it has left.
TEST(ShortNightNames, ALinkThatMovesDuringTheNightCostsNoNameThatStays) {
  for (const bool loses_source : {false, true}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
      onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, Trust::Ids::kStable);
        const ObjectId file = filesystem.make({kRoot, "stays"}, FileType::kRegular);
        const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 3), "deep"}, 0);
        sleepFor(1h);
        backUp(site);
        const Place link{kRoot, "moves"};
        filesystem.link(file, link);
        sleepFor(24h);
        const MountQuirks quirks{.before_open = [&](ByteView path) {
          if (path.ends_with("deep") && filesystem.at(link)) filesystem.rename(link, {deep, "moved"});
        }};
        site.make_source = [&](MemoryFilesystem& mounted) {
          return makeMountedSource(mounted, Trust::Ids::kStable, quirks);
        };
        const SnapshotInfo info = Night(site, {calls, calls, loses_source}).run([] {});
        verdict = info.verdict;
        EXPECT_EQ(SnapshotRows(site.repository, info).at({"stays"}), file) << calls << ' ' << loses_source;
      });
    }
  }
}

TEST(ShortNightNames, AFileThatHasMovedByDayIsThereOnce) {
  int counted = 0;
  for (const bool large : {false, true}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
      onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, Trust::Ids::kStable);
        const Place from{makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "deep"}, 0), "file"};
        const ObjectId file = filesystem.make(from, FileType::kRegular, large);
        sleepFor(1h);
        backUp(site);
        filesystem.rename(from, {kRoot, "moved"});
        filesystem.write(file);
        sleepFor(1h);
        const SnapshotInfo info = Night(site, {calls, calls}).run([] {});
        verdict = info.verdict;
        const SnapshotRows rows(site.repository, info);
        // Unless the night has closed before it had the count.
        if (rows.records.at(file).attributes.links > 0) EXPECT_EQ(rows.backlinks.at(file).size(), 1) << calls;
        EXPECT_TRUE(rows.contents.contains(file));
        counted += rows.at({"moved"}) == file && !rows.at({"home", "deep", "file"}) && !rows.notes.empty();
      });
    }
  }
  EXPECT_GT(counted, 20);
}

TEST(ShortNightNames, SavedDirectoriesThatHaveMovedAmongManyNewFilesDoNotWaitWithThem) {
  onSite(1, {.page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::map<Bytes, ObjectId> projects;
    for (int number = 0; number < 100; ++number) {
      const Bytes name = fmt::format("project{}", number);
      projects[name] = makeFiles(filesystem, {kRoot, name}, 1);
    }
    const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
    backUp(site);
    for (const auto& [name, id] : projects) filesystem.rename({kRoot, name}, {home, name});
    for (int file = 0; file < 100; ++file) filesystem.make({home, std::to_string(file)}, FileType::kRegular);
    Night night(site, {.begin = 100'000});
    const SnapshotInfo info = night.run([&] {
      if (night.row == "catch-up/names") night.beginWindDown();
    });
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    const SnapshotRows rows(site.repository, info);
    for (const auto& [name, id] : projects) ASSERT_EQ(rows.at({"home", name}), id);
  });
}

// The link goes between its lookup and the reading of the count, so the night sees what a move would show.
TEST(ShortNightNames, ALinkThatGoesAsItIsReadCostsNoNameThatStays) {
  int dropped = 0;
  for (uint64_t goes_at = 0; goes_at < 20; ++goes_at) {
    for (uint64_t cut = goes_at; cut < goes_at + 10; ++cut) {
      onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, Trust::Ids::kStable);
        const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "deep"}, 1);
        const ObjectId file = filesystem.at({deep, "0"});
        sleepFor(1h);
        backUp(site);
        filesystem.link(file, {kRoot, "goes"});
        sleepFor(24h);
        uint64_t calls = 0;
        const SnapshotInfo info = Night(site, {cut, cut}).run([&] {
          if (calls++ == goes_at) filesystem.remove({kRoot, "goes"});
        });
        const SnapshotRows rows(site.repository, info);
        EXPECT_TRUE(rows.contents.contains(file));
        dropped += rows.at({"home", "deep", "0"}) != file;
      });
    }
  }
  EXPECT_EQ(dropped, 0);
}

// A rescan by id reads the count, and lists the new link later. The log, which would tell, is lost.
TEST(ShortNightNames, ALinkThatIsMadeAfterTheCountWasReadIsNotTakenForAMove) {
  int met = 0;
  for (uint64_t calls = 8; calls < 32; ++calls) {
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
      const Place place{makeFiles(filesystem, {kRoot, "a"}, 1), "file"};
      const Place link{makeFiles(filesystem, {kRoot, "b"}, 1), "link"};
      filesystem.rename({kRoot, "file"}, place);
      backUp(site);
      filesystem.chgrp(file);
      sleepFor(24h);
      bool was_asked = false;
      filesystem.failing = [&](ObjectId id) {
        was_asked |= id == file;
        return false;
      };
      site.parameters.rescan = true;
      const SnapshotInfo info = Night(site, {calls, calls}).run([&] {
        sleepFor(1s);
        if (!was_asked || filesystem.at(link)) return;
        filesystem.link(file, link);
        filesystem.dropReaders(0);
      });
      const SnapshotRows rows(site.repository, info);
      met += rows.names.contains(link);
      EXPECT_TRUE(rows.names.contains(place)) << calls;
    });
  }
  EXPECT_GT(met, 0);
}

}  // namespace
}  // namespace sheaf
