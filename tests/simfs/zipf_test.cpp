#include "simfs/churn/zipf.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace sheaf::simfs {
namespace {

std::set<uint64_t> sampleOf(uint64_t count, uint64_t files, uint64_t seed) {
  std::mt19937_64 dice(seed);
  const ZipfSample sample(count, files);
  std::set<uint64_t> taken;
  for (uint64_t index = 0; index < count; ++index) taken.insert(sample.at(index, dice()));
  return taken;
}

TEST(Zipf, ASampleHasAsManyDifferentFilesAsAsked) {
  for (const uint64_t files : {1, 15, 16, 100, 4097, 20'000}) {
    for (const uint64_t count : {uint64_t{1}, files / 100 + 1, files / 2 + 1, files}) {
      const std::set<uint64_t> taken = sampleOf(count, files, count);
      EXPECT_EQ(taken.size(), count) << files;
      EXPECT_LT(*taken.rbegin(), files);
    }
  }
}

TEST(Zipf, TheBusiestFilesAreTheSameEachDay) {
  const std::set<uint64_t> first = sampleOf(1000, 100'000, 1);
  const auto again =
      std::ranges::count_if(sampleOf(1000, 100'000, 2), [&](uint64_t file) { return first.contains(file); });
  // 131 are certain, and as many again are expected of the rest.
  EXPECT_GT(again, 200);
  EXPECT_LT(again, 330);
  for (const double uniform : {0.0, 0.1, 0.4}) EXPECT_TRUE(first.contains(drawByZipf(uniform, 100'000)));
}

}  // namespace
}  // namespace sheaf::simfs
