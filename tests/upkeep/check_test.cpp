#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "upkeep/check/records.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

// The fault is in the middle snapshot alone, which is audited by its changes.
void expectFound(const std::function<void(Site&)>& plant, const char* message) {
  simulate(1, [&] {
    Site site;
    for (uint64_t file = 0; file < 300; ++file) site.write(file, 100);
    site.publish();
    plant(site);
    const std::string faulty = site.publish();
    site.write(7, 100);
    site.publish();
    const std::vector<Problem> problems = site.check();
    ASSERT_EQ(problems.size(), 1);
    EXPECT_THAT(problems[0].message, HasSubstr(message));
    EXPECT_EQ(problems[0].snapshots, std::vector{faulty});
  });
}

TEST(Check, FindsRowsThatAreAuthenticButWrong) {
  expectFound([](Site& site) { site.put(kNamesTable, nameKey(Site::kRoot, "7"), {}, true); }, "do not match");
  expectFound([](Site& site) { site.put(kObjectsTable, recordKey({2, 7}), {}, true); }, "no record");
  ObjectRecord record{{.type = FileType::kRegular, .size = 100}, ObjectRecord::kWhole};
  record.content = {{1, 2, 3}, 0, 0, 100};
  expectFound([&](Site& site) { site.put(kObjectsTable, recordKey({2, 7}), encodeRecord(record)); }, "is missing");
}

TEST(Check, ADamagedListOfDamagedFilesIsNamedAndStopsNoBackup) {
  simulate(1, [] {
    Site site;
    uint64_t next = 0;
    reportDamage(site.repository, "home",
                 [&] { return ++next < 20'000 ? std::optional(ObjectId{next, randomNumber()}) : std::nullopt; });
    ASSERT_FALSE(site.repository.damagedFiles("home").empty());
    const std::string rows = listKeys(site.store, "damage-rows/").at(0);
    site.flipWithTwin(rows, 100);
    EXPECT_TRUE(site.repository.damagedFiles("home").empty());
    std::vector<Problem> found;
    checkRecords(site.repository, [&](const Problem& problem) { found.push_back(problem); });
    ASSERT_EQ(found.size(), 1);
    EXPECT_THAT(found[0].message, HasSubstr(rows));
  });
}

TEST(Check, FindsADirectoryThatTheRootDoesNotReach) {
  simulate(1, [] {
    Site site;
    const ObjectId loop{3, 1};
    site.put(kObjectsTable, recordKey(loop), encodeRecord({{.type = FileType::kDirectory}}));
    site.put(kObjectsTable, listedKey(loop, 0, UINT64_MAX), {});
    site.put(kObjectsTable, backlinkKey(loop, loop, "self"), {});
    site.put(kNamesTable, nameKey(loop, "self"), encodeName({loop, FileType::kDirectory}));
    site.directories = 1;
    site.publish();
    const std::vector<Problem> problems = site.check();
    ASSERT_EQ(problems.size(), 1);
    EXPECT_THAT(problems[0].message, HasSubstr("the root does not reach"));
  });
}

TEST(Check, FindsAFlippedBitInEveryObject) {
  simulate(1, [] {
    Site site;
    site.bundled = false;
    for (int night = 0; night < 3; ++night) {
      for (uint64_t file = 0; file < 300; file += night + 1) site.write(file, 100);
      site.publish();
    }
    site.keepLast(2);
    site.prune(0);
    for (const char* folder : {"packs/", "moved/", "segments/", "manifests/", "snapshots/"}) {
      const std::vector<std::string> keys = listKeys(site.store, folder);
      ASSERT_FALSE(keys.empty());
      for (const std::string& key : keys) {
        const size_t size = site.store.get(key).size();
        for (int i = 0; i < 8 && size > 0; ++i) {
          const size_t offset = (size - 1) * i / 7;
          site.flipWithTwin(key, offset);
          EXPECT_FALSE(site.check().empty()) << key << " " << offset;
          site.flipWithTwin(key, offset);
        }
      }
    }
    EXPECT_TRUE(site.check().empty());
  });
}

}  // namespace
}  // namespace sheaf
