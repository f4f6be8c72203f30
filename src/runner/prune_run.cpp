#include "runner/prune_run.h"

#include "engine/resume_points.h"
#include "repository/places.h"
#include "repository/reserve.h"
#include "runner/scratch_run.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/open_uploads.h"
#include "upkeep/writing.h"

namespace sheaf {

RunReport runPrune(Caller& caller, PruneParameters parameters, const RunnerOptions& options) {
  Repository& repository = caller.repository();
  // Even a dry run refuses a stale ledger before it lists the store.
  parameters.dry_run ? void(repository.heads()) : beginDeleting(repository);
  parameters.location = describePlace(repository);
  ScratchRun scratch(caller, options, isSmallRepository(repository));
  RunReport report = scratch.drive({parameters.dry_run ? "prune-dry-run" : "prune", kPruneKind, encode(parameters)});
  for (const std::string_view name : {kObjectsRemoved, kPacksRewritten, kBytesFreed}) {
    if (!parameters.dry_run) report.run.counters[std::string(name)] += counter(report.earlier, name);
  }
  // After any other stop, the store may not answer.
  if (!parameters.dry_run && (report.exit == Exit::kComplete || report.lacks_room)) regainReserve(repository.store());
  if (parameters.dry_run || report.exit != Exit::kComplete) return report;
  if (!decode<PruneResult>(report.run.result).damage.empty()) reportFilesOfSuspects(repository);
  dropAbandonedUploads(repository);
  removeVoidResumePoints(repository.store());
  return report;
}

}  // namespace sheaf
