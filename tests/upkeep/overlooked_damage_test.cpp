// What a check or a prune concludes while other commands change the list of snapshots.

#include "format/lost.h"
#include "upkeep/check/notes.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

TEST(Check, DoesNotPassDamageThatWentWithAForgottenSnapshot) {
  simulate(1, [] {
    Site site;
    site.bundled = false;
    site.write(1, 3000);
    site.publish();
    const std::string pack = listKeys(site.store, "packs/").front();
    site.store.flip(pack, site.store.size(pack) - 100);
    bool is_replaced = false;
    site.store.before = [&](std::string_view, const std::string& key) {
      if (key != pack || std::exchange(is_replaced, true)) return;
      site.publish();
      site.keepLast(1);
    };
    site.check();
    EXPECT_TRUE(is_replaced);
    EXPECT_GT(loadCheckRecord(site.repository)->problems, 0);
  });
}

TEST(Check, PassesAfterAListThatWasCutOnlyOnceAllIsRead) {
  simulate(1, [] {
    Site site;
    site.write(1, 3000);
    site.publish();
    CheckRecord full{.started = wallClock()};
    for (uint32_t number = 0; number < 10'000; ++number) full.damaged_packs.push_back({1, 2, number});
    saveCheckRecord(site.repository, full);
    const CheckParameters quick{.suspects = {full.damaged_packs.begin(), full.damaged_packs.end()}};
    site.runProgram(makeCheck, quick);
    const std::vector<Problem> problems = site.check(0);
    ASSERT_EQ(problems.size(), 1);
    EXPECT_THAT(problems.front().message, HasSubstr("--read-data"));
    EXPECT_TRUE(site.check().empty());
    EXPECT_TRUE(site.check(0).empty());
  });
}

TEST(Check, FindsANameInLostThatLeadsNowhere) {
  simulate(1, [] {
    Site site;
    site.put(kLostNamesTable, nameKey(Site::kRoot, kLostName), encodeName({kLostId, FileType::kDirectory}));
    site.publish(Verdict::kPartial);
    EXPECT_FALSE(site.check().empty());
  });
}

TEST(Check, FindsEachRowThatLostLacks) {
  constexpr ObjectId kFile{3, 1};
  const std::vector<std::tuple<TableId, Bytes, Bytes>> rows{
      {kLostNamesTable, nameKey(Site::kRoot, kLostName), encodeName({kLostId, FileType::kDirectory})},
      {kLostNamesTable, nameKey(kLostId, "file"), encodeName({kFile, FileType::kRegular})},
      {kLostObjectsTable, recordKey(kLostId), encodeRecord({{.type = FileType::kDirectory}})},
      {kLostObjectsTable, backlinkKey(kLostId, Site::kRoot, kLostName), {}},
      {kLostObjectsTable, listedKey(kLostId, 0, UINT64_MAX), {}},
      {kLostObjectsTable, recordKey(kFile), encodeRecord({{.type = FileType::kRegular}, ObjectRecord::kWhole})},
      {kLostObjectsTable, backlinkKey(kFile, kLostId, "file"), {}}};
  for (size_t left_out = 0; left_out <= rows.size(); ++left_out) {
    simulate(1, [&] {
      Site site;
      site.write(0, 100);
      site.publish();
      for (size_t i = 0; i < rows.size(); ++i) {
        if (const auto& [table, key, value] = rows[i]; i != left_out) site.put(table, key, value);
      }
      const std::string id = site.publish(Verdict::kPartial);
      const std::vector<Problem> problems = site.check();
      EXPECT_EQ(problems.empty(), left_out == rows.size()) << left_out;
      for (const Problem& problem : problems) EXPECT_THAT(problem.snapshots, testing::ElementsAre(id));
    });
  }
}

TEST(Prune, BeginsAnewIfAnotherHasTakenASnapshotFromIt) {
  simulate(1, [] {
    Site site;
    for (uint64_t night = 0; night < 3; ++night) {
      site.write(night, 3000);
      site.publish();
    }
    const std::string last = site.repository.snapshots().back().manifest;
    bool is_overtaken = false;
    site.store.before = [&](std::string_view, const std::string& key) {
      if (key != last || std::exchange(is_overtaken, true)) return;
      site.keepLast(1);
      site.prune();
    };
    EXPECT_EQ(decode<PruneResult>(site.prune().state).refusal, "");
    EXPECT_TRUE(is_overtaken);
    site.expectAllRestore();
  });
}

}  // namespace
}  // namespace sheaf
