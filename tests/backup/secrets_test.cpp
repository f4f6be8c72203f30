// Several users, in several groups, change names, bytes, owners, modes and ACLs between nights of every kind, and
// during them. No snapshot should let any of them read a version that the source never did.

#include "backup/night.h"
#include "support/memory_lustre.h"

namespace sheaf {
namespace {

enum class Kind : uint8_t { kLogs, kLustre, kFanotify, kOpenableIds, kStableIds };
enum class Trouble : uint8_t { kNone, kDeadlines, kErrors, kAServerDown, kLostSource };

constexpr int kNights = 4;
constexpr int kMostChanges = 400;

MemoryFilesystem::Options optionsOf(Kind kind, uint64_t seed) {
  const bool is_local = kind >= Kind::kFanotify;
  return {.servers = is_local ? size_t{1} : 3,
          .skew = seed % 2 == 0 ? 0. : 1000,
          .large_share = 0.05,
          .logged = kind <= Kind::kFanotify,
          .persistent = !is_local,
          .page_entries = 1 + seed % 3,
          .hides_victims = kind == Kind::kFanotify,
          .tells_open_files = kind == Kind::kLogs,
          .owners = kMembers + 1,
          .draws_rights = seed % 4 != 0};
}

void prepare(Kind kind, MemorySite& site, std::optional<MemoryLustre>& lustre) {
  if (kind == Kind::kLustre) {
    lustre.emplace(site.filesystem).mark();
    site.parameters.reader = MemoryLustre::kUser;
  }
  if (kind > Kind::kFanotify) mount(site, kind == Kind::kStableIds ? Trust::Ids::kStable : Trust::Ids::kOpenable);
  site.parameters.patience_ms = 1000;
}

// Whether any night has leaked.
bool play(Kind kind, Trouble trouble, bool is_live, MemorySite& site, MemoryFilesystem& filesystem) {
  std::mt19937_64& random = filesystem.random;
  std::optional<MemoryLustre> lustre;
  prepare(kind, site, lustre);
  const ChurnMix mix{.create = 3,
                     .mkdir = 1,
                     .rename = 5,
                     .link = 1,
                     .remove = 2,
                     .write = 4,
                     .hold = kind == Kind::kLogs ? 1. : 0,
                     .rights = 3};
  change(filesystem, kGrowingMix, 20 + static_cast<int>(random() % 100));
  for (int night = 0; night < kNights; ++night) {
    if (lustre) lustre->mark();
    sleepFor(1h);
    Night::Plan plan{.loses_source = trouble == Trouble::kLostSource};
    if ((trouble == Trouble::kDeadlines || plan.loses_source) && random() % 4 != 0) {
      plan.begin = random() % 200;
      plan.hurry = plan.begin + random() % 60;
    }
    if (trouble == Trouble::kErrors)
      filesystem.failing = [lot = random() % 11](ObjectId id) { return id != kRoot && id.low % 11 == lot; };
    if (trouble == Trouble::kAServerDown) {
      plan.begin = 1'000'000;
      filesystem.metadata_server_down.reset();
      if (night > 0 && random() % 3 != 0) filesystem.metadata_server_down = (filesystem.serverOf(kRoot) + 1) % 3;
    }
    const uint64_t percent = is_live ? std::array{3, 20, 60}[random() % 3] : 0;
    int changes = 0;
    bool has_begun = trouble == Trouble::kAServerDown;
    Night run(site, plan);
    const SnapshotInfo info = run.run([&] {
      if (run.opened && !std::exchange(has_begun, true)) sleepFor(1s);
      while (random() % 100 < percent && ++changes < kMostChanges) filesystem.change(mix);
    });
    const SnapshotRows rows(site.repository, info);
    if (letsAnybodyIn(filesystem, rows)) return true;
    if (changes == 0 && trouble == Trouble::kNone) EXPECT_THAT(rows.notes, testing::IsEmpty()) << "night " << night;
    change(filesystem, mix, static_cast<int>(random() % 40));
  }
  return false;
}

std::optional<uint64_t> findLeakingSeed(Kind kind, Trouble trouble, bool is_live, uint64_t count) {
  for (uint64_t seed = 0; seed < count; ++seed) {
    bool leaks = false;
    onSite(seed, optionsOf(kind, seed), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      leaks = play(kind, trouble, is_live, site, filesystem);
    });
    if (leaks) return seed;
  }
  return std::nullopt;
}

class Secrets : public testing::TestWithParam<std::tuple<Kind, Trouble>> {};

// Known issues: these must find a seed that leaks.
class KnownLeaks : public Secrets {};
constexpr uint64_t kMostSeedsSought = 2000;

TEST_P(Secrets, StaySecretIfTheTreeChangesOnlyByDay) {
  const auto [kind, trouble] = GetParam();
  // A known issue: a directory whose new rights or place cannot be read.
  const bool leaks = kind == Kind::kLogs && (trouble == Trouble::kErrors || trouble == Trouble::kAServerDown);
  const std::optional<uint64_t> seed = findLeakingSeed(kind, trouble, /*is_live=*/false, leaks ? kMostSeedsSought : 60);
  EXPECT_EQ(seed.has_value(), leaks) << "seed " << seed.value_or(0);
}

TEST_P(KnownLeaks, ShowIfTheTreeChangesDuringTheNights) {
  const auto [kind, trouble] = GetParam();
  EXPECT_NE(findLeakingSeed(kind, trouble, /*is_live=*/true, kMostSeedsSought), std::nullopt);
}

std::string nameOf(const testing::TestParamInfo<Secrets::ParamType>& test) {
  const auto [kind, trouble] = test.param;
  return fmt::format("{}{}",
                     std::array{"Logs", "Lustre", "Fanotify", "OpenableIds", "StableIds"}[static_cast<int>(kind)],
                     std::array{"", "Deadlines", "Errors", "AServerDown", "LostSource"}[static_cast<int>(trouble)]);
}

INSTANTIATE_TEST_SUITE_P(
    Nights, Secrets,
    testing::Combine(testing::Values(Kind::kLogs, Kind::kLustre, Kind::kFanotify, Kind::kOpenableIds, Kind::kStableIds),
                     testing::Values(Trouble::kNone, Trouble::kDeadlines, Trouble::kErrors, Trouble::kLostSource)),
    nameOf);
INSTANTIATE_TEST_SUITE_P(Nights, KnownLeaks,
                         testing::Combine(testing::Values(Kind::kLogs, Kind::kOpenableIds, Kind::kStableIds),
                                          testing::Values(Trouble::kNone, Trouble::kDeadlines, Trouble::kErrors,
                                                          Trouble::kLostSource)),
                         nameOf);
INSTANTIATE_TEST_SUITE_P(Outages, Secrets, testing::Values(std::tuple(Kind::kLogs, Trouble::kAServerDown)), nameOf);

}  // namespace
}  // namespace sheaf
