// What the copies that an unproved night keeps mean to `forget`.

#include <gtest/gtest-spi.h>

#include "backup/fixture.h"
#include "upkeep/forget/forget.h"

namespace sheaf {
namespace {

void unprovedNight(MemorySite& site) {
  site.filesystem.before_call = [&](std::string_view) { site.filesystem.chgrp(kRoot); };
  EXPECT_GT(site.backUp().info.unproved, 0);
  site.filesystem.before_call = [](std::string_view) {};
}

std::vector<std::string> problemsOfForget(MemorySite& site) {
  return forget(site.repository, {.policy = {{1}}}).problems;
}

TEST(KeptCounts, FilesThatWereDeletedAndKeptStillShowAFall) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kByPath);
    makeFiles(filesystem, {kRoot, "a"}, 10);
    site.backUp();
    filesystem.rename({kRoot, "a"}, {MemoryFilesystem::kTop, "away"});
    unprovedNight(site);
    problemsOfForget(site);
    EXPECT_EQ(site.backUp().info.files, 0);
    EXPECT_THAT(problemsOfForget(site), testing::ElementsAre(testing::HasSubstr("sharp fall")));
  });
}

// A stated limit.
TEST(KeptCounts, FilesThatHaveOnlyMovedShowNoFall) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kByPath);
    makeFiles(filesystem, {kRoot, "a"}, 10);
    site.backUp();
    for (const auto& [from, to] : {std::pair("a", "b"), std::pair("b", "c")}) {
      filesystem.rename({kRoot, from}, {kRoot, to});
      unprovedNight(site);
    }
    EXPECT_EQ(site.backUp().info.files, 10);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(problemsOfForget(site), testing::IsEmpty()), "sharp fall");
  });
}

}  // namespace
}  // namespace sheaf
