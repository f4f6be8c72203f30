// A read that fails may cost a check its exit code 0, but never a finding.

#include "repository/config.h"
#include "repository/holds.h"
#include "repository/pack_layers.h"
#include "support/failing_reads.h"
#include "upkeep/check/notes.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

// As `sheaf check` does it.
bool passesCheck(Site& site, uint64_t read_size) {
  const CheckRecord last = loadCheckRecord(site.repository).value_or(CheckRecord{});
  const CheckParameters parameters{.read_size = read_size,
                                   .suspects = {last.damaged_packs.begin(), last.damaged_packs.end()},
                                   .started = wallClock()};
  CheckFindings findings(site.repository, site.scratch_cache, site.runProgram(makeCheck, parameters).state);
  bool passes = true;
  const auto judge = [&](const Problem& problem) { passes &= problem.harmless; };
  checkRecords(site.repository, findings, judge);
  findings.forEachProblem(judge);
  findings.visitDoubt(judge);
  return passes;
}

struct Harm {
  enum Kind : uint8_t { kFlipped, kGone, kBothFlipped, kBothGone, kFlippedAndKnown };
  const char* name;
  const char* folder;
  const char* suffix;
  Kind kind;
};

class FailedReads : public testing::TestWithParam<Harm> {};

TEST_P(FailedReads, HideNoDamageFromACheck) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [harm = GetParam()] {
    Site site;
    site.bundled = true;
    writeConfig(site.store, {.id = "id", .features = ownFeatures()});
    putSealed(site.store, site.repository.sealer(), "erasures/home/a-begun-b", std::string("a record"));
    for (uint64_t night = 0; night < 2; ++night) {
      site.write(night, 3000);
      site.amend = [](Snapshot& snapshot) { snapshot.info.bytes_added = 1; };
      site.publish();
      if (night == 0) site.prune();
    }
    placeHold(site.repository, site.repository.snapshots().front(), "kept");
    ASSERT_TRUE(passesCheck(site, kRingSize));

    std::vector<std::string> keys = listKeys(site.store, harm.folder);
    std::erase_if(keys, [&](const std::string& key) { return !key.ends_with(harm.suffix); });
    ASSERT_FALSE(keys.empty());
    keys = {keys.back()};
    if (harm.kind == Harm::kBothFlipped || harm.kind == Harm::kBothGone) keys.push_back(twinKey(keys.front()));
    for (const std::string& key : keys) {
      const bool goes = harm.kind == Harm::kGone || harm.kind == Harm::kBothGone;
      goes ? site.store.remove({key}) : site.store.flip(key, site.store.size(key) - 2);
    }
    ASSERT_FALSE(passesCheck(site, kRingSize));
    const bool is_known = harm.kind == Harm::kFlippedAndKnown;
    if (!is_known) removeWithTwins(site.store, listKeys(site.store, "findings/"));

    std::map<std::string, Bytes> objects;
    for (const std::string& key : listKeys(site.store, "")) objects[key] = site.store.get(key);
    const auto attempt = [&] {
      const auto failing = std::exchange(site.store.before, [](std::string_view, const std::string&) {});
      site.store.remove(listKeys(site.store, ""));
      for (const auto& [key, bytes] : objects) site.store.put(key, bytes);
      site.store.before = failing;
      EXPECT_FALSE(passesCheck(site, is_known ? 0 : kRingSize));
    };
    EXPECT_GT(failEachRead(site.store, attempt), 100);
  });
}

INSTANTIATE_TEST_SUITE_P(Check, FailedReads,
                         testing::Values(Harm{"Contents", "packs/", "", Harm::kFlipped},
                                         Harm{"KnownContents", "packs/", "", Harm::kFlippedAndKnown},
                                         Harm{"Bundle", "packs/", "", Harm::kGone},
                                         Harm{"Manifest", "manifests/", "", Harm::kBothGone},
                                         Harm{"TwinOfManifest", "twin/manifests/", "", Harm::kGone},
                                         Harm{"NewestEntry", "snapshots/", "", Harm::kBothGone},
                                         Harm{"TwinOfEntry", "twin/snapshots/", "", Harm::kGone},
                                         Harm{"Hold", "snapshots/", ".held", Harm::kBothGone},
                                         Harm{"Layer", "pack-layers/", "", Harm::kFlipped},
                                         Harm{"TwinOfLayer", "twin/pack-layers/", "", Harm::kGone},
                                         Harm{"TwinOfConfig", "twin/", "config", Harm::kGone},
                                         Harm{"Erasure", "erasures/", "", Harm::kBothFlipped}),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace sheaf
