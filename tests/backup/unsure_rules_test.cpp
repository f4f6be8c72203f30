// A directory in which a run has saved what the rules leave out is listed, and the next run mends it.

#include "backup/lister.h"
#include "backup/night.h"
#include "exclude/exclude.h"
#include "format/lack.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::set<ObjectId> unexcluded(MemorySite& site, const SnapshotInfo& info) {
  std::set<ObjectId> listed;
  for (const Note& note : SnapshotRows(site.repository, info).notes) {
    if (lackOf(note).word == "not_excluded") listed.insert(note.id);
  }
  return listed;
}

// By the snapshot's own paths and tags.
std::set<ObjectId> holdersOfExcluded(const SnapshotRows& rows, const ExcludeRules& rules) {
  std::set<ObjectId> holders;
  for (std::vector<std::pair<ObjectId, Bytes>> open{{rows.root, rules.rootState()}}; !open.empty();) {
    const auto [id, state] = open.back();
    open.pop_back();
    for (auto row = rows.names.lower_bound({id}); row != rows.names.end() && row->first.parent == id; ++row) {
      const bool is_directory = row->second.type == FileType::kDirectory;
      if (row->second.excluded) continue;
      if (rules.match(state, row->first.name, is_directory)) {
        holders.insert(id);
      } else if (is_directory) {
        open.emplace_back(row->second.id, rules.descend(state, row->first.name));
      }
    }
  }
  return holders;
}

TEST(UnsureRules, UnderMovesExactlyTheDirectoriesWithExcludedEntriesAreListed) {
  size_t listed = 0;
  // In the first, one moved directory lies in another, and is excluded itself. The second lists one, as few do.
  std::vector<uint64_t> drawn{4873, 41};
  std::ranges::copy(seeds(150), std::back_inserter(drawn));
  for (const uint64_t seed : drawn) {
    const MemoryFilesystem::Options options{.logged = seed % 3 == 0};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      if (!options.logged) mount(site, seed % 3 == 1 ? Trust::Ids::kOpenable : Trust::Ids::kStable);
      site.parameters.excludes = {"/a/*/c", "/*/b", "**/c/d"};
      change(filesystem, kGrowingMix, 80);
      int left = 0;
      filesystem.before_call = [&](std::string_view /*call*/) {
        sleepFor(1ms);
        if (filesystem.random() % 8 == 0 && left-- > 0) filesystem.change({1, 0, 6});
      };
      for (int night = 0; night < 2; ++night) {
        left = 60;
        const SnapshotInfo info = site.backUp().info;
        const std::set<ObjectId> holders =
            holdersOfExcluded({site.repository, info}, ExcludeRules(site.parameters.excludes));
        EXPECT_EQ(unexcluded(site, info), holders);
        listed += holders.size();
      }
    });
  }
  EXPECT_GT(listed, 0);
}

TEST(UnsureRules, AMarkerThatComesAfterTheListingIsReported) {
  onSite(1, {.logged = false, .tag_share = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId cache = makeFiles(filesystem, {kRoot, "cache"}, 3);
    beforeRow(site, "relist", [&] { filesystem.make({cache, Bytes(kCacheTagName)}, FileType::kRegular); });
    EXPECT_THAT(unexcluded(site, site.backUp().info), ElementsAre(cache));
    EXPECT_THAT(unexcluded(site, site.backUp().info), IsEmpty());
  });
}

TEST(UnsureRules, ATagThatFailedOnceIsReportedAndCountsOnTheNextNightFromAList) {
  onSite(1, {.logged = false, .tag_share = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    const ObjectId cache = makeFiles(filesystem, {kRoot, "cache"}, 3);
    const ObjectId tag = filesystem.make({cache, Bytes(kCacheTagName)}, FileType::kRegular);
    int calls = 0;
    filesystem.failing = [&](ObjectId id) { return id == tag && ++calls == 1; };
    EXPECT_THAT(unexcluded(site, follow(site, "")), ElementsAre(cache));
    const SnapshotInfo next = follow(site, "");
    EXPECT_EQ(next.files, 1);
    EXPECT_THAT(unexcluded(site, next), IsEmpty());
  });
}

// The rules let the file in where it is, but not at the path that the first snapshot has for it.
TEST(UnsureRules, AShortNightKeepsTheCopyOfAFileThatHasMovedOutOfARulesReach) {
  for (uint64_t calls = 0; calls < 48; ++calls) {
    onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.excludes = {"/*/a"};
      const ObjectId deep = makeFiles(filesystem, {kRoot, "d"}, 0);
      const ObjectId moved = makeFiles(filesystem, {kRoot, "f"}, 0);
      const ObjectId file = filesystem.at({makeFiles(filesystem, {moved, "a"}, 1), "0"});
      const auto has_copy = [&](const SnapshotInfo& info) {
        return SnapshotRows(site.repository, info).copies().contains(file);
      };
      sleepFor(1h);
      int calls_to_move = 4;
      const SnapshotInfo first = Night(site, {}).run([&] {
        if (calls_to_move-- == 0) filesystem.rename({kRoot, "f"}, {deep, "c"});
      });
      ASSERT_THAT(unexcluded(site, first), ElementsAre(moved));
      ASSERT_TRUE(has_copy(first));
      for (int night = 0; night < 3; ++night) {
        sleepFor(23h);
        const Night::Plan plan{.begin = night == 0 ? calls / 4 : calls % 4 * night};
        EXPECT_TRUE(has_copy(Night(site, plan).run([] { sleepFor(1s); }))) << calls << " " << night;
      }
      EXPECT_TRUE(has_copy(site.backUp().info));
    });
  }
}

}  // namespace
}  // namespace sheaf
