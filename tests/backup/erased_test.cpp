// Erasures and extracts of real nights, with errors and deadlines, and the nights after them.

#include <fmt/ranges.h>

#include "backup/night.h"
#include "backup/watch.h"
#include "support/erasure_model.h"
#include "upkeep/extract/extract.h"

namespace sheaf {
namespace {

using Elsewhere = filter::Selection::Elsewhere;

Bytes run(MemorySite& site, decltype(makeErase) make, const auto& parameters) {
  SegmentCache cache(*site.store, site.repository.sealer());
  Services services{randomName(), site.repository.sealer(), cache};
  return runLocally(*make(site.repository, encode(parameters), services), {}, services, *site.store).state;
}

EraseResult erase(MemorySite& site, ByteView path, Elsewhere elsewhere) {
  Workspace workspace{*site.store, *site.ledger, site.repository.sealer()};
  rebuildRunNames(workspace);
  EraseParameters parameters{site.parameters.name, selectionOfPath(site.repository.sealer(), path)};
  parameters.selection.elsewhere = elsewhere;
  return decode<EraseResult>(run(site, makeErase, parameters));
}

RowsById allRows(MemorySite& site) {
  RowsById rows;
  for (const SnapshotInfo& info : site.repository.snapshots())
    rows.emplace(info.id, rowsWithLost(site.repository, info));
  return rows;
}

void roughNight(MemorySite& site) {
  MemoryFilesystem& filesystem = site.filesystem;
  ChurnMix mix = kEvenMix;
  mix.hold = 0;
  for (int left = 20; left > 0; --left) filesystem.change(mix);
  filesystem.failing = [bad = filesystem.random() % 30](ObjectId id) { return id != kRoot && id.low % 15 == bad; };
  const uint64_t calls = filesystem.random() % 3 == 0 ? 10 + filesystem.random() % 200 : UINT64_MAX;
  Night(site, {calls, calls}).run([&, left = 20]() mutable {
    if (filesystem.random() % 10 == 0 && left-- > 0) filesystem.change(mix);
  });
  filesystem.failing = [](ObjectId) { return false; };
  sleepFor(24h);
}

// No note, and nothing that is carried, tells of an object that has gone, or of a name in one.
void expectNoTrace(MemorySite& site, const SnapshotInfo& info, const SnapshotRows& before, const SnapshotRows& after) {
  const auto isGone = [&](ObjectId id) { return before.records.contains(id) && !after.records.contains(id); };
  const auto doubtsAll = [](const Note& note) { return lackOf(note).extent == Lack::kAnywhere; };
  const std::vector<Note> notes = SnapshotRows(site.repository, info).notes;
  for (const Note& note : notes) EXPECT_FALSE(isGone(note.id) || isGone(note.place.parent));
  EXPECT_EQ(std::ranges::any_of(notes, doubtsAll), std::ranges::any_of(before.notes, doubtsAll));
  for (const Note& note : before.notes) {
    if (after.records.contains(note.id)) EXPECT_GT(std::ranges::count(notes, note.id, &Note::id), 0);
  }
  SegmentCache cache(*site.store, site.repository.sealer());
  for (const auto& [id, table] : site.repository.load(info).tables) {
    TableReader reader(cache, table);
    for (Cursor rows = reader.scan({}); rows.row(); rows.next())
      EXPECT_FALSE(rows.row()->key.size() >= kIdBytes && isGone(keyId(rows.row()->key))) << int{id};
  }
}

TEST(Erasures, LeaveAllElseOfRoughNightsAndTheNextNightIsWhole) {
  size_t erased_in_lost = 0;
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, seed % 3 == 0 ? MemoryFilesystem::Options{} : kMount,
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             const Ids ids = seed % 3 == 1 ? Ids::kByPath : Ids::kStable;
             if (seed % 3 != 0)
               site.make_source = [ids](MemoryFilesystem& mounted) { return makeMountedSource(mounted, ids); };
             for (int left = 100; left > 0; --left) filesystem.change(kGrowingMix);
             for (int night = 0; night < 3; ++night) roughNight(site);

             RowsById before = allRows(site);
             ExtractParameters extracts{"memory", "memory.long", {"/b"}};
             for (const auto& [id, rows] : before) extracts.snapshots.push_back(id);
             ASSERT_EQ(decode<ExtractResult>(run(site, makeExtract, extracts)).refusal, "");
             for (const SnapshotInfo& info : site.repository.snapshots()) {
               if (info.extract_of.empty()) continue;
               const SnapshotRows expected = extractOf(before.at(info.extracted_from), "b");
               requireRows(site.repository, info, expected);
               expectNoTrace(site, info, before.at(info.extracted_from), expected);
             }

             before = allRows(site);
             const Path path = seed % 4 == 0 ? Path{"b", "a"} : Path{Bytes(1, static_cast<char>('a' + seed % 4))};
             const Elsewhere elsewhere = ids != Ids::kByPath && seed % 5 < 2 ? Elsewhere::kChoose : Elsewhere::kLeave;
             const ModelledErasure model(before, path, {.elsewhere = elsewhere});
             const EraseResult result = erase(site, fmt::to_string(fmt::join(path, "/")), elsewhere);
             ASSERT_EQ(result.outcome, model.outcome) << result.refusal;
             for (const SnapshotInfo& info : site.repository.snapshots()) {
               requireRows(site.repository, info, model.left.at(info.id));
               for (const auto& [place, name] : before.at(info.id).names)
                 erased_in_lost += isInLost(place.parent) && !model.left.at(info.id).names.contains(place) ? 1 : 0;
               expectNoTrace(site, info, before.at(info.id), model.left.at(info.id));
             }

             const MemorySite::Night next = seed % 3 == 0 ? site.backUp() : Watch(site, ids).backUp();
             if (seed % 3 == 0) EXPECT_EQ(next.broken, "");
             EXPECT_EQ(next.info.files, linksOf(filesystem).size());
             requireRows(site.repository, next.info, rowsWithLost(site.repository, next.info));
           });
  }
  EXPECT_GT(erased_in_lost, 0);
}

