// Nights during which one server of the source is down.

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 40s;

// Its server, and those of all directories on one of its ways, answer.
bool isReachable(const MemoryFilesystem& filesystem, ObjectId id) {
  if (id == MemoryFilesystem::kTop || filesystem.isOutOfReach(id)) return false;
  const auto leads = [&](const Place& place) { return isReachable(filesystem, place.parent); };
  return id == kRoot || std::ranges::any_of(filesystem.find(id)->places, leads);
}

void expectNoCopyLost(const MemoryFilesystem& filesystem, const SnapshotRows& before, const SnapshotRows& rows) {
  for (const auto& [id, contents] : before.copies()) {
    if (filesystem.find(id) == nullptr || !filesystem.holds(kRoot, id)) continue;
    EXPECT_TRUE(rows.contents.contains(id) || rows.lost.contains(id)) << "object " << id.low << " has lost its copy";
  }
}

void goThroughOutages(MemorySite& site, MemoryFilesystem& filesystem) {
  std::mt19937_64& random = filesystem.random;
  site.parameters.has_deadline = true;
  site.parameters.patience_ms = kPatience / 1ms;
  change(filesystem, kGrowingMix, 20 + random() % 150);
  SnapshotRows before(site.repository, backUp(site).info);
  const bool churns = random() % 2 == 0;
  const bool of_data = random() % 3 == 0;
  const size_t server = of_data ? random() % 4 : random() % 3;
  bool has_rescanned = false;
  for (uint64_t nights = 1 + random() % 3; nights > 0 && !testing::Test::HasFailure(); --nights) {
    SCOPED_TRACE(testing::Message() << nights << " nights to go");
    change(filesystem, kEvenMix, random() % 40);
    sleepFor(24h);
    has_rescanned |= site.parameters.rescan = random() % 8 == 0;
    (of_data ? filesystem.data_server_down : filesystem.metadata_server_down) = server;
    filesystem.before_call = [&, left = 30](std::string_view) mutable {
      if (churns && random() % 10 == 0 && left-- > 0) filesystem.change(kEvenMix);
    };
    const Instant began = now();
    const MemorySite::Night night = site.backUp();
    filesystem.before_call = [](std::string_view) {};
    EXPECT_EQ(night.broken, "");
    EXPECT_LT(now() - began, kPatience + 20s);
    const SnapshotRows rows(site.repository, night.info);
    EXPECT_TRUE(of_data || night.info.verdict == Verdict::kIncomplete);
    if (!churns) expectNoCopyLost(filesystem, before, rows);
    for (const auto& [id, record] : before.records) {
      const MemoryFilesystem::Object* file = filesystem.find(id);
      const bool stands = file != nullptr && id != kRoot && file->places == before.backlinks.at(id) && !churns;
      if (!stands || file->attributes.type != FileType::kRegular || !isReachable(filesystem, id)) continue;
      if (!rows.records.contains(id) || has_rescanned) continue;
      // One that has lost a name which the night cannot ask for is pending.
      const bool listed = std::ranges::count(rows.notes, id, &Note::id) > 0 && file->places.size() > 1;
      EXPECT_TRUE(rows.records.at(id).version == file->version || listed) << "object " << id.low << " is stale";
    }
    before = rows;
  }
  filesystem.data_server_down = filesystem.metadata_server_down = std::nullopt;
  site.parameters.rescan = false;
  const SnapshotInfo next = backUp(site).info;
  const std::string reason = site.repository.load(next).facts.rescan_reason;
  // Work that is outstanding goes before a rescan that was asked for.
  EXPECT_TRUE(next.mode == BackupMode::kLog || (has_rescanned && reason.starts_with("--rescan was given"))) << reason;
}

TEST(SilentServers, AFileThatCannotBeAskedKeepsItsNameBesideANewLink) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const size_t down = (filesystem.serverOf(kRoot) + 1) % 3;
    const auto make_there = [&](ObjectId parent, FileType type) {
      for (int number = 0;; ++number) {
        const Place place{parent, std::to_string(number)};
        if (filesystem.serverOf(filesystem.make(place, type)) == down) return place;
      }
    };
    const Place place = make_there(filesystem.at(make_there(kRoot, FileType::kDirectory)), FileType::kRegular);
    const ObjectId file = filesystem.at(place);
    backUp(site);
    filesystem.link(file, {kRoot, "link"});
    sleepFor(24h);
    site.parameters.has_deadline = true;
    site.parameters.patience_ms = kPatience / 1ms;
    filesystem.metadata_server_down = down;
    EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).names.contains(place));
  });
}

