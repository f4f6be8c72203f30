// Plain nights in which an entry could be taken to have gone behind a private directory. Each keeps its true rights.

#include "backup/night.h"

namespace sheaf {
namespace {

// No rights change in these scenes, so each record must have the present ones.
void expectTrueRights(MemorySite& site, const SnapshotInfo& info) {
  const SnapshotRows rows(site.repository, info);
  for (const auto& [id, record] : rows.records) {
    if (record.data == ObjectRecord::kMissing) continue;
    const Attributes& live = site.filesystem.find(id)->attributes;
    ASSERT_EQ(std::pair(record.attributes.mode, record.attributes.uid), std::pair(live.mode, live.uid)) << id.low;
  }
}

// Six projects that are open to all. Returns their files.
std::vector<ObjectId> makeProjects(MemoryFilesystem& filesystem) {
  std::vector<ObjectId> files;
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    const ObjectId data = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, name}, 0), "data"}, 3);
    for (const auto& [file, id] : filesystem.find(data)->children) files.push_back(id);
  }
  return files;
}

// After a first night, `day` changes each file. `night` is then cut short at one call after another, until it has time.
void cutAtEveryCall(const std::function<void(MemoryFilesystem&, ObjectId)>& day,
                    const std::function<SnapshotInfo(MemorySite&, uint64_t calls)>& night) {
  int cut = 0;
  bool has_had_time = false;
  for (uint64_t calls = 1; !has_had_time && !testing::Test::HasFailure(); calls += 2) {
    onSite(calls, {.width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> files = makeProjects(filesystem);
      backUp(site);
      sleepFor(12h);
      for (const ObjectId file : files) day(filesystem, file);
      sleepFor(12h);
      const SnapshotInfo info = night(site, calls);
      has_had_time = info.verdict == Verdict::kComplete;
      cut += !has_had_time;
      expectTrueRights(site, info);
    });
  }
  EXPECT_GT(cut, 10);
}

TEST(TrueRights, StayWhenAFolderWithOpenFilesMovesWithinAGroupsProject) {
  onSite(1, {.tells_open_files = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const auto make = [&](const Place& place, int files) {
      const ObjectId id = makeFiles(filesystem, place, files);
      filesystem.chmod(id, 02770);
      return id;
    };
    const ObjectId project = make({kRoot, "project"}, 0);
    const ObjectId running = make({project, "running"}, 0);
    const ObjectId done = make({project, "done"}, 0);
    backUp(site);
    const auto results = filesystem.find(make({running, "job"}, 3))->children;
    for (const auto& [name, file] : results) {
      filesystem.chmod(file, 0660);
      filesystem.openForWriting(file);
      filesystem.write(file);
    }
    sleepFor(1h);
    beforeRow(site, "catch-up/objects", [&] { filesystem.rename({running, "job"}, {done, "job"}); });
    const SnapshotInfo info = backUp(site).info;
    ASSERT_TRUE(filesystem.at({done, "job"}));
    EXPECT_EQ(info.files, 3);
    EXPECT_THAT(SnapshotRows(site.repository, info).notes, testing::IsEmpty());
    expectTrueRights(site, info);
  });
}

void edit(MemoryFilesystem& filesystem, ObjectId file) { filesystem.write(file); }

TEST(TrueRights, StayWhenADeadlineCutsTheRescanAfterAGap) {
  cutAtEveryCall(edit, [](MemorySite& site, uint64_t calls) {
    site.filesystem.dropReaders(0);
    return Night(site, {.begin = calls, .hurry = calls}).run([] {});
  });
}

TEST(TrueRights, StayWhenAStoppedRescanIsKept) {
  cutAtEveryCall(edit, [](MemorySite& site, uint64_t calls) {
    site.parameters.rescan = true;
    return Night(site, {.begin = calls, .loses_source = true}).run([] {});
  });
}

TEST(TrueRights, StayWhenACutRescanFollowsACutNight) {
  cutAtEveryCall(std::mem_fn(&MemoryFilesystem::chgrp), [](MemorySite& site, uint64_t calls) {
    const SnapshotInfo first = Night(site, {.begin = 12, .hurry = 12}).run([] {});
    EXPECT_EQ(first.verdict, Verdict::kIncomplete);
    site.parameters.rescan = true;
    return Night(site, {.begin = calls, .hurry = calls}).run([] {});
  });
}

TEST(TrueRights, StayInAShortNightWhileAMetadataServerIsDown) {
  for (uint64_t calls = 1; calls < 60 && !HasFailure(); calls += 2) {
    onSite(calls, {.width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> files = makeProjects(filesystem);
      backUp(site);
      sleepFor(12h);
      for (const ObjectId file : files) filesystem.write(file);
      sleepFor(12h);
      site.parameters.patience_ms = 1000;
      filesystem.metadata_server_down = (filesystem.serverOf(kRoot) + 1) % 3;
      expectTrueRights(site, Night(site, {.begin = calls, .hurry = calls}).run([] {}));
    });
  }
}

TEST(TrueRights, TheOracleObjectsToAnyThatWereMadeUp) {
  onSite(1, {.owners = 3}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = makeProjects(filesystem).front();
    filesystem.setXattrs(file, {{"system.nfs4_acl", "A::ann:r"}});
    const SnapshotRows saved(site.repository, backUp(site).info);
    const std::vector<void (*)(Attributes&)> faults{[](Attributes& own) { own.mode &= 0700; },
                                                    [](Attributes& own) { own.uid = (own.uid + 1) % 3; },
                                                    [](Attributes& own) { own.xattrs = {{"system.nfs4_acl", ""}}; }};
    for (const ObjectId id : {file, filesystem.at({kRoot, "a"})}) {
      for (const auto plant : faults) {
        SnapshotRows rows = saved;
        plant(rows.records.at(id).attributes);
        rows.records.at(id).old = true;
        rows.notes.push_back({.reason = Note::kClosed, .id = id});
        EXPECT_NE(findInventedRights(filesystem, rows), "");
      }
    }
  });
}

}  // namespace
}  // namespace sheaf
