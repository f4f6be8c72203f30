#pragma once

// How full the store is, and how fast it fills (docs/space.md).

#include <map>

#include "format/upkeep.h"
#include "repository/repository.h"

namespace sheaf {

// By source, without extracts: each night that is kept or that the newest snapshot tells of, in their order.
using SourceNights = std::map<std::string, std::vector<NightRecord>>;
// `snapshots` are as Repository::snapshots() gives them.
SourceNights nightsOf(Repository& repository, const std::vector<SnapshotInfo>& snapshots);

// What a source has added a day, over its last nights. Nothing before its second.
std::optional<uint64_t> growthOf(const std::vector<NightRecord>& nights);

struct Space {
  static constexpr uint64_t kLeastDays = 14;
  static constexpr uint64_t kLeastPercent = 5;

  std::optional<uint64_t> stored;
  bool is_estimate = false;  // the store is too large to list, so that is the last prune's count and the nights' since
  std::optional<PruneRecord> prune;
  uint64_t capacity = 0;
  std::optional<uint64_t> free;  // on its disk or of its capacity, whichever is less
  // Both a day.
  std::optional<uint64_t> added;
  uint64_t freed = 0;

  // Nothing if it does not grow, or that is unknown.
  std::optional<uint64_t> daysLeft() const;
  bool isShort() const;
};

// It lists a bounded number of objects.
Space measureSpace(Repository& repository, const SourceNights& nights);

}  // namespace sheaf
