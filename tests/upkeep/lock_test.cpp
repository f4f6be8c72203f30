#include "upkeep/lock/lock.h"

#include <filesystem>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "store/fixtures.h"
#include "upkeep/lock/inventories.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

constexpr int64_t kDay = 86400;
constexpr uint64_t kFiles = 60;

// The versions of a memory store, as far as listings have seen them. An old one goes as soon as it has no lock.
class MemoryVersions final : public BucketVersions {
 public:
  explicit MemoryVersions(Store& store) : store_(store) {}

  Locking locking() override { return Locking::kOnRequest; }

  void listNewest(const std::string& /*start*/, const std::function<void(std::vector<StoredVersion>)>& visit) override {
    for (std::string last;;) {
      before_call();
      for (const std::string& key : rawKeys()) newest_[key];
      std::vector<StoredVersion> page;
      for (auto next = newest_.upper_bound(last); next != newest_.end() && page.size() < 4; ++next)
        page.push_back(observe(last = next->first));
      if (page.empty()) return;
      std::erase_if(page, [&](const StoredVersion& version) { return version.key.starts_with(unlisted); });
      visit(page);
    }
  }

  std::optional<StoredVersion> newestOf(const std::string& key) override {
    const StoredVersion version = observe(key);
    return version.removes ? std::nullopt : std::optional(version);
  }

  Bytes read(const StoredVersion& version, uint64_t offset, uint64_t size) override {
    return find(version).bytes.substr(offset, size);
  }

  // With the same bytes, and another ETag.
  void writeAgain(const std::string& key) { newest_[key].clear(); }

  void lose(const std::string& key) {
    kept_.at(newest_.at(key)).locked_until = 0;
    unlisted = key;
    store_.remove({key});
  }

  int64_t lock(const StoredVersion& version, int64_t until) override {
    before_call();
    if (version.key == refused) fail(Fault::kFailed, "refused");
    int64_t& locked = find(version).locked_until;
    return locked = std::max(locked, until);
  }

  int64_t lockOf(const StoredVersion& version) { return kept_.at(version.id).locked_until; }

  std::function<void()> before_call = [] {};
  std::string unlisted = "none";
  std::string refused;

 private:
  struct Kept {
    Bytes bytes;
    int64_t locked_until = 0;
  };

  std::vector<std::string> rawKeys() {
    std::vector<std::string> keys;
    store_.list("", [&](const Store::Entry& entry) { keys.push_back(entry.key); });
    return keys;
  }

  StoredVersion observe(const std::string& key) {
    Bytes bytes;
    const bool exists = tolerate(Fault::kNotFound, [&] { bytes = store_.get(key); });
    std::string& id = newest_[key];
    if (!exists) return {.key = key, .id = id = "marker", .removes = true};
    if (!kept_.contains(id) || kept_[id].bytes != bytes) kept_[id = randomName()].bytes = bytes;
    return {key, id, bytes.size(), id};
  }

  Kept& find(const StoredVersion& version) {
    Kept& kept = kept_.at(version.id);
    if (kept.locked_until <= wallClock().seconds && observe(version.key).id != version.id)
      fail(Fault::kNotFound, "that version of {} is gone", version.key);
    return kept;
  }

  Store& store_;
  std::map<std::string, std::string> newest_;
  std::map<std::string, Kept> kept_;
};

class LockedSite : public Site {
 public:
  LockedSite() {
    createConfig(store, {.id = randomName(), .features = ownFeatures()});
    putWithTwin(store, stored::kKeys.key("first"), "key");
    for (uint64_t file = 0; file < kFiles; ++file) write(file, 500);
    publish();
  }

  LockReport lock(std::vector<std::string> forgotten = {}) {
    LockOptions options{9 * kDay, folder.path, std::move(forgotten), /*batch=*/4};
    if (has_password) options.check = std::bind_front(&LockedSite::checkInventory, this);
    return lockRepository(store, versions, options);
  }

  void copyInto(Site& then, const Inventory& inventory) {
    inventory.verify();
    for (ByteView lines = inventory.from({}); const auto version = inventory.next(lines);)
      then.store.put(version->key, versions.read(*version, 0, version->size));
  }

