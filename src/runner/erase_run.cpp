#include "runner/erase_run.h"

#include "backup/log_lag.h"
#include "backup/run/change_list.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "browse/snapshot_reader.h"
#include "engine/records.h"
#include "monitor/standing.h"
#include "repository/asides.h"
#include "repository/sealed_object.h"
#include "restore/receipts.h"
#include "runner/backup_run.h"
#include "runner/scratch_run.h"
#include "store/listing_lag.h"
#include "upkeep/extract/extract.h"
#include "upkeep/open_uploads.h"
#include "upkeep/scratch.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

// A restore in order has left one for each path. It stays if its snapshot still has the path, or any does once that is
// forgotten.
void removeReceipts(Repository& repository, const std::string& source) {
  std::set<std::string> sources{source};
  for (const SnapshotInfo& head : repository.newestFor(repository.heads())) {
    if (head.extract_of == source) sources.insert(head.source);
  }
  std::map<std::string, std::optional<SnapshotInfo>> snapshots;  // unset if forgotten
  for (const Listed& listed : repository.listing()) {
    if (!sources.contains(listed.source)) continue;
    snapshots[listed.id] =
        listed.forgotten() ? std::nullopt : readListed(repository.store(), repository.sealer(), listed);
  }
  std::map<std::string, Receipt> receipts;
  for (const std::string& key : listKeys(repository.store(), stored::kReceipts.folder())) {
    Receipt receipt;
    damageIn([&] { receipt = getSealed<Receipt>(repository.store(), repository.sealer(), key); });
    receipt.path = normalPath(joinPath(receipt.top, receipt.path));
    if (snapshots.contains(receipt.snapshot) && !receipt.path.empty()) receipts[key] = receipt;
  }
  SegmentCache cache(repository.store(), repository.sealer());
  for (const auto& [id, info] : snapshots) {
    if (!info || receipts.empty()) continue;
    SnapshotReader reader(cache, withLost(repository.load(*info)));
    std::erase_if(receipts, [&](const auto& each) {
      const Receipt& receipt = each.second;
      return (receipt.snapshot == id || !snapshots.at(receipt.snapshot)) && reader.find(receipt.path);
    });
  }
  for (const auto& [key, receipt] : receipts) removeWithTwins(repository.store(), {key});
}

// Only the next backup that follows a list would remove that of one which was given up.
void removeLeftList(Repository& repository, const std::string& source) {
  Workspace workspace = workspaceOf(repository);
  const std::vector<std::string> lists = listKeys(repository.store(), listFolder(source));
  const std::optional<Run> run = findRun(workspace, backupRunName(source));
  if (!run || run->state != Run::kAborted) return;
  // Nothing tells which are those of another release's run.
  if (!run->legible()) return repository.store().remove(lists);
  const auto parameters = decode<BackupParameters>(loadParameters(workspace, *run));
  for (const Segment& segment : parameters.changes ? parameters.changes->hints : Table()) {
    if (!segment.object.empty()) repository.store().remove({segment.object});
  }
}

// Of those of a backup that has ended, only its source and its view are still asked for.
Bytes withoutPaths(ByteView encoded) {
  auto parameters = decode<BackupParameters>(encoded);
  for (auto* paths : {&parameters.excludes, &parameters.typed_excludes, &parameters.first, &parameters.projects})
    paths->clear();
  parameters.configuration.clear();
  parameters.landmarks.clear();
  parameters.vantage.clear();
  parameters.bearings.clear();
  parameters.open_files.reset();
  if (parameters.changes) parameters.changes->hints.clear();
  return encode(parameters);
}

// The record of the last run of each name stays in the ledger.
void editEndedRun(Repository& repository, const std::string& name, const std::function<Bytes(ByteView)>& edit) {
  Workspace workspace = workspaceOf(repository);
  const std::string key = runKey(name);
  auto [run, version] = readRecord<Run>(workspace, key);
  if (run.live() || (run.parameters.empty() && run.parameters_object.empty())) return;
  if (!run.legible()) {
    // Any field of another release may name files.
    run.parameters = run.parameters_object = run.result = {};
  } else if (!tolerate(Fault::kNotFound, [&] { run.parameters = edit(loadParameters(workspace, run)); })) {
    // A ledger that was put back may name an object that later runs have removed.
    run.parameters = edit(encode(BackupParameters()));
  }
  const std::string folder = stored::kParameters.folder(run.name);
  const std::vector<std::string> older = listKeys(workspace.store, folder);
  if (std::string& object = run.parameters_object; !object.empty()) {
    object = folder + randomName();
    workspace.store.put(object, workspace.sealer.seal(object, std::exchange(run.parameters, {})));
  }
  if (prepareSwap(workspace, key, version, run)()) workspace.store.remove(older);
}

