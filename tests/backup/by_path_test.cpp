// Mounts whose ids stand for paths.

#include "backup/watch.h"

namespace sheaf {
namespace {

TEST(Mounts, WithNoIdsATreeThatTakesAnothersPathIsListedAgain) {
  onSite(3, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId old_tree = makeFiles(filesystem, {kRoot, "a"}, 0);
    const ObjectId new_tree = makeFiles(filesystem, {MemoryFilesystem::kTop, "new"}, 0);
    makeFiles(filesystem, {old_tree, "t"}, 1);
    makeFiles(filesystem, {new_tree, "t"}, 2);
    site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kByPath); };
    site.before_stage = [&](const Stage& stage) {
      if (stage.name != "list again" || filesystem.at({kRoot, "a"}) == new_tree) return;
      filesystem.rename({kRoot, "a"}, {MemoryFilesystem::kTop, "old"});
      filesystem.rename({MemoryFilesystem::kTop, "new"}, {kRoot, "a"});
    };
    EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).at({"a", "t", "1"}));
  });
}

}  // namespace
}  // namespace sheaf