  InventoryCheck checkInventory(const std::string& path) {
    ++checks;
    Site then;
    copyInto(then, Inventory(path));
    const Stage last = then.runProgram(makeCheck, CheckParameters());
    CheckFindings findings(then.repository, then.scratch_cache, last.state);
    return judgeInventory(then.repository, findings, last.counters);
  }

  // Returns its snapshots.
  std::set<std::string> expectWhole(const Inventory& inventory) {
    Site then;
    copyInto(then, inventory);
    then.saved = saved;
    then.expectAllRestore();
    std::set<std::string> ids;
    for (const SnapshotInfo& info : then.repository.snapshots()) ids.insert(info.id);
    return ids;
  }

  void expectEveryLineLocked() {
    for (const auto& file : std::filesystem::directory_iterator(folder.path)) {
      const Inventory inventory(file.path());
      for (ByteView lines = inventory.from({}); const auto version = inventory.next(lines);) {
        EXPECT_GE(versions.lockOf(*version), version->locked_until) << version->key;
        EXPECT_EQ(inventory.find(version->key).value_or(StoredVersion{}).id, version->id);
        EXPECT_FALSE(inventory.find(version->key + '_'));
      }
    }
  }

  ScratchPath folder;
  MemoryVersions versions{store};
  bool has_password = false;
  int checks = 0;
};

TEST(Lock, AShortListingDropsNothingFromTheInventory) {
  simulate(1, [] {
    LockedSite site;
    const uint64_t objects = site.lock().heading.objects;
    site.versions.unlisted = "packs/";
    sleepFor(5 * 24h);
    EXPECT_EQ(site.lock().locked, objects);
  });
}

TEST(Lock, APruneAtAnyStepLeavesTheInventoryWhole) {
  for (int step = 0, calls = 1; step < calls; ++step) {
    simulate(1, [&] {
      LockedSite site;
      site.has_password = true;
      for (uint64_t file = 0; file < kFiles; file += 2) site.remove(file);
      site.publish();
      site.keepLast(1);
      if (step % 2 == 0) site.lock();
      calls = 0;
      site.versions.before_call = [&] {
        if (std::exchange(calls, calls + 2) / 2 == step / 2) site.prune(0);
      };
      EXPECT_NO_THROW(site.expectWhole(Inventory(site.lock().inventory))) << step;
    });
  }
}

TEST(Lock, ItGoesOnWhereItWasKilled) {
  simulate(1, [] {
    LockedSite site;
    site.repository.removeSpentBallots();  // they would take a page of the listing
    site.versions.before_call = [calls = 0]() mutable {
      if (++calls == 11) fail(Fault::kExpired, "killed");
    };
    EXPECT_THROW(site.lock(), Error);
    const LockReport report = site.lock();
    EXPECT_EQ(report.locked, report.heading.objects - 8);
  });
}

TEST(Lock, AfterAnOverwriteTheLastInventoryStaysWhole) {
  simulate(1, [] {
    LockedSite site;
    const std::string first = site.lock().inventory;
    const std::vector<std::string> keys = listKeys(site.store, "packs/");
    site.store.remove(keys);
    for (const std::string& key : keys) site.store.put(key, "junk");
    removeWithTwins(site.store, listKeys(site.store, "manifests/"));
    for (int week = 0; week < 8; ++week) {
      sleepFor(7 * 24h);
      const LockReport report = site.lock();
      EXPECT_EQ(report.overwritten, keys.size());
      site.expectWhole(Inventory(first));
      EXPECT_EQ(lockedUntil(site.store), Time{report.heading.last_expiry});
    }
  });
}

TEST(Lock, WhatTheListOfVersionsLacksIsLockedAllTheSame) {
  for (const char* unlisted : {"packs/", "snapshots/", "twin/", ""}) {
    simulate(1, [&] {
      LockedSite site;
      site.versions.unlisted = unlisted;
      const LockReport report = site.lock();
      EXPECT_EQ(site.expectWhole(Inventory(report.inventory)).size(), 1);
      site.versions.unlisted = "none";
      EXPECT_EQ(site.lock().heading.objects, report.heading.objects);
    });
  }
}

