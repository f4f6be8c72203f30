#include "upkeep/hostile_origin.h"

#include "base/warnings.h"
#include "upkeep/copy/admission.h"

namespace sheaf::hostile {
namespace {

using testing::HasSubstr;

void playWithTwoNights(const std::function<void(Origin&, Copy&, const std::string& first)>& attack) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [&] {
    Origin origin;
    Copy copy;
    const std::string first = origin.rewriteAll();
    origin.rewriteAll();
    copy.pull(origin);
    copy.expectUnchanged();
    attack(origin, copy, first);
    copy.prune(0);
    copy.expectUnchanged();
  });
}

TEST(HostileOrigin, CannotReplaceThePacksOfAnEarlierSnapshot) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    origin.reseal();
    origin.replay(0);
    EXPECT_EQ(counter(copy.pull(origin), kPacksCopied), 0);
  });
}

TEST(HostileOrigin, CannotAddToAPack) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    origin.reseal();
    origin.replay(1, 1);
    EXPECT_THAT(errorOf([&] { copy.pull(origin); }).what(), HasSubstr("tampered with"));
  });
}

TEST(HostileOrigin, ChangesNoByteWhereItMayAddToAPack) {
  simulate(1, [] {
    Origin origin;
    Copy copy;
    origin.extract_of = "other";
    origin.rewriteAll();
    copy.pull(origin);
    copy.expectUnchanged();
    origin.reseal();
    origin.replay(0, 1);
    EXPECT_GT(counter(copy.pull(origin), kPacksCopied), 0);
    copy.expectUnchanged();
    copy.prune(0);
    copy.expectUnchanged();
  });
}

TEST(HostileOrigin, CannotFillInWhatTheCopyHasLost) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    copy.store.remove(copy.joinedBundles());
    origin.reseal();
    origin.replay(0);
    EXPECT_THAT(errorOf([&] { copy.pull(origin); }).what(), HasSubstr("check --repair --from"));
    EXPECT_TRUE(copy.joinedBundles().empty());
    forget(copy.repository, {.source = "home", .all = true});
  });
}

TEST(HostileOrigin, GainsNothingFromACatalogThatIsAway) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string& first) {
    const std::string key = copy.repository.findSnapshot(first).manifest;
    const Bytes manifest = copy.store.get(key);
    removeWithTwins(copy.store, {key});
    origin.reseal();
    origin.replay(0);
    copy.pull(origin);
    putWithTwin(copy.store, key, manifest);
  });
}

TEST(HostileOrigin, CannotReuseAnIdAndHoldsUpNoOtherSource) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string& first) {
    const std::string forgotten = origin.night();
    origin.night();
    copy.pull(origin);
    forget(copy.repository, {.names = {forgotten}});
    const std::string honest = origin.night();
    for (const std::string& id : {first, first + "0", forgotten, honest}) origin.listAgain(id);
    origin.listAgain(randomName(), [&](SnapshotInfo& info) { info.id = first; });
    origin.forgeManifest([&](Snapshot& snapshot) { snapshot.info = {.id = first, .source = "other"}; });
    EXPECT_EQ(counter(copy.pull(origin), kSnapshotsCopied), 2);
    EXPECT_EQ(admitSnapshots(origin.repository, copy.repository, {}).refusals.size(), 5);
    EXPECT_EQ(copy.repository.heads().size(), 1);
  });
}

TEST(HostileOrigin, CannotHideASharedSegmentFromPrune) {
  simulate(1, [] {
    Origin origin;
    Copy copy;
    origin.rewriteAll(2);
    copy.pull(origin);
    copy.expectUnchanged();
    origin.misdescribeSegments();
    copy.pull(origin);
    for (const uint64_t kept : {2, 1}) {
      copy.keepLast(kept);
      copy.prune(0);
      copy.expectUnchanged();
    }
  });
}

