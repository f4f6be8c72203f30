// A source whose listings come through a cache, as those of sshfs do.

#include "backup/fixture.h"
#include "backup/night.h"
#include "support/mounted_source.h"

namespace sheaf {
namespace {

TEST(CachedListings, OneThatEndsEarlyWithNoErrorLosesNothing) {
  for (int page = 1, reached = 1; reached != 0; ++page) {
    onSite(1, {.logged = false, .page_entries = 2, .stale_for = 21s, .empty_listing = page},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             ObjectId directory = kRoot;
             for (int depth = 0; depth < 3; ++depth) {
               directory = filesystem.make({directory, "below"}, FileType::kDirectory);
               for (const char* name : {"a", "b", "c"}) filesystem.make({directory, name}, FileType::kRegular);
             }
             site.make_source = [](MemoryFilesystem& shown) { return makeMountedSource(shown, Trust::Ids::kByPath); };
             const SnapshotInfo info = site.backUp().info;
             EXPECT_EQ(info.verdict, Verdict::kComplete) << page;
             EXPECT_EQ(info.files, 9) << page;
             reached = filesystem.options.empty_listing == 0;
           });
  }
}

}  // namespace
}  // namespace sheaf