TEST(Lock, TheSameBytesAreNoAttackAndReplaceNoVersionDuringOne) {
  simulate(1, [] {
    LockedSite site;
    const auto writeAllAgain = [&] {
      site.store.list("", [&](const Store::Entry& entry) { site.versions.writeAgain(entry.key); });
    };
    site.lock();
    writeAllAgain();
    const LockReport good = site.lock();
    EXPECT_EQ(good.overwritten, 0);
    writeAllAgain();
    const std::string key = listKeys(site.store, "packs/").at(0);
    const Bytes junk(site.store.size(key), 'x');
    site.store.remove({key});
    site.store.put(key, junk);
    for (int week = 0; week < 4; ++week, sleepFor(7 * 24h)) EXPECT_EQ(site.lock().overwritten, 1);
    EXPECT_NO_THROW(site.expectWhole(Inventory(good.inventory)));
  });
}

TEST(Lock, ASourceWhoseSnapshotsHaveAllGoneStaysLockedUntilSomebodyAgrees) {
  simulate(1, [] {
    LockedSite site;
    const std::string first = site.lock().inventory;
    for (const Listed& listed : site.repository.listing()) forgetListed(site.store, listed, "attacker");
    site.store.remove(listKeys(site.store, "packs/"));
    for (int week = 0; week < 4; ++week, sleepFor(7 * 24h)) {
      const LockReport report = site.lock();
      EXPECT_THAT(report.removed, testing::ElementsAre("home"));
      EXPECT_EQ(site.expectWhole(Inventory(report.inventory)), site.expectWhole(Inventory(first)));
    }
    EXPECT_GT(site.lock({"home"}).gone, 0);
    EXPECT_TRUE(site.lock().isSound());
  });
}

TEST(Lock, TheLastKeyAndTheManifestsOfKeptSnapshotsStayLocked) {
  for (const ObjectKind& kind : {stored::kKeys, stored::kManifests}) {
    simulate(1, [&] {
      LockedSite site;
      site.lock();
      putWithTwin(site.store, stored::kKeys.key("second"), "key");
      removeWithTwins(site.store, {stored::kKeys.key("first")});
      EXPECT_TRUE(site.lock().isSound());
      const std::vector<std::string> keys = listKeys(site.store, kind.folder());
      removeWithTwins(site.store, keys);
      for (int week = 0; week < 4; ++week, sleepFor(7 * 24h)) {
        const LockReport report = site.lock();
        EXPECT_FALSE(report.isSound());
        EXPECT_TRUE(Inventory(report.inventory).find(keys.at(0)));
        EXPECT_EQ(site.expectWhole(Inventory(report.inventory)).size(), 1);
      }
    });
  }
}

TEST(Lock, NoDeletionOfOneObjectLetsASnapshotRunOut) {
  const WarningListener quiet([](const std::string&) {});
  for (size_t victim = 0, objects = 1; victim < objects; ++victim) {
    simulate(1, [&] {
      LockedSite site;
      site.has_password = true;
      for (int night = 0; night < 2; ++night) {
        for (uint64_t file = night; file < kFiles; file += 3) site.remove(file);
        site.publish();
      }
      site.keepLast(2);
      site.prune(0);
      site.lock();
      site.lock();
      EXPECT_EQ(site.checks, 0);
      const std::vector<std::string> keys = listKeys(site.store, "");
      objects = keys.size();
      SCOPED_TRACE(keys[victim]);
      removeWithTwins(site.store, {keys[victim]});
      for (int week = 0; week < 3; ++week, sleepFor(7 * 24h))
        EXPECT_NO_THROW(EXPECT_EQ(site.expectWhole(Inventory(site.lock().inventory)).size(), 2));
    });
  }
}

TEST(Lock, ContentsStayLockedWhileADamagedCatalogHidesWhoNeedsThem) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    LockedSite site;
    site.has_password = true;
    site.flipWithTwin(site.repository.snapshots().front().manifest, 50);
    site.lock();
    site.store.remove(listKeys(site.store, "packs/"));
    const LockReport report = site.lock();
    EXPECT_FALSE(report.isSound());
    EXPECT_EQ(report.gone, 0);
  });
}

