// Listings that lack objects which the store holds.

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/keys.h"
#include "repository/sealed_object.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kNights = 4;
constexpr Duration kLag = 30s;

// Each night rewrites every file, so a snapshot that prune overlooks loses all of its data.
std::vector<std::string> playNights(Site& site) {
  std::vector<std::string> ids;
  for (size_t night = 0; night < kNights; ++night) {
    for (uint64_t file = 0; file < 10; ++file) site.write(file, 2000);
    ids.push_back(site.publish());
  }
  return ids;
}

void hideEntries(Site& site, std::vector<std::string> ids, Duration span = 1000h) {
  site.store.hides = [ids = std::move(ids), until = now() + span](const std::string& key) {
    return now() < until && firstKey(key).starts_with("snapshots/") &&
           std::ranges::any_of(ids, [&](const std::string& id) { return key.find(id) != std::string::npos; });
  };
}

// For every choice of snapshots whose entries no listing shows.
void forEachHidden(const std::function<void(Site&, const std::vector<std::string>& ids)>& body) {
  for (unsigned choice = 1; choice < 1U << kNights; ++choice) {
    SCOPED_TRACE(choice);
    simulate(choice, [&] {
      Site site;
      const std::vector<std::string> ids = playNights(site);
      std::vector<std::string> hidden;
      for (size_t night = 0; night < kNights; ++night) {
        if ((choice >> night & 1) != 0) hidden.push_back(ids[night]);
      }
      hideEntries(site, hidden);
      body(site, ids);
    });
  }
}

TEST(ShortListing, PruneDeletesNothingOfAnUnlistedSnapshot) {
  forEachHidden([](Site& site, const std::vector<std::string>&) {
    site.prune();
    hideEntries(site, {});
    EXPECT_EQ(site.repository.snapshots().size(), kNights);
    EXPECT_TRUE(tolerate(Fault::kDamaged, [&] { site.expectAllRestore(); }));
  });
}

TEST(ShortListing, TheLatestAndTheParentAreTheNewest) {
  forEachHidden([](Site& site, const std::vector<std::string>& ids) {
    EXPECT_EQ(site.repository.findSnapshot("latest").id, ids.back());
    EXPECT_EQ(site.repository.findSnapshot(ids.back().substr(0, 8), "home").id, ids.back());
    EXPECT_EQ(site.repository.newest("home")->id, ids.back());
  });
}

TEST(ShortListing, TheListOfSnapshotsIsWholeOrSaysThatItIsNot) {
  forEachHidden([](Site& site, const std::vector<std::string>&) {
    bool complained = false;
    const size_t count = site.repository.snapshots([&](const Error&) { complained = true; }).size();
    EXPECT_EQ(complained, count < kNights);
    EXPECT_EQ(site.check().empty(), count == kNights);
  });
}

// The store admits to a lag, and hides these for most of it.
void lagBehind(Site& site, const std::string& folder, const std::string& part = {}) {
  site.store.listing_lag = kLag;
  site.store.hides = [=, until = now() + kLag - 1s](const std::string& key) {
    return now() < until && firstKey(key).starts_with(folder) && key.find(part) != std::string::npos;
  };
}

TEST(ShortListing, WhatTheLagExplainsIsWaitedFor) {
  simulate(1, [] {
    Site site;
    const std::vector<std::string> ids = playNights(site);
    lagBehind(site, "snapshots/");
    EXPECT_EQ(site.repository.snapshots().size(), kNights);
    lagBehind(site, "snapshots/");
    EXPECT_EQ(site.repository.findSnapshot(ids[1]).id, ids[1]);
    lagBehind(site, "snapshots/");
    EXPECT_EQ(decode<PruneResult>(site.prune().state).refusal, "");
    lagBehind(site, "snapshots/", ids[1]);
    EXPECT_EQ(errorOf([&] { forget(site.repository, {.names = {"lost.home.2"}}); }).fault(), Fault::kNotFound);
    addKey(site.store, {.key = testKey()}, "password");
    lagBehind(site, "keys/");
    EXPECT_EQ(openKey(site.store, {}, "password").secret, testKey().secret);
  });
}

