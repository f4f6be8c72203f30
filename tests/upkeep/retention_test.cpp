#include "upkeep/site.h"

namespace sheaf {
namespace {

constexpr int64_t kDay = 86400;
// Noon on Monday, 1 January 2024, in UTC.
constexpr int64_t kStart = 1704110400;

// One snapshot for each letter, `step` apart: c is complete, p partial, u unproved, i incomplete, and s one that
// supersedes the last. Those that go come back as dots.
std::string kept(const RetentionPolicy& policy, std::string verdicts, int64_t step = kDay,
                 int64_t now = kStart + 9999 * kDay, Time settled = {}, uint64_t settled_by = UINT64_MAX) {
  setenv("TZ", "UTC", 1);
  tzset();
  std::vector<SnapshotInfo> snapshots;
  snapshots.reserve(verdicts.size());
  for (size_t i = 0; i < verdicts.size(); ++i) {
    snapshots.push_back({.id = std::to_string(i),
                         .sequence = i + 1,
                         .started = {kStart + static_cast<int64_t>(i) * step},
                         .finished = {kStart + static_cast<int64_t>(i) * step},
                         .verdict = verdicts[i] == 'c'                         ? Verdict::kComplete
                                    : verdicts[i] == 'p' || verdicts[i] == 'u' ? Verdict::kPartial
                                                                               : Verdict::kIncomplete,
                         .supersedes = verdicts[i] == 's',
                         .unproved = verdicts[i] == 'u' ? 1U : 0U});
  }
  const auto reasons = applyPolicy(policy, snapshots, {now}, {settled, settled_by});
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if (reasons[i].empty()) verdicts[i] = '.';
  }
  return verdicts;
}

RetentionPolicy count(Period period, uint64_t count) {
  RetentionPolicy policy;
  policy.counts.at(static_cast<size_t>(period)) = count;
  return policy;
}

RetentionPolicy within(Period period, const char* age) {
  RetentionPolicy policy;
  policy.within.at(static_cast<size_t>(period)) = parseAge(age);
  return policy;
}

TEST(Retention, KeepsWhatAShortNightMayLack) {
  EXPECT_EQ(kept(count(Period::kEach, 1), "sssisss"), "..si..s");
  EXPECT_EQ(kept(count(Period::kEach, 1), "sis"), "sis");
  EXPECT_EQ(kept(count(Period::kEach, 1), "sisc"), "...c");
  EXPECT_EQ(kept(count(Period::kEach, 1), "sips"), "...s");
  EXPECT_EQ(kept(count(Period::kEach, 1), "ciiiii"), "ciiiii");
  EXPECT_EQ(kept(count(Period::kEach, 1), "ciiiii", kDay, kStart + 9 * kDay, {kStart + 4 * kDay}), "...iii");
}

TEST(Retention, CountsEveryNightWhateverItsVerdict) {
  EXPECT_EQ(kept(count(Period::kEach, 3), "cccuuuuuuu"), ".......uuu");
  EXPECT_EQ(kept(count(Period::kDay, 2), "cccuuupp"), "......pp");
  EXPECT_EQ(kept(within(Period::kEach, "3d"), "ccccpppppp"), ".......ppp");
  EXPECT_EQ(kept(count(Period::kWeek, 2), "ccccccsccc"), "......s..c");
  EXPECT_EQ(kept(count(Period::kEach, 2), "ccsc"), "..sc");
  EXPECT_EQ(kept(count(Period::kEach, 2), "cssss"), "...ss");
}

TEST(Retention, KeepsWhatTheLastUnprovedNightMayLack) {
  EXPECT_EQ(kept(count(Period::kEach, 1), "ccu"), ".cu");
  EXPECT_EQ(kept(count(Period::kEach, 1), "ccuuu"), "...uu");
}

TEST(Retention, KeepsTheNewestOfEachPeriod) {
  EXPECT_EQ(kept(count(Period::kEach, 2), "cccc"), "..cc");
  EXPECT_EQ(kept(count(Period::kHour, 2), "cccccc", 1800), "...c.c");
  EXPECT_EQ(kept(count(Period::kDay, 2), "cccccc", kDay / 2), "....cc");
  EXPECT_EQ(kept(count(Period::kWeek, 2), "cccccccccc"), "......c..c");
  EXPECT_EQ(kept(count(Period::kMonth, 2), "cccccc", 14 * kDay), "....cc");
  EXPECT_EQ(kept(count(Period::kYear, 2), "cccccc", 100 * kDay), "...c.c");
}

TEST(Retention, KeepsTheOldestWhileARuleHasRoom) {
  EXPECT_EQ(kept(count(Period::kWeek, 3), "cccccccccc"), "c.....c..c");
  EXPECT_EQ(kept(count(Period::kYear, kUnlimited), "cccc"), "c..c");
}

TEST(Retention, MeasuresAgesFromTheNewestSnapshotThatIsNotInTheFuture) {
  EXPECT_EQ(kept(within(Period::kEach, "2d"), "ccccc"), "...cc");
  EXPECT_EQ(kept(within(Period::kEach, "1d1h"), "ccccc", kDay, kStart + 2 * kDay), ".cccc");
  EXPECT_EQ(kept(within(Period::kWeek, "1m"), "cccccccccccccc", 4 * kDay), "......c.c.c.cc");
}

TEST(Retention, AMonthBeforeAMonthsEndIsTheEndOfTheMonthBefore) {
  // From 1 January to 31 March of a leap year.
  EXPECT_EQ(kept(within(Period::kEach, "1m"), std::string(91, 'c')), std::string(60, '.') + std::string(31, 'c'));
  EXPECT_EQ(kept(within(Period::kEach, "1m1d"), std::string(91, 'c')), std::string(59, '.') + std::string(32, 'c'));
  EXPECT_EQ(kept(within(Period::kEach, "1000000y"), "ccc"), "ccc");
}

TEST(Retention, TheNewestStaysEvenIfItsClockWasBehind) {
  EXPECT_EQ(kept(count(Period::kEach, 1), "ccc", -kDay), "c.c");
}

TEST(Retention, RefusesWhatIsNoAge) {
  EXPECT_EQ(parseAge("3h1y"), (Age{1, 0, 0, 3}));
  for (const char* text : {"", "5", "d", "-1d", "1d1d", "2w", "99999999999y"}) {
    EXPECT_EQ(errorOf([&] { parseAge(text); }).fault(), Fault::kUsage) << text;
  }
}

TEST(Forget, TheNewestCompleteSnapshotStaysEvenIfItIsNamed) {
  simulate(1, [] {
    Site site;
    const std::vector<std::string> ids = {site.publish(), site.publish(), site.publish(Verdict::kPartial),
                                          site.publish(Verdict::kPartial)};
    for (const size_t stays : {1, 3}) {
      EXPECT_THAT(errorOf([&] { forget(site.repository, {.names = {ids[0], ids[stays]}}); }).what(),
                  testing::HasSubstr("stays"));
    }
    EXPECT_EQ(site.repository.snapshots().size(), 4);
    forget(site.repository, {.names = {ids[0], ids[2]}});
    EXPECT_EQ(site.repository.snapshots().size(), 2);
  });
}

TEST(Retention, TheLastNightOfALookDoesNotTakeTheDayOfItsFirst) {
  const std::vector<SnapshotInfo> snapshots{{.id = "monday", .started = {kStart - kDay}, .verdict = Verdict::kComplete},
                                            {.id = "tuesday", .started = {kStart}, .verdict = Verdict::kComplete},
                                            {.id = "wednesday",
                                             .started = {kStart + kDay},
                                             .verdict = Verdict::kComplete,
                                             .contents_time = Time{kStart + 1},
                                             .newest_time = Time{kStart + kDay}}};
  EXPECT_THAT(applyPolicy(count(Period::kDay, 3), snapshots, {kStart + 9 * kDay})[1], testing::ElementsAre("daily"));
}

TEST(Retention, ARunThatWasResumedTheNextDayDoesNotTakeTheDayOfItsStart) {
  const std::vector<SnapshotInfo> snapshots{
      {.id = "monday", .started = {kStart - kDay}, .verdict = Verdict::kComplete},
      {.id = "tuesday", .started = {kStart}, .finished = {kStart + 1}, .verdict = Verdict::kComplete},
      {.id = "resumed", .started = {kStart + 2}, .finished = {kStart + kDay}, .verdict = Verdict::kComplete}};
  EXPECT_THAT(applyPolicy(count(Period::kDay, 3), snapshots, {kStart + 9 * kDay})[1],
              testing::ElementsAre("prompt daily", "finished daily"));
}

TEST(Retention, NorDoesItAtASiteWithALastingError) {
  setenv("TZ", "UTC", 1);
  tzset();
  const auto night = [](const char* id, int64_t started, int64_t finished) {
    return SnapshotInfo{
        .id = id, .started = {started}, .finished = {finished}, .verdict = Verdict::kPartial, .errors = 1};
  };
  const std::vector snapshots{night("monday", kStart - kDay, kStart - kDay), night("tuesday", kStart, kStart + 1),
                              night("resumed", kStart + 2, kStart + kDay)};
  EXPECT_THAT(applyPolicy(count(Period::kDay, 2), snapshots, {kStart + 9 * kDay})[1],
              testing::ElementsAre("prompt daily", "finished daily"));
}

TEST(Retention, ARunThatReadOnAfterMidnightDoesNotTakeTheDayOfItsStart) {
  setenv("TZ", "UTC", 1);
  tzset();
  const int64_t midnight = kStart + 6 * kDay + kDay / 2;  // ends a week
  const auto night = [](const char* id, int64_t started, int64_t finished) {
    return SnapshotInfo{.id = id, .started = {started}, .finished = {finished}, .verdict = Verdict::kComplete};
  };
  std::vector snapshots{night("friday", midnight - 2 * kDay - 9, midnight - 2 * kDay - 8),
                        night("saturday", midnight - kDay - 9, midnight - kDay - 8),
                        night("sunday", midnight - 20, midnight - 19), night("resumed", midnight - 9, midnight + 9)};
  const auto reasons = [&](Period period) { return applyPolicy(count(period, 1), snapshots, {midnight + kDay}); };
  EXPECT_THAT(reasons(Period::kDay)[2], testing::ElementsAre("finished daily"));
  EXPECT_THAT(reasons(Period::kWeek)[2], testing::ElementsAre("finished weekly"));
  EXPECT_THAT(reasons(Period::kEach)[2], testing::IsEmpty());

  // A site that reads views keeps no more than it has asked for.
  snapshots.back().proof = Proof::kFrozen;
  EXPECT_THAT(reasons(Period::kDay)[2], testing::IsEmpty());
  snapshots.back().proof = Proof::kRelisting;
  snapshots.erase(snapshots.begin() + 2);
  EXPECT_THAT(reasons(Period::kWeek)[1], testing::ElementsAre("finished weekly"));
}

TEST(Retention, ARoundSettlesNoLaterNightWhoseClockIsBehind) {
  EXPECT_EQ(kept({{1}}, "ciii", kDay, kStart + 99 * kDay, {kStart + 9 * kDay}, 2), ".iii");
}

}  // namespace
}  // namespace sheaf
