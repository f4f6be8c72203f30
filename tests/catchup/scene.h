#pragma once

// A site whose changes a test directs.

#include <gmock/gmock.h>

#include "base/driver.h"
#include "support/memory_site.h"

namespace sheaf {

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;
constexpr ObjectId kTop = MemoryFilesystem::kTop;

struct Scene : MemorySite {
  explicit Scene(const MemoryFilesystem::Options& options) : MemorySite(1, options) {}

  ObjectId mkdir(ObjectId parent, const Bytes& name) { return filesystem.make({parent, name}, FileType::kDirectory); }
  ObjectId create(ObjectId parent, const Bytes& name) { return filesystem.make({parent, name}, FileType::kRegular); }
  std::vector<ObjectId> fill(ObjectId parent, size_t files) {
    std::vector<ObjectId> ids(files);
    for (size_t i = 0; i < files; ++i) ids[i] = create(parent, std::to_string(i));
    return ids;
  }

  // Changes the filesystem once, just before the tasks of the next stage of that name.
  void during(const std::string& name, std::function<void()> change) {
    before_stage = [name, change = std::move(change)](const Stage& stage) mutable {
      if (change && stage.name == name) std::exchange(change, nullptr)();
    };
  }

  Night night(BackupMode mode, Verdict verdict = Verdict::kComplete) {
    Night night = backUp();
    EXPECT_EQ(night.broken, "");
    EXPECT_EQ(night.info.mode, mode);
    EXPECT_EQ(night.info.verdict, verdict);
    return night;
  }
  SnapshotRows rows(BackupMode mode) { return {repository, night(mode).info}; }

  uint64_t storedBytes(const std::string& folder) {
    uint64_t bytes = 0;
    store->list(folder, [&](const Store::Entry& entry) { bytes += entry.size; });
    return bytes;
  }
  uint64_t newRows(const SnapshotInfo& before, const SnapshotInfo& after) {
    const uint64_t stamp = repository.load(before).stamp;
    uint64_t rows = 0;
    for (const auto& [id, table] : repository.load(after).tables) {
      // Each night writes the projects' rows anew.
      if (id == kProjectsTable) continue;
      for (const Segment& segment : table) rows += segment.max_stamp > stamp ? segment.rows : 0;
    }
    return rows;
  }
};

inline std::set<Place> named(std::initializer_list<Bytes> names) {
  std::set<Place> places;
  for (const Bytes& name : names) places.insert({kRoot, name});
  return places;
}

inline void play(const std::function<void(Scene&, MemoryFilesystem&)>& test, MemoryFilesystem::Options options = {}) {
  options.page_entries = 1000;
  options.width = 16;
  runFibers(*makeVirtualDriver(1), [&] {
    Scene scene(options);
    test(scene, scene.filesystem);
  });
}

}  // namespace sheaf
