// Short nights after a source has moved to a filesystem with other ids.

#include "backup/night.h"
#include "backup/run/stand_ins.h"
#include "catalog/view.h"

namespace sheaf {
namespace {

using Ids = Trust::Ids;
using Files = std::map<Bytes, Contents>;

struct Kind {
  bool logged = false;
  bool persistent = false;
  std::optional<Ids> mounted;
};

constexpr std::array<Kind, 6> kKinds{{{true, true},
                                      {true, false},
                                      {},
                                      {.mounted = Ids::kOpenable},
                                      {.mounted = Ids::kStable},
                                      {.mounted = Ids::kByPath}}};

Files filesOf(const SnapshotRows& rows) {
  Files files;
  std::map<Bytes, ObjectId> paths{{".", rows.root}};
  for (const auto& [path, id] : paths) {
    if (rows.records.at(id).attributes.type == FileType::kRegular && rows.contents.contains(id))
      files[path] = rows.contents.at(id);
    for (auto row = rows.names.lower_bound({id}); row != rows.names.end() && row->first.parent == id; ++row)
      paths[path + '/' + row->first.name] = row->second.id;
  }
  return files;
}

void writeAllFiles(MemoryFilesystem& filesystem) {
  for (const auto& [id, object] : filesystem.objects()) {
    if (object.attributes.type == FileType::kRegular) filesystem.write(id);
  }
}

TEST(NewFilesystem, ShortNightsKeepEverySavedPathUntilItIsRead) {
  int nights_with_stand_ins = 0;
  for (const uint64_t seed : seeds(60)) {
    const Kind kind = kKinds.at(seed % kKinds.size());
    const MemoryFilesystem::Options options{.names = 6,
                                            .large_share = 0.05,
                                            .logged = kind.logged,
                                            .persistent = kind.persistent,
                                            .page_entries = seed % 5 == 0 ? 2U : 64U,
                                            .width = 1};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      if (kind.mounted) mount(site, *kind.mounted);
      for (const char* name : {"x", "y"}) makeFiles(filesystem, {makeFiles(filesystem, {kRoot, name}, 9), "z"}, 9);
      change(filesystem, kGrowingMix, 300);
      const Bytes identity = std::exchange(site.parameters.identity, "earlier");
      const Files saved = filesOf({site.repository, site.backUp().info});
      site.parameters.identity = identity;
      site.parameters.accept_change = true;
      writeAllFiles(filesystem);
      sleepFor(1h);
      SnapshotInfo info;
      for (int night = 0; night == 0 || info.verdict != Verdict::kComplete; ++night) {
        SCOPED_TRACE(testing::Message() << "night " << night);
        ASSERT_LT(night, 60);
        const uint64_t calls = filesystem.random() % 100 + (night == 0 ? 0 : 60);
        info = Night(site, {.begin = calls, .loses_source = night == 0 && seed % 7 == 0}).run([] { sleepFor(1s); });
        EXPECT_EQ(info.errors + info.unproved, 0);
        const SnapshotRows rows(site.repository, info);
        const Files files = filesOf(rows);
        ASSERT_TRUE(std::ranges::equal(std::views::keys(files), std::views::keys(saved)))
            << files.size() << " of " << saved.size();
        for (const auto& [path, contents] : files) {
          if (info.verdict == Verdict::kComplete) ASSERT_NE(contents, saved.at(path)) << path;
        }
        const bool has_stand_ins = std::ranges::any_of(std::views::keys(rows.records), isStandIn);
        nights_with_stand_ins += has_stand_ins && night > 0;
        EXPECT_FALSE(has_stand_ins && info.verdict == Verdict::kComplete);
        sleepFor(24h);
      }
    });
    if (HasFailure()) return;
  }
  EXPECT_GT(nights_with_stand_ins, 0);
}

// The files are numbered anew, so that the ids of the second filesystem mean others on the third.
TEST(NewFilesystem, ASecondMoveGivesNoPathAnothersCopy) {
  for (uint64_t calls = 0; calls < 40; ++calls) {
    onSite(calls, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::array directories{makeFiles(filesystem, {kRoot, "a"}, 3), makeFiles(filesystem, {kRoot, "b"}, 3)};
      site.parameters.identity = "earlier";
      site.parameters.accept_change = true;
      site.backUp();
      for (const char* name : {"0", "1", "2"}) filesystem.exchange({directories[0], name}, {directories[1], name});
      const Files saved = filesOf({site.repository, Night(site, {.begin = calls}).run([] {})});
      EXPECT_EQ(filesOf({site.repository, Night(site, {.begin = 0}).run([] {})}), saved);
    });
  }
}