// Exit code 1 says that nothing was erased. But a run that the ledger has lost looks like one that was given up, and
// only the store tells how far it has come.
void tellHowFar(Repository& repository, const std::string& source, const std::string& run, RunReport& report) {
  const auto hasReceipt = [&] { return std::ranges::count(listErasures(repository, source), run, &Erasure::id) > 0; };
  const bool has_begun = awaitListed(repository.store(), "a receipt of the erasure", hasReceipt);
  if (has_begun) report.exit = Exit::kIncomplete;
  if (report.run.state != Run::kAborted) return;
  report.failure =
      has_begun
          ? "the ledger has lost the run, which has erased some or all of it: repeat the command"
          : "nothing was erased: the run was lost, or given up by `sheaf abort` or for a backup, an extract or a copy";
}

}  // namespace

RunReport runErase(Caller& caller, const EraseParameters& parameters, const RunnerOptions& options) {
  Repository& repository = caller.repository();
  if (parameters.dry_run)
    return ScratchRun(caller, options, isSmallRepository(repository))
        .drive({kEraseDryRunKind, kEraseDryRunKind, encode(parameters)});
  beginDeleting(repository);
  beginWriting(repository, Use::kWrite);
  Runner runner(caller, options);
  const RunRequest request{eraseRunName(parameters.source), kEraseKind, encode(parameters)};
  OpenedRun opened;
  RunReport report;
  do {
    opened = runner.open(request);
    report = runner.drive(opened.run);
  } while (opened.outdated && report.exit == Exit::kComplete);
  if (report.run.state == Run::kAborted || report.exit == Exit::kFailed)
    tellHowFar(repository, parameters.source, opened.run.id, report);
  return report;
}

// Also for an earlier erasure of the same, whose command may have been killed just before.
void tidyAfterErasure(Repository& repository, const RunReport& report) {
  const auto parameters = decode<EraseParameters>(report.run.parameters);
  const auto result = decode<EraseResult>(report.run.result);
  if (std::ranges::count(listErasures(repository, parameters.source), result.erasure.subject, &Erasure::subject) > 0) {
    removeReceipts(repository, parameters.source);
    // Another machine of the run may have done so, and replaced the parameters.
    tolerate(Fault::kNotFound, [&] { removeLeftList(repository, parameters.source); });
    removeLeftLogs(repository, parameters.source);
    editEndedRun(repository, backupRunName(parameters.source), withoutPaths);
    editEndedRun(repository, extractRunName(parameters.source), [](ByteView) { return encode(ExtractParameters()); });
    eraseMessageOfFailure(repository, parameters.source);
    removeAsides(repository, parameters.source);
    dropAbandonedUploads(repository, /*after_erasure=*/true);
  }
}

void finishErasure(Repository& repository, Runner& runner, const std::string& source) {
  const std::optional<Run> run = findRun(runner.workspace(), eraseRunName(source));
  if (!run || run->state != Run::kDecided) return;
  const RunReport report = runner.join(withParameters(runner.workspace(), *run));
  if (report.exit != Exit::kComplete) {
    // The night waits out only what may pass by itself.
    const Fault fault = report.lacks_room ? Fault::kNoSpace : Fault::kUnavailable;
    fail(report.exit == Exit::kFailed ? Fault::kFailed : fault, "{} must be finished first: {}", run->name,
         report.failure);
  }
  try {
    tidyAfterErasure(repository, report);
  } catch (const Error& error) {
    warnUser(
        fmt::format("records may still name what {} has erased, so repeat that command: {}", run->name, error.what()));
  }
}

}  // namespace sheaf
