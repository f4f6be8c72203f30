#include <filesystem>

#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "store/unserved.h"
#include "upkeep/check/records.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

// The fault is in the middle snapshot alone.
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

constexpr size_t kFileBytes = 3000;

// Three files in one block. Returns the key of their pack.
std::string publishOnePack(Site& site) {
  site.bundled = false;
  for (uint64_t file = 0; file < 3; ++file) site.write(file, kFileBytes);
  site.publish();
  return listKeys(site.store, "packs/").at(0);
}

// That pack, sealed anew with other bytes for the middle file.
Bytes resealed(Site& site, const std::string& key) {
  const Site::Files& files = site.saved.begin()->second;
  PackBuilder pack(site.repository.sealer(), parsePackKey(key).value());
  pack.add(files.at(0) + randomBytes(kFileBytes) + files.at(2));
  return Bytes(ByteView(pack.finish()));
}

// By path: whether it only could not be read.
std::map<Bytes, bool> namedFiles(Site& site) {
  std::map<Bytes, bool> files;
  CheckFindings(site.repository, site.scratch_cache, site.runProgram(makeCheck, CheckParameters{0, kRingSize}).state)
      .forEachFile([&](const DamagedFile& file) { files[file.path] = file.unserved; });
  return files;
}

TEST(Check, ComparesDigests) {
  simulate(1, [] {
    Site site;
    const std::string key = publishOnePack(site);
    site.store.replace(key, resealed(site, key));
    EXPECT_THAT(site.check().at(0).message, HasSubstr("do not match their digests"));
    EXPECT_THAT(namedFiles(site), testing::ElementsAre(testing::Pair("1", false)));
  });
}

TEST(Check, MendsNothingWithBytesThatDoNotMatchTheirDigests) {
  runFibers([] {
    Site site;
    const std::string key = publishOnePack(site);
    const std::string other = testing::TempDir() + randomName();
    openStore(other)->put(key, resealed(site, key));
    const Bytes sound = site.store.get(key);
    site.store.remove({key});
    site.runProgram(makeCheck, CheckParameters{.repair = true, .copy = other});
    EXPECT_TRUE(site.joinedBundles().empty());
    openStore(other)->remove({key});
    openStore(other)->put(key, sound);
    site.runProgram(makeCheck, CheckParameters{.repair = true, .copy = other});
    site.expectAllRestore();
    std::filesystem::remove_all(other);
  });
}

TEST(Check, CallsNothingDamagedThatOnlyCouldNotBeRead) {
  for (const int served : {0, 1}) {
    simulate(1, [&] {
      Site site;
      const std::string pack = publishOnePack(site);
      int reads = 0;
      site.store.before = [&](std::string_view call, const std::string& key) {
        if (call == "get" && key == pack && ++reads > served) throw Unserved("its disk is away");
      };
      EXPECT_EQ(namedFiles(site), (std::map<Bytes, bool>{{"0", true}, {"1", true}, {"2", true}}));
      reads = 0;
      const Problem problem = site.check().at(0);
      EXPECT_TRUE(problem.unserved);
      EXPECT_EQ(problem.message, "its disk is away");
      EXPECT_STREQ(errorOf([&] { Site().pull(site); }).what(), "cannot copy: its disk is away");
    });
  }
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
    const std::vector<Problem> found = site.problemsOfRecords();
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
    for (const char* folder : {"packs/", "pack-layers/", "segments/", "manifests/", "snapshots/"}) {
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
