// `forget` keeps the last copy of a file that no night can read, wherever it moves (backup/seal/blind_places.h).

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
      saved_ = MemoryFilesystem::contents(file, filesystem.find(file)->version, filesystem.find(file)->attributes.size);
      mount(site, ids);
      night();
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

  bool hasCopy() {
    return std::ranges::any_of(site_->repository.snapshots(), [&](const SnapshotInfo& info) {
      const auto copies = SnapshotRows(site_->repository, info).copies();
      return std::ranges::any_of(copies, [&](const auto& copy) { return copy.second == saved_; });
    });
  }

  ObjectId other, project, file;

 private:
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
