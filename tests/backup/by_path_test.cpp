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

// Two projects that were made in the same second, so that no time tells them apart.
class Twins {
 public:
  explicit Twins(MemorySite& site) : site_(site) {
    site.make_source = [this](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kByPath, quirks); };
    for (const char* name : {"a", "b"}) {
      const ObjectId below = makeFiles(site.filesystem, {makeFiles(site.filesystem, {kRoot, name}, 0), "below"}, 0);
      site.filesystem.make({below, name}, FileType::kRegular);
    }
    sleepFor(1h);
  }

  void exchange() { site_.filesystem.exchange({kRoot, "a"}, {kRoot, "b"}); }

  // Whether the snapshot owns up to a doubt, or has each of these names once.
  bool backsUp(const std::vector<Bytes>& names) {
    const SnapshotInfo info = site_.backUp().info;
    const SnapshotRows rows(site_.repository, info);
    return info.verdict != Verdict::kComplete || std::ranges::all_of(names, [&](const Bytes& name) {
             const auto is_it = [&](const auto& row) { return row.first.name == name && row.first.parent != kRoot; };
             return std::ranges::count_if(rows.names, is_it) == 1;
           });
  }

  MountQuirks quirks{.coarse = true};

 private:
  MemorySite& site_;
};

constexpr MemoryFilesystem::Options kOneCallAtATime{
    .logged = false, .page_entries = 64, .width = 1, .young_seconds = 2};

TEST(ByPath, TwinsThatChangePlacesWithinTheTickOfTheirParentAreNotStoredAsEachOther) {
  for (int call = 0; call < 30; ++call) {
    onSite(call, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      Twins twins(site);
      filesystem.make({kRoot, "new"}, FileType::kRegular);
      filesystem.before_call = [&, calls = 0](std::string_view) mutable {
        if (calls++ == call) twins.exchange();
      };
      EXPECT_TRUE(twins.backsUp({"a", "b"}));
    });
  }
}

// A directory moves into a twin that has been listed. In the last pass the other twin is asked in that one's place.
TEST(ByPath, ATwinDoesNotVouchForTheOther) {
  // The order of the walk depends on the names.
  for (const Bytes top : {"c", "d", "e", "f", "g", "h"}) {
    for (const Bytes goal : {"a", "b"}) {
      onSite(1, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const Place from{makeFiles(filesystem, {makeFiles(filesystem, {kRoot, top}, 0), "from"}, 0), "moved"};
        makeFiles(filesystem, from, 1);
        Twins twins(site);
        bool awaits_goal = false;
        beforeRow(site, "relist/pass", [&] { awaits_goal = true; });
        twins.quirks.before_open = [&](ByteView path) {
          if (path == '/' + goal && std::exchange(awaits_goal, false)) twins.exchange();
          if (path != '/' + top || !filesystem.at(from)) return;
          filesystem.rename(from, {filesystem.at({filesystem.at({kRoot, goal}), "below"}), "moved"});
          sleepFor(1min);
        };
        EXPECT_TRUE(twins.backsUp({"moved"})) << top << goal;
      });
    }
  }
}

// An answer for a directory may be as old as the cache, and must still be later than those for all below it.
TEST(ByPath, ACacheIsOutlastedBetweenTheLevelsOfTheLastCheck) {
  onSite(1, {.logged = false, .stale_for = 21s}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    Twins twins(site);
    makeFiles(filesystem, {filesystem.at({filesystem.at({kRoot, "a"}), "below"}), "deepest"}, 1);
    sleepFor(1h);
    std::map<Bytes, Instant> last_asked;
    twins.quirks.before_open = [&](ByteView path) { last_asked[Bytes(path)] = now(); };
    EXPECT_EQ(site.backUp().info.verdict, Verdict::kComplete);
    EXPECT_GE(last_asked.at("/a") - last_asked.at("/a/below"), 21s);
    EXPECT_GE(last_asked.at("") - last_asked.at("/a"), 21s);
  });
}

TEST(ByPath, ADeepTreeWaitsForTheCacheAtEachLevelOrStaysUnproved) {
  for (const size_t levels : {30, 100}) {
    onSite(1, {.logged = false, .stale_for = 21s}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      Twins twins(site);
      ObjectId directory = kRoot;
      for (size_t depth = 0; depth < levels; ++depth) directory = makeFiles(filesystem, {directory, "d"}, 0);
      sleepFor(1h);
      std::map<size_t, Instant> last_asked;
      twins.quirks.before_open = [&](ByteView path) { last_asked[std::ranges::count(path, '/')] = now(); };
      const Instant began = now();
      const SnapshotInfo night = site.backUp().info;
      EXPECT_LT(now() - began, 15min);
      EXPECT_EQ(night.directories, levels + 4);  // with the twins
      EXPECT_EQ(night.errors, 0);
      EXPECT_EQ(night.unproved > 0, levels == 100);
      for (size_t depth = 1; night.unproved == 0 && depth < levels; ++depth)
        EXPECT_GE(last_asked.at(depth - 1) - last_asked.at(depth), 21s);
    });
  }
}

}  // namespace
}  // namespace sheaf
