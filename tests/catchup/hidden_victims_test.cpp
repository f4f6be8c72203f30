// A log that does not tell which file a rename has replaced, as fanotify's may not.

#include "backup/catchup/tasks.h"
#include "catchup/scene.h"

namespace sheaf {
namespace {

// How the run learns of the name that is replaced.
enum class Met { kByTheWalk, kByARecord, kInADirectoryThatCame };
// How the file stays in the tree.
enum class Stays { kRulesLetItIn, kTagGoes, kInANewbornDirectory, kDeepInItsOwn, kCarriedIn, kLetInThere, kNot };

// After the cuts another link of a file comes to count, and the file is saved over. Returns whether it is stored.
bool storesVictim(Met met, Stays stays) {
  bool stored = false;
  const auto test = [&](Scene& scene, MemoryFilesystem& filesystem) {
    const ObjectId folder = scene.mkdir(met == Met::kInADirectoryThatCame ? kTop : kRoot, "folder");
    const ObjectId excluded = scene.mkdir(kRoot, "excluded");
    const ObjectId file = scene.create(met == Met::kByTheWalk ? kRoot : kTop, "draft");
    const bool by_rule = stays == Stays::kRulesLetItIn || stays == Stays::kLetInThere;
    if (by_rule || stays == Stays::kTagGoes) filesystem.link(file, {excluded, "link"});
    if (stays == Stays::kCarriedIn) filesystem.link(file, {scene.mkdir(kTop, "outside"), "link"});
    if (by_rule) scene.parameters.excludes = {"/excluded/link"};
    if (stays == Stays::kTagGoes) scene.create(excluded, Bytes(kCacheTagName));
    std::function<void()> arrive = [&] {
      if (met == Met::kInADirectoryThatCame) filesystem.rename({kTop, "folder"}, {kRoot, "folder"});
      if (met == Met::kByARecord) filesystem.rename({kTop, "draft"}, {folder, "file"});
      if (stays != Stays::kNot) return;
      filesystem.rename({folder, "file"}, {kTop, "gone"});
      scene.create(folder, "file");
    };
    if (met == Met::kInADirectoryThatCame) filesystem.rename({kTop, "draft"}, {folder, "file"});
    int step = 0;
    filesystem.before_call = [&, walked = false](std::string_view call) mutable {
      walked |= step == 1 && call == "list";
      if (walked && call == "end" && arrive) std::exchange(arrive, nullptr)();
    };
    scene.before_stage = [&](const Stage& stage) {
      if (step == 0 && stage.name == "walk") {
        ++step;
        if (met == Met::kByTheWalk) filesystem.rename({kRoot, "draft"}, {folder, "file"});
      } else if (step == 1 && stage.name == "refreshing") {
        ++step;
        if (stays == Stays::kRulesLetItIn) filesystem.rename({kRoot, "excluded"}, {kRoot, "included"});
        if (stays == Stays::kTagGoes) filesystem.remove({excluded, Bytes(kCacheTagName)});
        if (stays == Stays::kInANewbornDirectory) filesystem.link(file, {scene.mkdir(kRoot, "newborn"), "link"});
        if (stays == Stays::kDeepInItsOwn)
          filesystem.link(file, {scene.mkdir(scene.mkdir(folder, "old"), "1"), "link"});
        if (stays == Stays::kCarriedIn) filesystem.rename({kTop, "outside"}, {scene.mkdir(kRoot, "newborn"), "in"});
        if (stays == Stays::kLetInThere) filesystem.rename({kRoot, "excluded"}, {scene.mkdir(kRoot, "newborn"), "in"});
        if (stays == Stays::kNot) filesystem.chgrp(file);
        scene.create(kTop, "other");
        filesystem.rename({kTop, "other"}, {folder, "file"});
        filesystem.logs[0].records.rbegin()[1].from.reset();
      }
    };
    stored = scene.rows(BackupMode::kFull).backlinks.contains(file);
    EXPECT_EQ(step, 2);
  };
  play(test,
       {.servers = 1, .persistent = false, .tag_share = stays == Stays::kTagGoes ? 1. : 0., .hides_victims = true});
  return stored;
}

TEST(HiddenVictims, AFileThatIsReplacedJustAfterItsOtherLinkHasBeenLetInIsStored) {
  for (const Met met : {Met::kByTheWalk, Met::kByARecord, Met::kInADirectoryThatCame}) {
    EXPECT_TRUE(storesVictim(met, Stays::kRulesLetItIn)) << static_cast<int>(met);
    EXPECT_TRUE(storesVictim(met, Stays::kTagGoes)) << static_cast<int>(met);
  }
}

TEST(HiddenVictims, AFileThatIsLinkedIntoANewDirectoryAndThenReplacedIsStored) {
  for (const Met met : {Met::kByTheWalk, Met::kByARecord, Met::kInADirectoryThatCame}) {
    for (const Stays stays : {Stays::kInANewbornDirectory, Stays::kDeepInItsOwn, Stays::kCarriedIn, Stays::kLetInThere})
      EXPECT_TRUE(storesVictim(met, stays)) << static_cast<int>(met) << ' ' << static_cast<int>(stays);
  }
}

TEST(HiddenVictims, LinksThatKeepComingIntoNewDirectoriesAreListedInTheEndIfThoseAreInTheTree) {
  for (const Bytes top : {"inside", "excluded", "outside"}) {
    const auto test = [&](Scene& scene, MemoryFilesystem& filesystem) {
      const ObjectId parent = scene.mkdir(top == "outside" ? kTop : kRoot, top);
      std::vector<ObjectId> files = scene.fill(kTop, 100);
      scene.parameters.excludes = {"excluded"};
      scene.before_stage = [&](const Stage&) {
        filesystem.link(files.back(), {scene.mkdir(parent, std::to_string(files.size())), "link"});
        files.pop_back();
      };
      const MemorySite::Night night = scene.night(BackupMode::kFull);
      EXPECT_EQ(night.retakes, top == "inside" ? kMostRetakesForStranded : 0);
      EXPECT_EQ(SnapshotRows(scene.repository, night.info).notes.empty(), top != "inside");
    };
    play(test, {.servers = 1, .persistent = false, .hides_victims = true});
  }
}

TEST(HiddenVictims, AFileThatLeftTheTreeBeforeTheCutsDoesNotComeBack) {
  EXPECT_FALSE(storesVictim(Met::kByTheWalk, Stays::kNot));
  EXPECT_FALSE(storesVictim(Met::kByARecord, Stays::kNot));
}

// A link is replaced after the cuts, and before its file is read. The snapshot has both names, and so a count of two,
// beside the version of a file with one.
TEST(HiddenVictims, ACountOfLinksThatWasRaisedIsReadAnewOnTheNextNight) {
  int raised = 0;
  // The log hides every other victim, by lot.
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const auto test = [&](Scene& scene, MemoryFilesystem& filesystem) {
      const ObjectId file = scene.create(kRoot, "a");
      filesystem.link(file, {kRoot, "b"});
      scene.create(kRoot, "new");
      filesystem.random.seed(seed);
      scene.before_stage = [&](const Stage& stage) {
        if (stage.name == "walk") filesystem.chgrp(file);
        if (!decode<BackupState>(stage.state).cursor.row.starts_with("catch-up/objects") ||
            !filesystem.at({kRoot, "new"}))
          return;
        filesystem.write(file);
        filesystem.rename({kRoot, "new"}, {kRoot, "b"});
      };
      raised += scene.rows(BackupMode::kFull).records.at(file).attributes.links == 2;
      scene.before_stage = [](const Stage&) {};
      sleepFor(24h);
      EXPECT_EQ(scene.rows(BackupMode::kRescan).records.at(file).attributes.links, 1);
    };
    play(test, {.servers = 1, .persistent = false, .lists_ids = false, .hides_ids = true, .hides_victims = true});
  }
  EXPECT_GT(raised, 0);
}

}  // namespace
}  // namespace sheaf
