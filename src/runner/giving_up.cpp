#include "runner/giving_up.h"

#include "backup/log_lag.h"
#include "backup/run/handover.h"
#include "backup/run/parameters.h"
#include "base/location.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "repository/twins.h"
#include "runner/deadline.h"
#include "runner/restore_ending.h"
#include "runner/run_place.h"
#include "upkeep/copy/copy.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr size_t kTwinsAtOnce = 16;

// The registration stays only where a snapshot lets the next run go on from it.
std::optional<UnreleasedLog> releaseUnusedLog(Repository& repository, const BackupParameters& parameters) {
  try {
    if (const std::optional<SnapshotInfo> head = repository.newest(parameters.name)) {
      const Handover last = readHandover(repository.load(*head));
      if (last.identity == parameters.identity && last.logs) return std::nullopt;
    }
    if (const Location source = parseLocation(parameters.location); source.isPath() && !lookUp(source)) {
      fail(Fault::kUnavailable, "the source has not answered for {} s", kLongestLookup / 1s);
    }
    releaseLog(parameters.location, parameters.reader);
    return std::nullopt;
  } catch (const Error& error) {
    return UnreleasedLog{parameters.location, parameters.name, error.what()};
  }
}

void releaseHoldsOfCopy(Repository& repository, Workspace& workspace, const Run& run) {
  try {
    const auto from = decode<CopyParameters>(loadParameters(workspace, run));
    if (!from.guards.vault) releaseForRun(*openOrigin(from, repository.access().key), copyHolder(repository));
  } catch (const Error& error) {
    warnUser(fmt::format("the run's snapshots may stay held until the same command has ended: {}", error.what()));
  }
}

// Only a run's own release can conclude it, and it may have been stopped between a record and its twin. `check` tells
// of any that cannot be written here.
void completeLastTwins(Repository& repository) {
  Store& store = repository.store();
  // An older repository's release knows no twins, and would leave them behind.
  if (!isUpgraded(store)) return;
  const auto tryTo = [](const std::function<void()>& work) {
    try {
      work();
    } catch (const Error& error) {
      warnUser(error.what());
    }
  };
  std::vector<std::string> keys;
  tryTo([&] {
    keys = listKeys(store, stored::kErasures.folder());
    for (const Listed& listed : repository.listing()) {
      if (!listed.forgotten()) keys.insert(keys.end(), listed.entries.begin(), listed.entries.end());
    }
  });
  parallelFor(keys.size(), kTwinsAtOnce, [&](size_t i) {
    tryTo([&] {
      completePair(store, keys[i], 0, [&](const Bytes& bytes) { repository.sealer().open(keys[i], bytes); });
    });
  });
}

}  // namespace

GivenUp giveUpRun(Repository& repository, Runner& runner, const Run& run) {
  std::optional<BackupParameters> backup;
  if (run.kind == kBackupKind && run.legible()) {
    const auto load = [&] { backup = decode<BackupParameters>(loadParameters(runner.workspace(), run)); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  }
  runner.workspace().store.ignoreDeniedRemovals();
  const auto write = [&](const std::function<void()>& body) {
    livesInRepository(run) ? withReserve(repository.store(), body) : body();
  };
  if (livesInRepository(run)) admit(repository);
  if (run.state == Run::kDecided && run.legible()) {
    const RunReport report = finishWithoutSource(runner, run);
    if (report.exit == Exit::kIncomplete) fail(Fault::kFailed, "the run is still open: {}", report.failure);
    if (report.exit == Exit::kComplete) return {.finished = report};
  }
  const auto abandon = [&] {
    bool abandoned = false;
    write([&] {
      // It may have made its snapshot the head, and not have listed it.
      if (run.state == Run::kDecided && livesInRepository(run))
        repository.relist(repository.listingUpTo(repository.heads()));
      if (!run.legible() && livesInRepository(run)) completeLastTwins(repository);
      abandoned = runner.abandon(run);
    });
    if (!abandoned) fail(Fault::kFailed, "{} has just ended, or is about to", run.name);
  };
  run.kind == kRestoreKind ? giveUpRestore(repository, runner.workspace(), run, abandon) : abandon();
  if (run.kind == kCopyKind) {
    releaseHoldsOfCopy(repository, runner.workspace(), run);
    removeScratchOfEnded(repository, run);
  }
  if (livesInRepository(run)) regainReserve(repository.store());
  return {.log = backup ? releaseUnusedLog(repository, *backup) : std::nullopt};
}

}  // namespace sheaf
