// `forget` keeps the last copy of a file that no night can read, wherever it moves (backup/seal/blind_places.h).

#include <gtest/gtest-spi.h>

#include "backup/night.h"
#include "backup/watch.h"
#include "repository/damage.h"
#include "upkeep/forget/forget.h"

namespace sheaf {
namespace {

enum class Obstacle { kError, kTape, kLease };

class UnreadCopies : public testing::TestWithParam<Obstacle> {
 protected:
  void afterFirstNight(Ids ids, const std::function<void(MemorySite&, MemoryFilesystem&)>& test) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site_ = &site;
      failing_.clear();
      filesystem.failing = [this](ObjectId id) { return failing_.contains(id); };
      other = makeFiles(filesystem, {kRoot, "other"}, 20);
      project = makeFiles(filesystem, {kRoot, "project"}, 3);
      file = filesystem.at({project, "0"});
      mount(site, ids);
      saveFile();
      test(site, filesystem);
      failing_.clear();
      filesystem.on_tape.clear();
      filesystem.leased.clear();
      EXPECT_EQ(night(), 1);
    });
  }

  void obstruct(ObjectId id, bool is_on = true) {
    MemoryFilesystem& filesystem = site_->filesystem;
    std::set<ObjectId>& ids =
        *std::array{&failing_, &filesystem.on_tape, &filesystem.leased}.at(static_cast<size_t>(GetParam()));
    is_on ? void(ids.insert(id)) : void(ids.erase(id));
  }

  // Returns how many snapshots stay.
  size_t night() {
    sleepFor(24h);
    site_->backUp();
    forget(site_->repository, {.policy = {{1}}});
    return site_->repository.snapshots().size();
  }

  // A night whose copy of `file` no earlier one has.
  void saveAnew() {
    sleepFor(1h);
    site_->filesystem.write(file);
    saveFile();
    sleepFor(1h);
  }

  bool hasCopy() {
    return std::ranges::any_of(site_->repository.snapshots(), [&](const SnapshotInfo& info) {
      const auto copies = SnapshotRows(site_->repository, info).copies();
      return std::ranges::any_of(copies, [&](const auto& copy) { return copy.second == saved_; });
    });
  }

  ObjectId other, project, file;

 private:
  void saveFile() {
    const auto* object = site_->filesystem.find(file);
    saved_ = MemoryFilesystem::contents(file, object->version, object->attributes.size);
    night();
  }

  MemorySite* site_ = nullptr;
  std::set<ObjectId> failing_;
  Contents saved_;
};
INSTANTIATE_TEST_SUITE_P(Obstacles, UnreadCopies, testing::Values(Obstacle::kError, Obstacle::kTape, Obstacle::kLease));

TEST_P(UnreadCopies, OutlastRenamesWhereIdsGoByPath) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    obstruct(file);
    night();
    const std::vector<std::pair<Place, Place>> moves{{{kRoot, "project"}, {kRoot, "project-2026"}},
                                                     {{project, "0"}, {other, "moved"}},
                                                     {{other, "moved"}, {other, "5"}},
                                                     {{kRoot, "other"}, {project, "other"}}};
    for (const auto& [from, to] : moves) {
      ASSERT_TRUE(filesystem.rename(from, to));
      night();
      EXPECT_LE(night(), 2 + moves.size());
      EXPECT_TRUE(hasCopy()) << to.name;
    }
  });
}

TEST_P(UnreadCopies, OutlastARenameOverAnotherFile) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    filesystem.write(file);
    obstruct(file);
    filesystem.rename({project, "0"}, {project, "1"});
    for (int nights = 0; nights < 3; ++nights) EXPECT_EQ(night(), 2);
    EXPECT_TRUE(hasCopy());
  });
}

TEST_P(UnreadCopies, OutlastARenameOverAnotherUnreadFile) {
  for (const bool was_saved : {false, true}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      const Place place{project, was_saved ? "1" : "new"};
      const ObjectId replaced = was_saved ? filesystem.at(place) : filesystem.make(place, FileType::kRegular);
      filesystem.write(replaced);
      obstruct(replaced);
      saveAnew();
      obstruct(file);
      filesystem.rename({project, "0"}, place);
      for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
      EXPECT_TRUE(hasCopy()) << was_saved;
    });
  }
}

// A known issue if it is written again: that looks like a write to the other file, and the removal of this one.
TEST_P(UnreadCopies, OutlastARenameOverAnotherUnreadFileAfterAWrite) {
  for (const bool writes_again : {false, true}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      obstruct(filesystem.make({project, "new"}, FileType::kRegular));
      saveAnew();
      filesystem.write(file);
      obstruct(file);
      filesystem.rename({project, "0"}, {project, "new"});
      if (writes_again) filesystem.write(file);
      for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
      if (!writes_again) EXPECT_TRUE(hasCopy());
      if (writes_again) EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(hasCopy()), "hasCopy");
    });
  }
}

TEST_P(UnreadCopies, OutlastThatThoughAShorterFileTakesTheOldName) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    obstruct(filesystem.make({project, "new"}, FileType::kRegular));
    filesystem.write(file, /*resize=*/true);
    saveAnew();
    filesystem.write(file);
    obstruct(file);
    filesystem.rename({project, "0"}, {project, "new"});
    filesystem.make({project, "0"}, FileType::kRegular);
    for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
    EXPECT_TRUE(hasCopy());
  });
}