TEST(Erasures, AreMadeUpForByNightsThatAreCutAtAnyCall) {
  for (const uint64_t seed : seeds(100)) {
    onSite(seed, {.logged = seed % 4 != 0}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      for (int left = 60; left > 0; --left) filesystem.change(kGrowingMix);
      backUp(site);
      const std::set<Link> links = linksOf(filesystem);
      if (links.empty()) return;
      erase(site, fmt::to_string(fmt::join(std::next(links.begin(), static_cast<int>(seed % links.size()))->path, "/")),
            Elsewhere::kChoose);
      for (const uint64_t calls :
           {filesystem.random() % 40, filesystem.random() % 80, uint64_t{100'000}, uint64_t{100'000}}) {
        for (uint64_t left = filesystem.random() % 20; left > 0; --left) filesystem.change(kGrowingMix);
        sleepFor(24h);
        Night(site, {calls, calls}).run([] {});
      }
      EXPECT_EQ(site.repository.findSnapshot("latest").files, linksOf(filesystem).size());
    });
  }
}

TEST(Erasures, FollowAFileToItsNewIdByItsContents) {
  onSite(0, kMount, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId home = filesystem.make({kRoot, "home"}, FileType::kDirectory);
    filesystem.make({home, "large"}, FileType::kRegular, /*large=*/true);
    sleepFor(24h);
    backUp(site);
    filesystem.rename({home, "large"}, {kRoot, "moved"});
    sleepFor(24h);
    backUp(site);
    filesystem.migrate(filesystem.at({kRoot, "moved"}));
    site.backUp();
    EXPECT_EQ(erase(site, "home", Elsewhere::kRefuse).examples.size(), 2);
    erase(site, "home", Elsewhere::kChoose);
    for (const SnapshotInfo& info : site.repository.snapshots()) EXPECT_EQ(info.files, 0);
  });
}

TEST(Erasures, FindInLostWhatADirectoryHadUnderItsOldName) {
  onSite(0, kMount, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kStable); };
    const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 2);
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 1);
    site.backUp();
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    filesystem.remove({home, "1"});
    ASSERT_EQ(SnapshotRows(site.repository, site.backUp().info).lost.size(), 1);
    site.repository.forget(site.repository.listing().front());
    filesystem.rename({kRoot, "home"}, {kRoot, "left"});
    site.backUp();
    erase(site, "left", Elsewhere::kChoose);
    for (const SnapshotInfo& info : site.repository.snapshots())
      EXPECT_EQ(SnapshotRows(site.repository, info).lost.size(), 0);
  });
}

