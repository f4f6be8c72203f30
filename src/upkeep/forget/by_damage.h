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
  // Returns, for each damage of a place that `stays`, the nearest place on either side that is free of it. Those stay
  // too.
  std::set<size_t> neighbours(const std::vector<SnapshotInfo>& series, const std::set<size_t>& stays) const;
  // Of the source's `snapshots`, the last before each extract in which a check has found new damage. It can no longer
  // get an extract of its own, since those are made in order.
  std::set<std::string> lastBefore(const std::vector<SnapshotInfo>& extracts,
                                   const std::vector<SnapshotInfo>& snapshots) const;

 private:
  // Ranges of places, without their ends.
  std::set<std::pair<size_t, size_t>> damagedParts(const std::vector<SnapshotInfo>& series) const;
  bool isIn(const DamagedStretch& stretch, const SnapshotInfo& info) const;
  bool isChecked(const SnapshotInfo& info) const;

  CheckRecord record_;
};

}  // namespace sheaf
