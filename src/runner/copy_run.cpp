#include "runner/copy_run.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/holds.h"
#include "store/listing_lag.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/copy.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

std::vector<SnapshotInfo> holdDueSnapshots(Repository& origin, Repository& copy, const std::string& source) {
  std::vector<SnapshotInfo> due = admitSnapshots(origin, copy, source).snapshots;
  for (const SnapshotInfo& info : due) {
    if (hasOpenBackup(copy, info.source))
      fail(Fault::kFailed, "the copy has an open backup of {} of its own", info.source);
    const std::string reason = "being copied to " + copy.access().location;
    tolerate(Fault::kNotFound, [&] { holdForRun(origin, info, copyHolder(copy), reason); });
  }
  return due;
}

}  // namespace

CopyOutcome runCopy(Repository& origin, Caller& destination, const std::string& source, const RunnerOptions& options) {
  Repository& copy = destination.repository();
  beginWriting(copy, Use::kWrite);
  outwaitListingLag(origin.store(), "since a copy does not ask its origin's ledger");

  Runner runner(destination, options);
  const size_t holds_before = countLastingHolds(copy);
  const CopyParameters parameters{.location = origin.access().location, .id = origin.access().id, .source = source};
  const RunRequest request{kCopyKind, kCopyKind, encode(parameters)};
  const std::vector<SnapshotInfo> due = holdDueSnapshots(origin, copy, source);
  OpenedRun opened = runner.open(request);
  RunReport report = runner.drive(opened.run);
  while (opened.outdated && report.exit == Exit::kComplete) {
    const Counters earlier = report.run.counters;
    const Costs earlier_costs = report.costs;
    holdDueSnapshots(origin, copy, source);
    opened = runner.open(request);
    report = runner.drive(opened.run);
    addCounters(report.run.counters, earlier);
    addCosts(report.costs, earlier_costs);
  }
  if (report.exit != Exit::kComplete) return {report};

  const DueSnapshots left = admitSnapshots(origin, copy, source);
  for (const SnapshotInfo& info : left.snapshots) {
    if (std::ranges::count(due, info) == 0) continue;
    fail(Fault::kFailed, "snapshot {} was not published, since a backup of {} into the copy has begun", info.id,
         info.source);
  }
  return {.report = report,
          .holds = std::max(countLastingHolds(copy), holds_before) - holds_before,
          .passed_over = snapshotsPassedOver(origin, copy, source),
          .refusals = left.refusals};
}

}  // namespace sheaf
