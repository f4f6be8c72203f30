#pragma once

// Check's audit of one snapshot.

#include "catalog/audit.h"
#include "repository/repository.h"

namespace sheaf::check {

// Whether it is enough to audit what has changed since `base`, once that has passed.
bool buildsOn(const Snapshot& snapshot, const Snapshot& base);

// What is wrong with the snapshot as a whole, if anything. `base` is empty after an audit of all of it.
std::string judgeTotals(const AuditTotals& totals, const SnapshotInfo& info, const SnapshotInfo& base);

// A stage costs more than a small audit, and a repository may have thousands of small snapshots. So this runs such
// an audit in the calling process. False if it is too large for that, or does not pass.
bool passesSmallAudit(Repository& repository, SegmentCache& cache, const Snapshot& snapshot, const Snapshot& base);

}  // namespace sheaf::check