TEST(Lock, NoFailureStopsTheRenewalOfTheOthers) {
  for (const std::string_view fault : {"lost", "refused", "listing"}) {
    simulate(1, [&] {
      LockedSite site;
      site.store.put("drills/x", "record");
      const Inventory first(site.lock().inventory);
      if (fault == "lost") site.versions.lose("drills/x");
      if (fault == "refused") site.versions.refused = "drills/x";
      EXPECT_EQ(site.lock().failed, fault == "lost" ? 1 : 0);
      sleepFor(7 * 24h);
      site.store.before = [&](std::string_view call, const std::string&) {
        if (fault == "listing" && call == "list") fail(Fault::kFailed, "it goes round");
      };
      EXPECT_EQ(tolerate(Fault::kFailed, [&] { EXPECT_EQ(site.lock().failed, 1); }), fault != "listing");
      for (ByteView lines = first.from("e"); const auto version = first.next(lines);)
        EXPECT_GT(site.versions.lockOf(*version), wallClock().seconds + 9 * kDay) << fault;
    });
  }
}

TEST(Lock, AnInventoryGoesAMonthAfterItsLocks) {
  simulate(1, [] {
    LockedSite site;
    const std::string first = site.lock().inventory;
    for (int week = 0; week < 8; ++week) {
      sleepFor(7 * 24h + 1h);
      site.lock();
    }
    EXPECT_FALSE(std::filesystem::exists(first));
    EXPECT_EQ(listKeys(site.store, "inventories/").size(), 6);
  });
}

void lockBesideNights(Counters& seen) {
  LockedSite site;
  site.has_password = randomNumber() % 4 != 0;
  const auto stall = [] { sleepFor((randomNumber() % 20 == 0 ? randomNumber() % 200 : 1) * 1ms); };
  site.store.before = [&](std::string_view call, const std::string&) {
    if (call == "put" || call == "remove") stall();
  };
  for (int night = 0; night < 5; ++night, sleepFor((1 + randomNumber() % 3) * 24h)) {
    const std::vector<SnapshotInfo> earlier = site.repository.snapshots();
    Group others;
    others.spawn([&] {
      if (randomNumber() % 2 == 0) site.prune(0);
      for (uint64_t file = randomNumber() % 3; file < kFiles; file += 3) site.write(file, 500);
      site.publish();
      if (randomNumber() % 2 == 0) sleepFor(1h);
      site.keepLast(1 + randomNumber() % 2);
      if (randomNumber() % 3 == 0) site.prune(0);
    });
    site.versions.before_call = [&, left = randomNumber() % 150]() mutable {
      stall();
      if (left-- == 0) fail(Fault::kExpired, "killed");
    };
    sleepFor(randomNumber() % 50 * 1ms);
    const int64_t began = wallClock().seconds;
    LockReport report;
    const bool ended = tolerate(Fault::kExpired, [&] { tolerate(Fault::kUnavailable, [&] { report = site.lock(); }); });
    others.wait();
    site.expectEveryLineLocked();
    ++seen[!ended ? "killed" : report.inventory.empty() ? "overtaken" : "made"];
    if (report.inventory.empty()) continue;
    EXPECT_TRUE(report.isSound());
    EXPECT_GE(report.heading.first_expiry, began + 9 * kDay);
    const std::set<std::string> ids = site.expectWhole(Inventory(report.inventory));
    for (const SnapshotInfo& info : site.repository.snapshots())
      EXPECT_TRUE(ids.contains(info.id) || std::ranges::count(earlier, info) == 0);
  }
}

TEST(Lock, EveryInventoryRestoresThoughItWasMadeBesideBackupsPrunesAndKills) {
  const WarningListener quiet([](const std::string&) {});
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  Counters seen;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 40) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { EXPECT_NO_THROW(lockBesideNights(seen)); });
  }
  EXPECT_GT(seen["killed"], 5);
  EXPECT_GT(seen["made"], 5 * seen["overtaken"] + 20);
}

}  // namespace
}  // namespace sheaf