TEST(ShortListing, AMovedPackIsWaitedForAndLostOnesOnlyOnce) {
  simulate(1, [] {
    Site site;
    playNights(site);
    for (uint64_t file = 0; file < 5; ++file) site.write(file, 2000);
    site.publish();
    site.keepLast(1);
    site.prune();
    const std::vector<std::string> moved = site.joinedBundles();
    ASSERT_FALSE(moved.empty());
    lagBehind(site, "pack-layers/");
    site.expectAllRestore();

    site.store.remove(moved);
    const Instant began = now();
    for (int i = 0; i < 5; ++i) EXPECT_EQ(errorOf([&] { site.expectAllRestore(); }).fault(), Fault::kDamaged);
    EXPECT_LT(now() - began, 2 * kLag);
  });
}

TEST(ShortListing, PruneNoticesAStaleLedgerThatTheListingAgreesWith) {
  simulate(1, [] {
    Site site;
    playNights(site);
    const Bytes stale = site.ledger->get("heads/home").bytes;
    site.write(0, 2000);
    const std::string newest = site.publish();
    site.ledger->swap("heads/home", site.ledger->get("heads/home").version, stale);
    lagBehind(site, "snapshots/", newest);
    EXPECT_THAT(errorOf([&] { site.prune(); }).what(), HasSubstr("ledger is older than the store"));
    EXPECT_EQ(site.repository.snapshots().size(), kNights + 1);
    site.expectAllRestore();
  });
}

TEST(ShortListing, AWholeRepositoryWaitsForNothing) {
  simulate(1, [] {
    Site site;
    playNights(site);
    site.store.listing_lag = kLag;
    const Instant began = now();
    site.keepLast(2);
    site.prune();
    EXPECT_TRUE(site.check().empty());
    EXPECT_LT(now() - began, 1s);
  });
}

TEST(ShortListing, ForgetLeavesTheNewestInTheStoresOwnList) {
  simulate(1, [] {
    Site site;
    const std::vector<std::string> ids = playNights(site);
    removeWithTwins(site.store, readListing(site.repository).back().entries);
    site.keepLast(1);
    const auto empty = makeMemoryLedger();
    const std::vector<SnapshotInfo> left = Repository(site.store, *empty, testKey()).snapshots();
    ASSERT_EQ(left.size(), 1);
    EXPECT_EQ(left[0].id, ids.back());
  });
}

TEST(ShortListing, AStoreThatIsOlderThanTheLedgerIsReadButNotThinned) {
  simulate(1, [] {
    Site site;
    const std::vector<std::string> ids = playNights(site);
    removeWithTwins(site.store, {site.repository.findSnapshot("latest").manifest});
    removeWithTwins(site.store, readListing(site.repository).back().entries);
    std::string warning;
    const WarningListener listener([&](const std::string& message) { warning = message; });
    EXPECT_EQ(site.repository.findSnapshot("latest").id, ids[kNights - 2]);
    EXPECT_THAT(warning, HasSubstr(ids.back()));
    EXPECT_THAT(errorOf([&] { site.keepLast(1); }).what(), HasSubstr("store is older than the ledger"));
    EXPECT_THAT(errorOf([&] { site.prune(); }).what(), HasSubstr("store is older than the ledger"));
  });
}

TEST(ShortListing, ForgetSeesASharpFallInAnUnlistedSnapshot) {
  simulate(1, [] {
    Site site;
    playNights(site);
    for (uint64_t file = 1; file < 10; ++file) site.remove(file);
    hideEntries(site, {site.publish()});
    EXPECT_THAT(forget(site.repository, {.policy = {{1}}}).problems, ElementsAre(HasSubstr("sharp fall")));
    hideEntries(site, {});
    EXPECT_EQ(site.repository.snapshots().size(), kNights + 1);
  });
}

}  // namespace
}  // namespace sheaf
