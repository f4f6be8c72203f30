// Old tombstones, gathered into one object.

#include "repository/graveyards.h"

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/holds.h"
#include "upkeep/check/records.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

std::string night(Site& site) {
  site.write(randomNumber() % 10, 100);
  std::string id = site.publish();
  site.keepLast(3);
  return id;
}

std::vector<std::string> graveyardsOf(Site& site) {
  std::vector<std::string> keys = listKeys(site.store, "snapshots/");
  std::erase_if(keys, std::not_fn(isGraveyardKey));
  return keys;
}

TEST(Graveyards, KeepTheListShortForAYearAndStillKnowEverySnapshot) {
  simulate(1, [] {
    Site site;
    Site copy;
    const std::string first = night(site);
    copy.pull(site);
    const std::string held = night(site);
    placeHold(site.repository, site.repository.findSnapshot(held), "kept");
    for (int nights = 2; nights < 365; ++nights) {
      night(site);
      ASSERT_LE(listKeys(site.store, "snapshots/").size(), 16);
    }
    EXPECT_EQ(forgottenIds(site.repository).size(), 361);
    EXPECT_THAT(errorOf([&] { site.repository.findSnapshot(first); }).what(), HasSubstr("has been forgotten"));
    EXPECT_EQ(decode<PruneResult>(site.prune().state).refusal, "");
    EXPECT_TRUE(site.repository.fencedRuns().empty());
    EXPECT_EQ(counter(copy.pull(site), kSnapshotsCopied), 4);
    site.expectAllRestore();
  });
}

TEST(Graveyards, BearTheLossOfOneCopyAndStopPruneWithoutBoth) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    Site site;
    for (int nights = 0; nights < 15; ++nights) night(site);
    const std::string graveyard = graveyardsOf(site).at(0);
    const auto problems = [&](check::Repair repair) {
      return std::ranges::count(site.problemsOfRecords(repair), false, &Problem::harmless);
    };
    site.store.flip(graveyard, 12);
    EXPECT_EQ(site.repository.snapshots().size(), 3);
    EXPECT_EQ(problems(check::Repair::kNo), 1);
    problems(check::Repair::kYes);
    EXPECT_EQ(problems(check::Repair::kNo), 0);
    site.flipWithTwin(graveyard, 12);
    EXPECT_THAT(decode<PruneResult>(site.prune().state).refusal, HasSubstr("missing from the store's list"));
  });
}

TEST(Graveyards, LoseNoTombstoneToOtherForgetsOrKills) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    simulate(seed, [] {
      Site site;
      bool kills = false;
      site.store.before = [&](std::string_view call, const std::string&) {
        sleepFor((randomNumber() % 10 == 0 ? randomNumber() % 100 : 1) * 1ms);
        if (kills && (call == "put" || call == "remove") && randomNumber() % 40 == 0) fail(Fault::kUsage, "killed");
      };
      for (int round = 0; round < 10; ++round) {
        for (int nights = 0; nights < 6; ++nights) site.publish();
        kills = true;
        parallelFor(3, 3, [&](size_t i) { tolerate(Fault::kUsage, [&] { site.keepLast(1 + i); }); });
        kills = false;
        EXPECT_TRUE(std::ranges::none_of(readListing(site.repository), &Listed::lost));
      }
      site.keepLast(1);
      EXPECT_EQ(forgottenIds(site.repository).size(), 59);
      EXPECT_FALSE(graveyardsOf(site).empty());
    });
  }
}

}  // namespace
}  // namespace sheaf
