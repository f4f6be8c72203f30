// The store loses what it had acknowledged.

#include "backup/fixture.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

size_t removeAll(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  store.list(folder, [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  store.remove(keys);
  return keys.size();
}

std::string reasonOf(MemorySite& site, const SnapshotInfo& info) {
  return site.repository.load(info).facts.rescan_reason;
}

class LostPacks : public testing::TestWithParam<bool> {};

TEST_P(LostPacks, OfTheRunAreStoredAgain) {
  onSite(1, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.make({makeFiles(filesystem, {kRoot, "a"}, 9), "large"}, FileType::kRegular, true);
    size_t lost = 0;
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "seal" && lost == 0) lost = removeAll(*site.store, "packs/");
    };
    site.may_fail_seal = true;
    const auto night = backUp(site);
    EXPECT_GT(lost, 0);
    EXPECT_THAT(reasonOf(site, night.info), HasSubstr("lost"));
    EXPECT_EQ(counter(night.counters, "files"), 10);
  });
}

TEST_P(LostPacks, OfTheLastSnapshotAreStoredAgainAndNoOthers) {
  onSite(2, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 9);
    const SnapshotInfo first = backUp(site).info;
    makeFiles(filesystem, {kRoot, "b"}, 5);
    backUp(site);
    ASSERT_GT(removeAll(*site.store, "packs/" + first.id + "/"), 0);
    site.may_fail_seal = true;
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 9);
    site.may_fail_seal = false;
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
  });
}

TEST_P(LostPacks, OfFilesThatCannotBeReadMakeOneSnapshotPartial) {
  onSite(2, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "a"}, 2);
    const ObjectId large = filesystem.make({kRoot, "large"}, FileType::kRegular, true);
    backUp(site);
    ASSERT_GT(removeAll(*site.store, "packs/"), 0);
    filesystem.failing = [&](ObjectId id) { return id == large || id == closed || filesystem.at({closed, "0"}) == id; };
    site.may_fail_seal = true;
    backUp(site, Verdict::kPartial);
    EXPECT_GT(filesystem.failures, 0);
    filesystem.failing = [](ObjectId) { return false; };
    EXPECT_EQ(backUp(site).info.files, 3);
  });
}

INSTANTIATE_TEST_SUITE_P(WithALog, LostPacks, testing::Bool());

TEST(LostSegments, MakeAResumedRunStartAgain) {
  struct Stopping : ForwardingProgram {
    explicit Stopping(MemorySite& site) : site(site), source(makeMemorySource(site.filesystem)) {}
    void advance(Stage& stage) override {
      if (lost == 0 && rowCount(tableOf(stage.tables, kNamesTable)) > 3000) {
        lost = removeAll(*site.store, "segments/");
        resumed = makeBackup(site.repository, *source, site.parameters, *services);
        backup = resumed.get();
      }
      backup->advance(stage);
    }
    MemorySite& site;
    std::unique_ptr<Source> source;
    std::unique_ptr<Program> resumed;
    size_t lost = 0;
  };
  onSite(3, {.page_entries = 4096, .width = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 3000);
    const Oracle oracle(filesystem);
    Stopping program(site);
    const SnapshotInfo info = program.run(site);
    EXPECT_GT(program.lost, 0);
    EXPECT_EQ(oracle.check(site.repository, info), "");
    EXPECT_THAT(reasonOf(site, info), HasSubstr("lost"));
  });
}

}  // namespace
}  // namespace sheaf