TEST(SilentServers, AFileThatWasNeverReadKeepsANameThatCannotBeLookedUp) {
  int met = 0;
  for (int moment = 0; moment < 12; ++moment) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const size_t down = (filesystem.serverOf(kRoot) + 1) % 3;
      int number = 0;
      const auto make_there = [&](FileType type) {
        for (;;) {
          const ObjectId id = filesystem.make({kRoot, std::to_string(number++)}, type);
          if (filesystem.serverOf(id) == down) return id;
        }
      };
      const Place place{make_there(FileType::kDirectory), "link"};
      const ObjectId file = make_there(FileType::kRegular);
      filesystem.link(file, place);
      site.parameters.has_deadline = true;
      site.parameters.patience_ms = kPatience / 1ms;
      filesystem.data_server_down = file.low % 4;
      site.before_stage = [&, stages = 0](const Stage&) mutable {
        if (stages++ != moment) return;
        filesystem.remove(place);
        filesystem.link(file, place);
      };
      if (!SnapshotRows(site.repository, site.backUp().info).names.contains(place)) return;
      ++met;
      filesystem.data_server_down.reset();
      filesystem.metadata_server_down = down;
      EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).names.contains(place)) << moment;
    });
  }
  EXPECT_GT(met, 0);
}

TEST(SilentServers, AnOldErrorEndsWithADirectoryThatIsRemovedInTheNight) {
  int met = 0;
  for (int moment = 0; moment < 12; ++moment) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      backUp(site);
      const ObjectId directory = filesystem.make({kRoot, "directory"}, FileType::kDirectory);
      const ObjectId inner = makeFiles(filesystem, {directory, "inner"}, 1);
      filesystem.failing = [=](ObjectId id) { return id == directory; };
      backUp(site, Verdict::kPartial);
      filesystem.failing = [](ObjectId) { return false; };
      site.before_stage = [&, stages = 0](const Stage&) mutable {
        if (stages++ != moment) return;
        filesystem.rename({directory, "inner"}, {kRoot, "inner"});
        filesystem.remove({kRoot, "directory"});
      };
      const SnapshotRows rows(site.repository, backUp(site).info);
      met += std::ranges::count(rows.notes, directory, &Note::id) > 0;
      EXPECT_TRUE(rows.contents.contains(filesystem.find(inner)->children.begin()->second)) << moment;
    });
  }
  EXPECT_GT(met, 0);
}

TEST(SilentServers, ANightFromTheLogDoesWithoutTheRootsServer) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> files;
    for (const char* name : {"a", "b", "c", "d", "e", "f"})
      files.push_back(filesystem.make({kRoot, name}, FileType::kRegular));
    backUp(site);
    for (const ObjectId file : files) filesystem.write(file);
    site.parameters.patience_ms = kPatience / 1ms;
    filesystem.metadata_server_down = filesystem.serverOf(kRoot);
    const SnapshotRows rows(site.repository, backUp(site, Verdict::kIncomplete).info);
    for (const ObjectId file : files)
      EXPECT_NE(rows.records.at(file).version == filesystem.find(file)->version, filesystem.isOutOfReach(file));
    filesystem.metadata_server_down.reset();
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(SilentServers, ANameThatTheRulesNowAdmitIsNotAskedForOverAndOver) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId scratch = filesystem.make({kRoot, "scratch"}, FileType::kDirectory);
    const ObjectId job = filesystem.make({scratch, "job"}, FileType::kDirectory);
    const ObjectId result = filesystem.make({job, "out"}, FileType::kRegular);
    site.parameters.excludes = {"/scratch/job/out"};
    backUp(site);
    filesystem.rename({kRoot, "scratch"}, {kRoot, "kept"});
    site.parameters.patience_ms = kPatience / 1ms;
    filesystem.metadata_server_down = filesystem.serverOf(job);
    int rounds = 0;
    site.before_stage = [&](const Stage& stage) { rounds += stage.name == "excluding"; };
    EXPECT_EQ(backUp(site, Verdict::kIncomplete).info.errors, 1);
    EXPECT_GE(rounds, 2);
    EXPECT_LE(rounds, 4);
    filesystem.metadata_server_down.reset();
    EXPECT_EQ(SnapshotRows(site.repository, backUp(site).info).at({"kept", "job", "out"}), result);
  });
}

