// Check audits all snapshots in one pass, and must blame exactly those that have a fault.

#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

constexpr ObjectId kA{3, 1};
constexpr ObjectId kB{3, 2};

void name(Site& site, ObjectId directory, ObjectId parent, bool deleted = false) {
  const Bytes name = formatId(directory);
  site.put(kObjectsTable, backlinkKey(directory, parent, name), {}, deleted);
  site.put(kNamesTable, nameKey(parent, name), deleted ? Bytes() : encodeName({directory, FileType::kDirectory}),
           deleted);
}

void move(Site& site, ObjectId directory, ObjectId from, ObjectId to) {
  name(site, directory, from, true);
  name(site, directory, to);
}

// The first snapshot has B in A.
void begin(Site& site) {
  for (uint64_t file = 0; file < 100; ++file) site.write(file, 10);
  for (const ObjectId id : {kA, kB}) {
    site.put(kObjectsTable, recordKey(id), encodeRecord({{.type = FileType::kDirectory}}));
    site.put(kObjectsTable, listedKey(id, 0, UINT64_MAX), {});
  }
  name(site, kA, Site::kRoot);
  name(site, kB, kA);
  site.directories = 2;
  site.publish();
}

// The fault lasts for two of five nights. `plant` is told whether to take it back.
void expectFound(const char* message, const std::function<void(Site&, bool undo)>& plant) {
  simulate(1, [&] {
    Site site;
    begin(site);
    plant(site, false);
    std::vector faulty{site.publish()};
    site.write(7, 10);
    faulty.push_back(site.publish());
    plant(site, true);
    site.publish();
    site.publish();
    std::vector<std::string> blamed;
    for (const Problem& problem : site.check(0)) {
      EXPECT_THAT(problem.message, HasSubstr(message));
      blamed.insert(blamed.end(), problem.snapshots.begin(), problem.snapshots.end());
    }
    EXPECT_THAT(blamed, testing::UnorderedElementsAreArray(faulty)) << message;
  });
}

TEST(AuditOfAll, FindsEachFaultInTheSnapshotsThatHaveIt) {
  expectFound("the root does not reach",
              [](Site& site, bool undo) { undo ? move(site, kA, kB, Site::kRoot) : move(site, kA, Site::kRoot, kB); });
  expectFound("has entries but is no directory",
              [](Site& site, bool undo) { undo ? move(site, kB, {2, 5}, kA) : move(site, kB, kA, {2, 5}); });
  expectFound("has too many names", [](Site& site, bool undo) { name(site, kB, Site::kRoot, undo); });
  expectFound("has no name", [](Site& site, bool undo) { name(site, kB, kA, !undo); });
  expectFound("has a gap in its listing",
              [](Site& site, bool undo) { site.put(kObjectsTable, listedKey(kB, 0, UINT64_MAX), {}, !undo); });
  expectFound("is not listed as skipped", [](Site& site, bool undo) {
    const Note note{.reason = Note::kUnreadable, .id = kB};
    site.put(kObjectsTable, recordKey(kB), encodeRecord({.attributes = {.type = FileType::kDirectory}, .old = true}));
    if (undo) site.put(kNotesTable, noteKey(note), encode(note));
  });
  expectFound("directories, not", [](Site& site, bool undo) { site.directories = undo ? 2 : 3; });
}

TEST(AuditOfAll, TakesNoCycleOfTwoNightsForOne) {
  simulate(1, [] {
    Site site;
    begin(site);
    move(site, kB, kA, Site::kRoot);
    move(site, kA, Site::kRoot, kB);
    site.publish();
    EXPECT_THAT(site.check(0), testing::IsEmpty());
  });
}

// Each segment and its twin are verified, and then comes the one pass.
TEST(AuditOfAll, ReadsLittleMoreThanThreeCatalogsAfterManyNights) {
  simulate(1, [] {
    constexpr uint64_t kFiles = 20000;
    Site site;
    for (uint64_t file = 0; file < kFiles; ++file) site.write(file, 0);
    for (int night = 0; night < 40; ++night) {
      site.publish();
      for (int changes = 0; changes < 300; ++changes) site.write(night + 40 * changes, 0);
    }
    site.store.bytes_read = 0;
    EXPECT_THAT(site.check(0), testing::IsEmpty());
    EXPECT_LT(site.store.bytes_read, 3.5 * site.store.sizeOf("segments/"));
  });
}

}  // namespace
}  // namespace sheaf
