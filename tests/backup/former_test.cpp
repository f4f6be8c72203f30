// What the last snapshot is good for where ids do not lead to it.

#include "backup/fixture.h"
#include "repository/damage.h"
#include "support/mounted_source.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kMount{.logged = false, .page_entries = 64};

ContentRef firstChunk(MemorySite& site, const SnapshotInfo& info, const std::vector<Bytes>& path) {
  const SnapshotRows rows(site.repository, info);
  SegmentCache cache(*site.store, site.repository.sealer());
  TableReader objects(cache, site.repository.load(info).tables[kObjectsTable]);
  const ObjectId id = rows.at(path);
  return decode<Chunk>(objects.get(chunkKey(id, rows.records.at(id).attempt, 0)).value()).content;
}

TEST(Former, AFileUnderNewIdsIsReadAndNotStoredAgain) {
  for (const bool full : {false, true}) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
      filesystem.make({directory, "same"}, FileType::kRegular, true);
      const ObjectId changed = filesystem.make({directory, "changed"}, FileType::kRegular, true);
      site.parameters.identity = "earlier";
      site.parameters.accept_change = true;
      const SnapshotInfo before = site.backUp().info;
      filesystem.write(changed);
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Trust::Ids::kByPath); };
      site.parameters.full = full;
      const auto night = site.backUp();
      EXPECT_EQ(counter(night.counters, "files_read"), 4);
      EXPECT_EQ(firstChunk(site, night.info, {"d", "same"}) == firstChunk(site, before, {"d", "same"}), !full);
      const SnapshotRows rows(site.repository, night.info);
      EXPECT_EQ(rows.contents.at(rows.at({"d", "changed"})),
                MemoryFilesystem::contents(changed, 1, filesystem.find(changed)->attributes.size));
    });
  }
}

TEST(Damage, AFileThatSharesTheContentsOfAReportedOneIsStoredAgain) {
  onSite(1, kMount, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId reported = filesystem.make({kRoot, "f"}, FileType::kRegular, true);
    const SnapshotInfo first = site.backUp().info;
    // The same bytes get another id.
    filesystem.migrate(reported);
    ASSERT_EQ(firstChunk(site, site.backUp().info, {"f"}), firstChunk(site, first, {"f"}));
    std::optional<ObjectId> left = reported;
    reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(left, std::nullopt); });
    EXPECT_NE(firstChunk(site, site.backUp().info, {"f"}), firstChunk(site, first, {"f"}));
  });
}

TEST(Former, AFullRunKeepsTheCopyOfAFileThatIsOnTapeNow) {
  for (const bool new_ids : {false, true}) {
    onSite(2, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<Bytes> names{"small", "large", "changed"};
      for (const Bytes& name : names) filesystem.make({kRoot, name}, FileType::kRegular, name == "large");
      if (new_ids) site.parameters.identity = "earlier";
      const SnapshotRows before(site.repository, site.backUp().info);
      filesystem.write(filesystem.at({kRoot, "changed"}));
      for (const Bytes& name : names) filesystem.on_tape.insert(filesystem.at({kRoot, name}));
      if (new_ids)
        site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Trust::Ids::kByPath); };
      site.parameters.full = site.parameters.accept_change = true;
      const SnapshotRows rows(site.repository, site.backUp().info);
      // Only an equal version under the same id shows that the copy is current.
      EXPECT_EQ(rows.notes.size(), new_ids ? 3 : 1);
      for (const Bytes& name : names) {
        if (new_ids && name == "changed") continue;
        EXPECT_EQ(rows.contents.at(rows.at({name})), before.contents.at(before.at({name}))) << name;
        EXPECT_EQ(rows.records.at(rows.at({name})).old, new_ids || name == "changed");
      }
    });
  }
}

}  // namespace
}  // namespace sheaf