TEST(SilentServers, ALastCopyKeepsItsModeWhereverItGoes) {
  enum Step : uint8_t { kStays, kMovesToALikeDirectory, kMovesOut, kIsLinkedOut, kItsDirectoryMovesOut, kIsOpenedUp };
  for (const Step step :
       {kStays, kMovesToALikeDirectory, kMovesOut, kIsLinkedOut, kItsDirectoryMovesOut, kIsOpenedUp}) {
    onSite(1, {}, [step](MemorySite& site, MemoryFilesystem& filesystem) {
      const auto make = [&](const Place& place, FileType type, uint32_t mode) {
        const ObjectId id = filesystem.make(place, type);
        filesystem.chmod(id, mode);
        return id;
      };
      const ObjectId closed = make({kRoot, "closed"}, FileType::kDirectory, 0700);
      const ObjectId alike = make({kRoot, "alike"}, FileType::kDirectory, 0700);
      const ObjectId inner = make({closed, "inner"}, FileType::kDirectory, 0755);
      const ObjectId file = make({inner, "file"}, FileType::kRegular, 0644);
      backUp(site);
      filesystem.write(file);
      if (step == kMovesToALikeDirectory) filesystem.rename({inner, "file"}, {alike, "file"});
      if (step == kMovesOut) filesystem.rename({inner, "file"}, {kRoot, "file"});
      if (step == kIsLinkedOut) filesystem.link(file, {kRoot, "file"});
      if (step == kItsDirectoryMovesOut) filesystem.rename({closed, "inner"}, {kRoot, "inner"});
      if (step == kIsOpenedUp) filesystem.chmod(closed, 0755);
      const auto mode_after = [&](Verdict verdict) {
        return SnapshotRows(site.repository, backUp(site, verdict).info).records.at(file).attributes.mode;
      };
      site.parameters.patience_ms = kPatience / 1ms;
      filesystem.data_server_down = file.low % 4;
      for (int night = 0; night < 2; ++night) EXPECT_EQ(mode_after(Verdict::kPartial), 0644) << int{step};
      filesystem.data_server_down.reset();
      EXPECT_EQ(mode_after(Verdict::kComplete), 0644) << int{step};
    });
  }
}

TEST(SilentServers, NightsSaveWhatTheyReachAndTheNextIsExactWithoutARescan) {
  for (const uint64_t seed : seeds(200)) {
    onSite(seed, {.large_share = seed % 4 == 0 ? 0.15 : 0, .page_entries = 1 + seed % 3}, goThroughOutages);
    if (HasFailure()) break;
  }
}

TEST(SilentServers, ARunWithoutADeadlineDoesTheRestAndThenWaits) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "files"}, 100);
    filesystem.data_server_down = 0;
    Group repair;
    repair.spawn([&] {
      sleepFor(1h);
      filesystem.data_server_down.reset();
    });
    uint64_t read_in_the_walk = 0;
    site.before_stage = [&](const Stage& stage) {
      if (filesystem.data_server_down) read_in_the_walk = counter(stage.counters, "files_read");
    };
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 100);
    EXPECT_EQ(read_in_the_walk, 75);
  });
}

void moveBehindASilentLog(bool lookup_fails) {
  onSite(1, {}, [=](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.patience_ms = kPatience / 1ms;
    const size_t down = (filesystem.serverOf(kRoot) + 1) % 3;
    const auto make = [&](ObjectId parent, FileType type, bool on_down) {
      for (int number = 0;; ++number) {
        const Place place{parent, fmt::format("{}{}", on_down, number)};
        if (filesystem.at(place)) continue;
        if ((filesystem.serverOf(filesystem.make(place, type)) == down) == on_down) return place;
      }
    };
    const ObjectId closed = filesystem.at(make(kRoot, FileType::kDirectory, true));
    filesystem.chmod(closed, 0700);
    const ObjectId above = filesystem.at(make(kRoot, FileType::kDirectory, false));
    const Place project = make(above, FileType::kDirectory, false);
    const ObjectId directory = filesystem.at(project);
    filesystem.chmod(directory, 0755);
    const ObjectId file = filesystem.at(make(directory, FileType::kRegular, false));
    const SnapshotRows before(site.repository, backUp(site).info);
    const size_t records = filesystem.logs[down].records.size();
    ASSERT_TRUE(filesystem.rename(project, {closed, "project"}));
    ASSERT_GT(filesystem.logs[down].records.size(), records);
    filesystem.write(file);
    filesystem.metadata_server_down = down;
    filesystem.failing = [=](ObjectId id) { return lookup_fails && id == above; };
    const SnapshotRows rows(site.repository, backUp(site, Verdict::kIncomplete).info);
    if (lookup_fails) {
      EXPECT_EQ(rows.records.at(file).version, filesystem.find(file)->version);
      EXPECT_EQ(rows.records.at(directory).attributes.mode, 0755);
      return;
    }
    EXPECT_FALSE(rows.records.contains(directory));
    EXPECT_EQ(rows.lost.at(file).contents, before.contents.at(file));
  });
}

TEST(SilentServers, NoNewBytesShowUnderANameThatOnlyTheSilentLogSaysWasLeft) { moveBehindASilentLog(false); }

TEST(SilentServers, ANameThatCannotBeLookedUpKeepsItsDirectoryAndItsMode) { moveBehindASilentLog(true); }

TEST(SilentServers, ARunWithoutADeadlineGivesUpAfterAnHour) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 8);
    const Instant began = now();
    filesystem.data_server_down = 1;
    filesystem.before_call = [&](std::string_view) {
      if (now() > began + 2h) filesystem.data_server_down.reset();
    };
    EXPECT_EQ(site.backUp().info.errors, 2);
    EXPECT_GE(now() - began, 1h);
  });
}

}  // namespace
}  // namespace sheaf
