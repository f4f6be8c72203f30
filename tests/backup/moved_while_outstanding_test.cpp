// A rescan comes back to a directory for what an earlier night left unread in it.

#include "backup/night.h"

namespace sheaf {
namespace {

TEST(MovedWhileOutstanding, AFileIsReadThoughItsDirectoryMovesBetweenItsTwoListings) {
  for (int variant = 0; variant < 9; ++variant) {
    SCOPED_TRACE(variant);
    const bool logged = variant / 3 == 2;
    const bool emptied = variant % 3 > 0;
    const bool removed = variant % 3 == 2;
    onSite(1, {.logged = logged, .persistent = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      if (!logged) mount(site, variant / 3 == 1 ? Trust::Ids::kOpenable : Trust::Ids::kStable);
      const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 8);
      backUp(site);
      const auto files = filesystem.find(directory)->children;
      for (const auto& [name, file] : files) filesystem.write(file);
      for (uint64_t calls = 5;; ++calls) {
        ASSERT_LT(calls, 60);
        const SnapshotRows cut(site.repository, Night(site, {.begin = calls}).run([] {}));
        if (std::ranges::any_of(files, [&](const auto& file) { return cut.records.at(file.second).old; })) break;
      }
      beforeRow(site, "walk/later", [&] {
        filesystem.rename({kRoot, "a"}, {kRoot, "b"});
        if (!emptied) return;
        for (const auto& [name, file] : files) filesystem.rename({directory, name}, {kRoot, name});
        if (removed) filesystem.remove({kRoot, "b"});
      });
      const SnapshotRows rows(site.repository, backUp(site).info);
      for (const auto& [name, file] : files) EXPECT_FALSE(rows.records.at(file).old) << name;
    });
  }
}

}  // namespace
}  // namespace sheaf
