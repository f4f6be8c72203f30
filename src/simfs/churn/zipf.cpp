#include "simfs/churn/zipf.h"

#include <algorithm>
#include <cmath>

namespace sheaf::simfs {
namespace {

// So many ranks in a row are neighbours, as the files of one busy directory are.
constexpr uint64_t kRun = 16;
// Larger than any number of runs, so multiplying by it permutes them.
constexpr __uint128_t kPrime = 0x9e3779b97f4a7c55;

uint64_t fileOfRank(uint64_t rank, uint64_t files) {
  const uint64_t runs = files / kRun;
  return rank >= runs * kRun ? rank : static_cast<uint64_t>((rank / kRun + 1) * kPrime % runs) * kRun + rank % kRun;
}

}  // namespace

uint64_t drawByZipf(double uniform, uint64_t files) {
  const auto rank = static_cast<uint64_t>(std::pow(static_cast<double>(files + 1), uniform));
  return fileOfRank(std::min(rank, files) - 1, files);
}

ZipfSample::ZipfSample(uint64_t count, uint64_t files) : count_(count), files_(files) {
  // The chances add up to the count.
  const auto sum = [&](double certain) { return certain * (1 + std::log(static_cast<double>(files) / certain)); };
  while (certain_ < count && sum(static_cast<double>(certain_)) < static_cast<double>(count)) ++certain_;
}

uint64_t ZipfSample::firstRankOf(uint64_t index) const {
  if (index <= certain_) return index;
  const auto certain = static_cast<double>(certain_);
  const auto rank = static_cast<uint64_t>(certain * std::exp(static_cast<double>(index) / certain - 1));
  return std::clamp(rank, index, files_ - count_ + index);
}

uint64_t ZipfSample::at(uint64_t index, uint64_t noise) const {
  const uint64_t first = firstRankOf(index);
  return fileOfRank(first + noise % std::max<uint64_t>(firstRankOf(index + 1) - first, 1), files_);
}

}  // namespace sheaf::simfs