// A known issue unless the new file is the shorter: that looks like this one, read at last, and another that is new.
TEST_P(UnreadCopies, OutlastAMoveWhileTheyKeepBeingWrittenAndAnotherFileTakesTheName) {
  for (const bool is_shorter : {true, false}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      obstruct(file);
      filesystem.rename({project, "0"}, {project, "log"});
      night();
      sleepFor(1h);
      filesystem.write(file, /*resize=*/is_shorter);
      night();
      sleepFor(1h);
      filesystem.write(file);
      filesystem.rename({project, "log"}, {project, "log.1"});
      filesystem.make({project, "log"}, FileType::kRegular);
      for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
      if (is_shorter) EXPECT_TRUE(hasCopy());
      if (!is_shorter) EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(hasCopy()), "hasCopy");
    });
  }
}

// Meanwhile its name has had the copy and the attributes of the file that it replaced.
TEST_P(UnreadCopies, OutlastARenameOverASavedFileAndThenARotation) {
  for (const char* next : {"rotated", "2"}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      saveAnew();
      obstruct(file);
      filesystem.rename({project, "0"}, {project, "1"});
      night();
      sleepFor(1h);
      filesystem.rename({project, "1"}, {project, next});
      filesystem.make({project, "1"}, FileType::kRegular);
      for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
      EXPECT_TRUE(hasCopy()) << next;
    });
  }
}

TEST_P(UnreadCopies, CostFewSnapshotsThoughEachNightAnotherSavedOneIsBusy) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    for (int number = 0; number < 12; ++number) {
      const ObjectId id = filesystem.at({other, std::to_string(number)});
      sleepFor(1h);
      filesystem.write(id);
      obstruct(id);
      filesystem.make({other, fmt::format("job-{}", number)}, FileType::kRegular);
      EXPECT_LE(night(), 2);
      obstruct(id, false);
    }
  });
}

TEST_P(UnreadCopies, CostOneSnapshotThoughTheyAreReplacedEachDay) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    for (int number = 0; number < 8; ++number) {
      sleepFor(1h);
      obstruct(filesystem.make({project, "state.tmp"}, FileType::kRegular));
      filesystem.rename({project, "state.tmp"}, {project, "state"});
      filesystem.remove({other, std::to_string(number)});
      EXPECT_LE(night(), 2);
    }
  });
}

TEST_P(UnreadCopies, OutlastAMoveWhileAnotherFileTakesTheName) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    obstruct(file);
    filesystem.rename({project, "0"}, {project, "second"});
    night();
    sleepFor(1h);
    filesystem.write(file);
    filesystem.rename({project, "second"}, {project, "third"});
    filesystem.make({project, "second"}, FileType::kRegular);
    for (int nights = 0; nights < 3; ++nights) EXPECT_LE(night(), 3);
    EXPECT_TRUE(hasCopy());
  });
}

TEST_P(UnreadCopies, CostOneSnapshotThoughTheyKeepChanging) {
  for (const bool was_saved : {false, true}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      const ObjectId log = was_saved ? file : filesystem.make({project, "log"}, FileType::kRegular);
      obstruct(log);
      for (int number = 0; number < 8; ++number) {
        sleepFor(1h);
        filesystem.write(log);
        filesystem.make({project, fmt::format("job-{}", number)}, FileType::kRegular);
        EXPECT_LE(night(), 2);
        EXPECT_LE(night(), 2);
      }
    });
  }
}

TEST_P(UnreadCopies, CostFewSnapshotsThoughEachNightAnotherIsWrittenAndThenRead) {
  afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
    for (int number = 0; number < 12; ++number) {
      const ObjectId id = filesystem.make({project, fmt::format("job-{}", number)}, FileType::kRegular);
      obstruct(id);
      EXPECT_LE(night(), 3);
      sleepFor(1h);
      filesystem.write(id);
      obstruct(id, false);
    }
  });
}

TEST_P(UnreadCopies, CostOneSnapshotThoughEachNightHasAnother) {
  for (const bool is_deleted : {false, true}) {
    afterFirstNight(Ids::kByPath, [&](MemorySite&, MemoryFilesystem& filesystem) {
      for (int number = 0; number < 12; ++number) {
        const Place place{project, fmt::format("job-{}", number)};
        const ObjectId id = filesystem.make(place, FileType::kRegular);
        obstruct(id);
        // One that has gone may be the next under another name.
        EXPECT_LE(night(), is_deleted ? 4 : 2);
        is_deleted ? filesystem.remove(place) : obstruct(id, false);
      }
    });
  }
}

TEST_P(UnreadCopies, CostNoSnapshotWhereIdsLast) {
  afterFirstNight(Ids::kStable, [&](MemorySite&, MemoryFilesystem& filesystem) {
    filesystem.write(file);
    obstruct(file);
    obstruct(filesystem.make({project, "new"}, FileType::kRegular));
    filesystem.rename({kRoot, "project"}, {kRoot, "project-2026"});
    EXPECT_EQ(night(), 1);
    EXPECT_TRUE(hasCopy());
  });
}

TEST_P(UnreadCopies, OutlastADamagedCatalogAndAMoveToAnotherProject) {
  for (const Ids ids : {Ids::kStable, Ids::kByPath}) {
    afterFirstNight(ids, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      obstruct(file);
      night();
      std::optional catalog = ObjectId{};
      reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(catalog, std::nullopt); });
      night();
      filesystem.rename({kRoot, "project"}, {kRoot, "project-closed"});
      night();
      EXPECT_TRUE(hasCopy());
      filesystem.rename({project, "0"}, {other, "moved"});
      night();
      EXPECT_LE(night(), ids == Ids::kStable ? 2 : 5);
      EXPECT_TRUE(hasCopy());
    });
  }
}

}  // namespace
}  // namespace sheaf
