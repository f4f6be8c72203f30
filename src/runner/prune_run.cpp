#include "runner/prune_run.h"

#include "engine/resume_points.h"
#include "repository/places.h"
#include "repository/reserve.h"
#include "runner/scratch_run.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/check/notes.h"
#include "upkeep/open_uploads.h"
#include "upkeep/store_listing.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr int64_t kSecondsOfTrend = int64_t{30} * 24 * 3600;

// For `sheaf stats`. A repository without snapshots gets none, so that it can still become a copy.
void recordPrune(Repository& repository, const RunReport& report) {
  const auto result = decode<PruneResult>(report.run.result);
  if (!result.refusal.empty() || result.sequences.empty()) return;
  const auto counted = [&](std::string_view name) { return counter(report.run.counters, name); };
  const uint64_t less = counted(kBytesFreed) - counter(report.earlier, kBytesFreed) + counted(kBytesPinned);
  PruneRecord record{.ended = wallClock(),
                     .objects = counted(kObjectsListed),
                     .stored_bytes = std::max(counted(kBytesListed), less) - less,
                     .unused_bytes = counted(kBytesUnused) + counted(kColdBytesUnused),
                     .sequences = result.sequences,
                     .freed = loadPruneRecord(repository).value_or(PruneRecord{}).freed};
  std::erase_if(record.freed,
                [&](const auto& earlier) { return record.ended.seconds - earlier.first.seconds > kSecondsOfTrend; });
  record.freed.emplace_back(record.ended, counted(kBytesFreed));
  tryWriting("the store's size", [&] { savePruneRecord(repository, record); });
}

}  // namespace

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
  recordPrune(repository, report);
  return report;
}

}  // namespace sheaf