TEST(HostileOrigin, AFloodCountsAsOneNight) {
  for (const int first_day : {-400, -20, -10, 0}) {
    simulate(1, [&] {
      Origin origin;
      Copy copy;
      std::vector<std::string> good;
      for (int day = 0; day < 10; ++day, sleepFor(24h)) {
        good.push_back(origin.night());
        copy.pull(origin);
      }
      origin.flood(first_day, 20);
      copy.pull(origin);
      for (int again = 0; again < 2; ++again) forget(copy.repository, kPolicy);
      // It may take the place of the last night too, as it could have by coming a little earlier.
      for (size_t day = 10 - kDaysKept + 1; day < 9; ++day) EXPECT_TRUE(copy.has(good[day])) << first_day;
      EXPECT_LE(copy.repository.snapshots().size(), kDaysKept + 1) << first_day;
    });
  }
}

TEST(HostileOrigin, AFloodLeavesAnImportedHistoryAlone) {
  simulate(1, [] {
    Origin origin;
    Copy copy;
    for (const auto& [first_day, days] : {std::pair(-100, 1), std::pair(-99, 4)}) {
      origin.flood(first_day, days);
      copy.pull(origin);
    }
    const std::vector<SnapshotInfo> good = copy.repository.snapshots();
    origin.flood(-50, 20);
    copy.pull(origin);
    forget(copy.repository, kPolicy);
    for (const SnapshotInfo& info : good) EXPECT_TRUE(copy.has(info.id));
    for (int day = 0; day < kDaysKept; ++day) {
      sleepFor(24h);
      origin.night();
      copy.pull(origin);
    }
    forget(copy.repository, kPolicy);
    EXPECT_EQ(copy.repository.snapshots().size(), kDaysKept);
  });
}

struct Seen {
  int killed = 0;
  int refused = 0;
  int taken = 0;
};

void playNights(Seen& seen) {
  constexpr size_t kNights = 9;
  const size_t honest_nights = 2 + randomNumber() % kNights;
  Origin origin;
  Copy copy;
  std::vector<std::string> nights;
  std::set<size_t> vouched;  // the honest nights that were pulled on their day, as the next was
  bool pulled_last_night = false;
  for (size_t night = 0; night < kNights; ++night, sleepFor(24h)) {
    const bool honest = night < honest_nights;
    if (night == 0 || randomNumber() % 3 == 0) {
      nights.push_back(origin.rewriteAll());
    } else {
      origin.changeSome(kFiles);
      nights.push_back(origin.night());
    }
    if (!honest) attack(origin, nights[randomNumber() % nights.size()]);
    if (honest && randomNumber() % 2 == 0) {
      origin.keepLast(1);
      origin.prune(0);
    }
    const auto fault =
        pullBesideUpkeep(origin, copy, randomNumber() % 3 == 0 ? std::optional(randomNumber() % 12) : std::nullopt);
    const bool refused = fault && fault != Fault::kUsage;
    EXPECT_FALSE(honest && refused) << "night " << night;
    seen.killed += fault == Fault::kUsage ? 1 : 0;
    seen.refused += refused ? 1 : 0;
    seen.taken += !honest && !fault ? 1 : 0;
    if (std::exchange(pulled_last_night, honest && !fault) && pulled_last_night) vouched.insert(night - 1);
    copy.expectUnchanged();
    forget(copy.repository, kPolicy);
    for (const size_t good : vouched) EXPECT_TRUE(good + kDaysKept <= night || copy.has(nights[good])) << good;
  }
  copy.prune(0);
  copy.expectUnchanged();
}

TEST(HostileOrigin, EveryKeptSnapshotRestoresAsItFirstDid) {
  const WarningListener quiet([](const std::string&) {});
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  Seen seen;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { EXPECT_NO_THROW(playNights(seen)); });
  }
  EXPECT_GT(seen.killed, 20);
  EXPECT_GT(seen.refused, 3);
  EXPECT_GT(seen.taken, 20);
}

}  // namespace
}  // namespace sheaf::hostile