TEST(NewFilesystem, ARunThatStartsOverStillHasTheLastCopies) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 2);
    const ObjectId bad = filesystem.make({kRoot, "bad"}, FileType::kRegular, true);
    const Bytes identity = std::exchange(site.parameters.identity, "earlier");
    const Files saved = filesOf({site.repository, site.backUp().info});
    site.parameters.identity = identity;
    site.parameters.accept_change = true;
    filesystem.failing = [&](ObjectId id) { return id == closed || id == bad; };
    site.before_stage = [&](const Stage& stage) {
      const auto state = decode<BackupState>(stage.state);
      if (state.restarts > 0) return;
      state.cursor.row.starts_with("catch-up/objects") ? filesystem.dropReaders(0) : filesystem.chgrp(kRoot);
    };
    const SnapshotInfo info = site.backUp().info;
    EXPECT_THAT(site.repository.load(info).facts.rescan_reason, testing::HasSubstr("gap"));
    EXPECT_EQ(filesOf({site.repository, info}), saved);
  });
}

class FailingAudits : public ForwardingProgram {
 public:
  explicit FailingAudits(uint32_t count) : count_(count) {}

 private:
  void advance(Stage& stage) override {
    auto state = stage.state.empty() ? BackupState{} : decode<BackupState>(stage.state);
    if (state.cursor.row.starts_with("seal/audit") && state.failed_seals < count_) {
      state.seal_failure = "its audit was made to fail";
      stage.state = encode(state);
    }
    backup->advance(stage);
  }

  uint32_t count_;
};

TEST(NewFilesystem, ADirectoryInheritsAfterFailedAudits) {
  for (const uint32_t failures : {1, 2}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 2);
      site.parameters.identity = "earlier";
      const Files saved = filesOf({site.repository, site.backUp().info});
      site.parameters.accept_change = true;
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      const SnapshotInfo info = FailingAudits(failures).run(site);
      EXPECT_THAT(site.repository.load(info).facts.rescan_reason, testing::HasSubstr("audit"));
      EXPECT_EQ(filesOf({site.repository, info}), saved);
    });
  }
}

// The seal fails for the lost copies, and the second try inherits them again.
TEST(NewFilesystem, ADirectoryInheritsWhatTheStoreStillHas) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
    filesystem.make({closed, "lost"}, FileType::kRegular, true);
    const Bytes identity = std::exchange(site.parameters.identity, "earlier");
    site.parameters.accept_change = true;
    const std::string first = site.backUp().info.id;
    filesystem.make({closed, "kept"}, FileType::kRegular, true);
    const Files saved = filesOf({site.repository, site.backUp().info});
    std::vector<std::string> packs;
    site.store->list("packs/" + first + "/", [&](const Store::Entry& entry) { packs.push_back(entry.key); });
    site.store->remove(packs);
    site.parameters.identity = identity;
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    // The oracle could not read the last snapshot.
    const SnapshotInfo info = ForwardingProgram().run(site);
    EXPECT_THAT(site.repository.load(info).facts.rescan_reason, testing::HasSubstr("lost"));
    EXPECT_EQ(filesOf({site.repository, info}), (Files{{"./closed/kept", saved.at("./closed/kept")}}));
  });
}

// A night must not spend its end on copying all that it has not come to.
TEST(NewFilesystem, ALaterNightLeavesInheritedSubtreesAsTheyAre) {
  onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId top = makeFiles(filesystem, {kRoot, "top"}, 0);
    for (int i = 0; i < 30; ++i) makeFiles(filesystem, {makeFiles(filesystem, {top, std::to_string(i)}, 0), "deep"}, 5);
    const Bytes identity = std::exchange(site.parameters.identity, "earlier");
    site.backUp();
    site.parameters.identity = identity;
    site.parameters.accept_change = true;
    const uint64_t first_stamp = site.repository.load(Night(site, {.begin = 1}).run([] {})).stamp;
    const SnapshotInfo second = Night(site, {.begin = 50}).run([] {});
    const SnapshotRows rows(site.repository, second);
    ASSERT_FALSE(isStandIn(rows.at({"top"})));
    SegmentCache cache(*site.store, site.repository.sealer());
    TableReader objects(cache, site.repository.load(second).tables[kObjectsTable]);
    const auto is_untouched = [&](ObjectId id) {
      return objects.scan(partRange(id, ObjectPart::kRecord)).row()->stamp <= first_stamp;
    };
    EXPECT_EQ(second.files, 150);
    EXPECT_GT(std::ranges::count_if(std::views::keys(rows.contents), is_untouched), 75);
  });
}

}  // namespace
}  // namespace sheaf
