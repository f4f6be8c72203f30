#pragma once

// A damaged snapshot cannot stand for those around it, which may have the last sound copies of its files.

#include <set>

#include "format/upkeep.h"
#include "repository/listing.h"

namespace sheaf {

class KnownDamage {
 public:
  KnownDamage() = default;
  KnownDamage(CheckRecord record, const std::vector<Listed>& listing);

  // `series` has one source's snapshots, or a class's extracts and then the snapshots that may get one, oldest first.
  // Returns, for each damage of a place that `stays`, the nearest place on either side that is free of it.
  std::set<size_t> neighbours(const std::vector<SnapshotInfo>& series, const std::set<size_t>& stays) const;

 private:
  bool isIn(const DamagedStretch& stretch, const SnapshotInfo& info) const;
  bool isChecked(const SnapshotInfo& info) const;

  CheckRecord record_;
};

}  // namespace sheaf
