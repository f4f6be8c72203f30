#pragma once

// Zipf's law over a filesystem's files: the one of rank r is changed r times more rarely than the first. The ranks are
// the same for every seed, so the busy files stay the same from day to day.

#include <cstdint>

namespace sheaf::simfs {

// The number of a file. `uniform` is in [0, 1).
uint64_t drawByZipf(double uniform, uint64_t files);

// So many different files, of which each is taken with a chance of at most 1 that falls with its rank.
class ZipfSample {
 public:
  ZipfSample(uint64_t count, uint64_t files);

  // Different for each index below the count, whatever the `noise`.
  uint64_t at(uint64_t index, uint64_t noise) const;

 private:
  uint64_t firstRankOf(uint64_t index) const;

  uint64_t count_;
  uint64_t files_;
  uint64_t certain_ = 1;  // so many of the first ranks are always taken
};

}  // namespace sheaf::simfs
