#include "base/retry.h"
#include "engine/run.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

constexpr uint64_t kFiles = 100;

void playNights(Site& site, int nights) {
  for (uint64_t file = 0; file < kFiles; ++file) site.write(file, 2000);
  for (int night = 0; night < nights; ++night) {
    site.publish();
    site.changeSome(kFiles);
  }
}

TEST(Prune, KeepsWhatAnyMixOfSnapshotsUsesAndLittleElse) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    simulate(seed, [] {
      Site site;
      playNights(site, 70);
      for (std::vector<SnapshotInfo> left = site.repository.snapshots(); left.size() > 1;
           left = site.repository.snapshots()) {
        ForgetOptions options;
        for (size_t i = 0; i <= left.size() / 2; ++i)
          options.names.push_back(left[randomNumber() % (left.size() - 1)].id);
        site.prune();
        forget(site.repository, options);
        EXPECT_EQ(decode<PruneResult>(site.prune().state).damage, "");
        site.expectAllRestore();
        site.expectLittleWaste();
      }
      EXPECT_TRUE(site.check().empty());
    });
  }
}

// A failed write may have happened or not; here every one after it fails too, as in a crash.
TEST(Prune, LosesNothingAtAnyCrashPoint) {
  bool crashed = true;
  for (int point = 0; crashed; ++point) {
    simulate(7, [&] {
      Site site;
      playNights(site, 5);
      int writes = 0;
      site.store.before = [&](std::string_view call, const std::string&) {
        if ((call == "put" || call == "remove") && writes++ >= point) fail(Fault::kFailed, "crash");
      };
      crashed = !tolerate(Fault::kFailed, [&] {
        site.keepLast(2);
        site.prune(0);
      });
      EXPECT_TRUE(crashed || point > 10);
      site.store.before = [](auto, auto&) {};
      site.expectAllRestore();
      site.keepLast(2);
      site.prune(0);
      site.expectAllRestore();
      site.expectLittleWaste();
    });
  }
}

// Every store call may stall for long, so that prunes overtake each other, the backups and the readers.
void playBeside(uint64_t seed) {
  Site site;
  playNights(site, 3);
  site.publish();
  site.store.before = [](auto, auto&) { sleepFor((randomNumber() % 30 == 0 ? randomNumber() % 3000 : 1) * 1ms); };
  bool backing_up = true;
  const auto forever = [&](const std::function<void()>& body) {
    return [&backing_up, body] {
      while (backing_up) body();
    };
  };
  Group group;
  for (int i = 0; i < 3; ++i)
    group.spawn(forever([&] { tolerate(Fault::kUnavailable, [&] { site.prune(seed % 2 * 15); }); }));
  group.spawn(forever([&] { site.keepLast(1 + seed % 3); }));
  group.spawn(forever([&] {
    for (const Problem& problem : site.check()) ADD_FAILURE() << problem.message;
  }));
  group.spawn(forever([&] {
    std::optional<SnapshotInfo> info;
    try {
      tolerate(Fault::kNotFound, [&] { info = site.repository.findSnapshot("latest"); });
      EXPECT_TRUE(!info || site.read(*info) == site.saved.at(info->id));
    } catch (const Error& error) {
      EXPECT_EQ(errorOf([&] { site.repository.findSnapshot(info.value().id); }).fault(), Fault::kNotFound)
          << error.what();
    }
  }));
  for (int night = 0; night < 8; ++night) {
    site.startRun(openRun(site.workspace, "backup-home", "backup", {}).id);
    site.changeSome(kFiles);
    const SnapshotInfo info = site.stage();
    sleepFor(randomNumber() % 3000 * 1ms);
    site.repository.publish(info);
    abortRun(site.workspace, "backup-home");
    sleepFor(randomNumber() % 3000 * 1ms);
  }
  backing_up = false;
  group.wait();
  site.expectAllRestore();
  site.prune();
  site.expectLittleWaste();
  EXPECT_TRUE(site.check().empty());
}

TEST(Prune, IsSafeBesideBackupsRestoresChecksAndOtherPrunes) {
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { playBeside(seed); });
  }
}

TEST(Prune, FreesABundleWhoseDamageLiesOnlyInWhatNothingUses) {
  for (const uint64_t unused : {0, 1}) {
    simulate(1, [&] {
      Site site;
      site.bundled = true;
      for (const uint64_t file : {0, 1}) site.write(file, 600000);
      site.publish();
      const std::string bundle = listKeys(site.store, "packs/").at(0);
      // So a bad sector shows too: no read that reaches it succeeds.
      site.store.replace(bundle, site.store.get(bundle).substr(0, 1100000));
      site.remove(unused);
      site.publish();
      site.keepLast(1);
      const bool is_sound = unused == 1;
      EXPECT_EQ(decode<PruneResult>(site.prune().state).damage.empty(), is_sound);
      EXPECT_EQ(listKeys(site.store, "packs/") == site.joinedBundles(), is_sound);
      if (is_sound) site.expectAllRestore();
    });
  }
}

TEST(Prune, FreesWhatIsWhollyDeadWithoutWriting) {
  simulate(1, [] {
    Site site;
    site.bundled = true;
    for (int night = 0; night < 2; ++night) {
      for (uint64_t file = 0; file < kFiles; ++file) site.write(file, 2000);
      site.publish();
    }
    for (uint64_t file = 0; file < kFiles; file += 2) site.write(file, 2000);
    site.publish();
    site.keepLast(1);
    site.store.before = [](std::string_view call, auto&) {
      if (call == "put") fail(Fault::kNoSpace, "full");
    };
    const Counters counters = site.prune().counters;
    EXPECT_GT(counter(counters, kBytesFreed), kFiles * 2000);
    EXPECT_EQ(counter(counters, kPacksWithoutRoom), 4);
    site.expectAllRestore();
  });
}

TEST(Prune, ListsALargeRunInPartsAndMissesNothing) {
  simulate(1, [] {
    Site site;
    site.store.page_keys = 5;
    size_t packs = 0;
    for (const uint64_t writers : {1, 300, 2, 40}) {
      const uint64_t run = randomNumber();
      for (uint64_t left = writers; left > 0; --left) {
        const uint64_t writer = randomNumber();
        for (uint32_t number = randomNumber() % 12; number > 0; --number, ++packs)
          site.store.put(packKey({run, writer, number}), "x");
      }
    }
    EXPECT_EQ(counter(site.prune().counters, kObjectsRemoved), packs);
    EXPECT_EQ(site.store.sizeOf("packs/"), 0);
  });
}

TEST(Prune, LeavesStrayFilesAlone) {
  simulate(1, [] {
    Site site;
    for (const char* key : {"packs/notes.txt", "segments/old/copy", "manifests/x"}) site.store.put(key, "mine");
    EXPECT_EQ(counter(site.prune().counters, kObjectsRemoved), 0);
  });
}

}  // namespace
}  // namespace sheaf