// No snapshot that is left has the directory itself.
TEST(Erasures, FindInLostWhatADirectoryLeftThereUnderEachOfItsPaths) {
  for (const char* path : {"home", "left"}) {
    onSite(0, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kStable); };
      const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 2);
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 9);
      const ObjectId other = makeFiles(filesystem, {kRoot, "other"}, 9);
      site.backUp();
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      filesystem.remove({home, "1"});
      filesystem.remove({other, "1"});
      filesystem.rename({kRoot, "home"}, {kRoot, "left"});
      site.backUp();
      filesystem.rename({kRoot, "left"}, {closed, "left"});
      ASSERT_EQ(SnapshotRows(site.repository, site.backUp().info).lost.size(), 3);
      for (const size_t place : {0, 1}) site.repository.forget(site.repository.listing().at(place));
      EXPECT_EQ(erase(site, path, Elsewhere::kRefuse).outcome, EraseResult::kElsewhere);
      erase(site, path, Elsewhere::kChoose);
      EXPECT_EQ(SnapshotRows(site.repository, site.repository.findSnapshot("latest")).lostPaths(),
                std::set<Bytes>{"other/1"});
    });
  }
}

// A cut night keeps every name at which it has seen a moving file, and the next one loses that.
TEST(Erasures, TakeALostFileWithTwoNamesAndOneLinkForSound) {
  size_t doubled = 0;
  for (uint64_t calls = 10; calls < 60; calls += 2) {
    onSite(0, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kStable); };
      const ObjectId top = makeFiles(filesystem, {kRoot, "top"}, 0);
      const std::array homes{makeFiles(filesystem, {top, "a"}, 1),
                             makeFiles(filesystem, {makeFiles(filesystem, {top, "b"}, 2), "c"}, 0)};
      const ObjectId file = filesystem.at({homes[0], "0"});
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      sleepFor(24h);
      Night(site, {calls, calls}).run([&] {
        if (filesystem.at({homes[0], "0"}) && filesystem.captured.contains({file, filesystem.find(file)->version}))
          filesystem.rename({homes[0], "0"}, {homes[1], "0"});
      });
      filesystem.rename({kRoot, "top"}, {closed, "top"});
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      site.backUp();
      for (const auto& [id, lost] : SnapshotRows(site.repository, site.backUp().info).lost)
        doubled += lost.paths.size() - 1;
      EXPECT_EQ(erase(site, "closed", Elsewhere::kRefuse).refusal, "");
    });
  }
  EXPECT_GT(doubled, 0);
}

TEST(Erasures, GiveANameThatWasNeverReadToItsDirectorysOwner) {
  onSite(0, {.owners = 2}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
    const ObjectId file = filesystem.make({home, "unread"}, FileType::kRegular);
    filesystem.data_server_down = file.low % 4;
    site.parameters.has_deadline = true;
    site.parameters.patience_ms = 10'000;
    ASSERT_EQ(SnapshotRows(site.repository, site.backUp().info).records.at(file).attributes.uid, 0);
    Workspace workspace{*site.store, *site.ledger, site.repository.sealer()};
    rebuildRunNames(workspace);
    run(site, makeErase, EraseParameters{"memory", {.owner = 1}});
    const SnapshotRows rows(site.repository, site.repository.findSnapshot("latest"));
    EXPECT_EQ(rows.names.size() + rows.notes.size(), 0);
  });
}

TEST(Erasures, TakeNothingForAnIdOfAnotherFilesystem) {
  onSite(0, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "old"}, FileType::kRegular);
    backUp(site);
    filesystem.rename({kRoot, "old"}, {kRoot, "another"});
    filesystem.write(file);
    site.parameters.identity = filesystem.options.identity = "new";
    site.parameters.accept_change = true;
    backUp(site);
    EXPECT_EQ(erase(site, "old", Elsewhere::kChoose).erasure.shares.size(), 1);
    EXPECT_EQ(site.repository.findSnapshot("latest").files, 1);
  });
}

TEST(Erasures, OfWhatTheNewestLacksCostNoRescan) {
  onSite(0, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.make({kRoot, "gone"}, FileType::kRegular);
    backUp(site);
    filesystem.remove({kRoot, "gone"});
    backUp(site);
    EXPECT_FALSE(erase(site, "gone", Elsewhere::kRefuse).erasure.was_in_newest);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

}  // namespace
}  // namespace sheaf
