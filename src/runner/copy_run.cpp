#include "runner/copy_run.h"

#include <algorithm>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "repository/sealed_object.h"
#include "runner/erase_run.h"
#include "store/approach.h"
#include "store/listing_lag.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/alarm.h"
#include "upkeep/erase/copies.h"
#include "upkeep/erase/records.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

// Swapped arguments, or a timer that outlives a disaster, must not stop the backups. A copy takes no run's history.
void requireNoOwnBackups(Repository& copy) {
  for (const SnapshotInfo& head : copy.newestFor(copy.heads())) {
    if (head.removed || head.arrival || listKeys(copy.store(), stored::kHistories.folder(head.id)).empty()) continue;
    fail(Fault::kFailed,
         "{0} has backups of its own, which a vault would stop. If that is meant, run `sheaf -r {0} set vault on`",
         copy.access().location);
  }
}

void noteDamaged(const std::vector<DamagedSnapshot>& snapshots, CopyOutcome& outcome) {
  for (const DamagedSnapshot& each : snapshots) outcome.damaged[each.info.id] = each;
}

void noteResult(ByteView result, CopyOutcome& outcome) {
  noteDamaged(damagedSnapshotsIn(result), outcome);
  std::ranges::move(siftedSnapshotsIn(result), std::back_inserter(outcome.sifted));
}

// `due` is what the run was to copy.
void findWhatIsLeft(Repository& origin, Repository& copy, const std::string& source,
                    const std::vector<SnapshotInfo>& due, CopyOutcome& outcome) {
  DueSnapshots left = admitSnapshots(origin, copy, source);
  for (const SnapshotInfo& info : left.snapshots) {
    if (outcome.damaged.contains(info.id)) {
      outcome.is_behind = true;
      const auto first = std::ranges::find(due, info.source, &SnapshotInfo::source);
      if (first != due.end() && first->id == info.id)
        left.refusals.try_emplace(info.source, "all of its new snapshots are damaged");
      continue;
    }
    if (std::ranges::count(due, info) == 0 || outcome.refusals.contains(pulledWith(info))) continue;
    fail(Fault::kFailed,
         "snapshot {} was not published, since a backup of {} into the copy has begun, or the copy has just lost "
         "contents",
         info.id, info.source);
  }
  noteDamaged(left.unreadable, outcome);
  outcome.is_behind |= !left.unreadable.empty();
  outcome.declined = std::move(left.declined);
  outcome.refusals.merge(left.refusals);
  outcome.passed_over = snapshotsPassedOver(origin, copy, source);
  std::set<std::string> lacking;
  for (const SiftedSnapshot& each : outcome.sifted) {
    if (each.lacksLastCopies() && lacking.insert(each.info.source).second)
      std::ranges::move(holdsForLastCopies(copy, each.info.source), std::back_inserter(outcome.last_sound));
  }
  if (isSet(copy.store(), kVaultSetting)) outcome.alarms = standingAlarms(copy, copy.listing(source));
}

class Pull {
 public:
  Pull(Repository& origin, Caller& destination, const CopyRequest& request)
      : origin_(origin), copy_(destination.repository()), request_(request), runner_(destination, request.runner) {}

  CopyOutcome run() && {
    for (const Run& run : listRuns(runner_.workspace())) {
      if (run.kind == kEraseKind && run.live()) finishErasure(copy_, runner_, run.name.substr(eraseRunName("").size()));
    }
    bringTrails();
    const size_t holds_before = countLastingHolds(copy_);
    const std::vector<SnapshotInfo> due = holdDueSnapshots(request_.source);
    std::set<std::string> sources;
    for (const SnapshotInfo& info : due) sources.insert(pulledWith(info));
    // Each run reads all of the copy's catalogs, so the sources go one by one only if they cannot go together.
    const std::optional<std::string> refusal = take(request_.source);
    if (refusal && sources.size() > 1) {
      takeEach(sources);
    } else if (refusal && !sources.empty() && report().exit == Exit::kComplete) {
      outcome_.refusals[*sources.begin()] = *refusal;
    }
    if (report().exit == Exit::kComplete) review(due, holds_before);
    const bool may_have_met_damage =
        !outcome_.damaged.empty() || !outcome_.refusals.empty() || report().exit == Exit::kFailed;
    if (may_have_met_damage && !request_.guards.vault) reportFilesOfSuspects(origin_);
    return std::move(outcome_);
  }

 private:
  RunReport& report() { return outcome_.report; }

  // Before the snapshots, and again for an erasure that has come meanwhile.
  void bringTrails() {
    for (const std::string& source : copyTrails(origin_, copy_, request_.source, request_.guards.most_new_bytes))
      outcome_.refusals.try_emplace(source, "--max-new leaves no room for the list of what the origin has erased");
  }

  std::vector<SnapshotInfo> holdDueSnapshots(const std::string& source) {
    std::vector<SnapshotInfo> due = admitSnapshots(origin_, copy_, source).snapshots;
    for (const SnapshotInfo& info : due) {
      if (hasOpenBackup(copy_, info.source))
        fail(Fault::kFailed, "the copy has an open backup of {} of its own", info.source);
      if (request_.guards.vault) continue;
      const std::string reason = "being copied to " + copy_.access().location;
      tolerate(Fault::kNotFound, [&] { holdForRun(origin_, info, copyHolder(copy_), reason); });
    }
    return due;
  }

  // The ledger knows only the last run, so that is tidied before another takes its place, if it has ended by then.
  OpenedRun open(const CopyParameters& parameters) {
    const std::optional<Run> last = findRun(runner_.workspace(), kCopyKind);
    if (last && !last->live()) removeScratchOfEnded(copy_, *last);
    OpenedRun opened = runner_.open({kCopyKind, kCopyKind, encode(parameters), {}, {}, request_.limits});
    if (last && last->id == opened.replaced) removeScratchOfEnded(copy_, *last);
    return opened;
  }

  // Returns why nothing was taken, if that may be the fault of one source.
  std::optional<std::string> take(const std::string& source) {
    for (uint64_t& allowed = request_.guards.most_new_bytes;; holdDueSnapshots(source)) {
      const RepositoryAccess& from = origin_.access();
      const CopyParameters parameters{.location = from.location,
                                      .id = from.id,
                                      .source = source,
                                      .guards = request_.guards,
                                      .inventory = approachTo(from.location).inventory};
      const OpenedRun opened = open(parameters);
      applyLimits(runner_.workspace(), opened, request_.limits);
      const auto due = [&] { return admitSnapshots(origin_, copy_, source).snapshots; };
      const std::vector<SnapshotInfo> planned = due();
      const auto undelivered = opened.run.state == Run::kDecided ? planned : std::vector<SnapshotInfo>();
      const RunReport earlier = std::exchange(report(), runner_.drive(opened.run));
      const Counters own = report().run.counters;
      if (report().exit != Exit::kComplete || (!undelivered.empty() && std::ranges::count(due(), undelivered[0]) > 0))
        report().run.counters.erase(std::string(kSnapshotsCopied));
      addCounters(report().run.counters, earlier.run.counters);
      addCosts(report().costs, earlier.costs);
      report().seconds += earlier.seconds;
      const bool has_failed = report().exit == Exit::kFailed && report().run.live();
      if (has_failed && decode<CopyParameters>(opened.run.parameters).source != source) {
        warnUser("an open copy of other sources has failed, and is given up: " + report().failure);
        if (giveUpFailedRun()) continue;
      }
      if (has_failed && request_.guards.vault) {
        // A vault can hold nothing in its origin. A run that needs what has been forgotten there is replaced.
        const std::vector<SnapshotInfo> left = due();
        const auto isLeft = [&](const SnapshotInfo& info) { return std::ranges::count(left, info) > 0; };
        if (std::ranges::all_of(planned, isLeft)) return report().failure;
        continue;
      }
      if (report().exit != Exit::kComplete) return std::nullopt;
      noteResult(report().run.result, outcome_);
      const bool too_much = counter(own, kTooMuchNew) > 0;
      if (!too_much && allowed != UINT64_MAX) allowed -= std::min(allowed, counter(own, kNewBytes));
      if (opened.outdated) continue;
      if (!too_much) return std::nullopt;
      return fmt::format("it has {} bytes of new contents, and --max-new leaves room for {}", counter(own, kNewBytes),
                         allowed);
    }
  }

  void takeEach(const std::set<std::string>& sources) {
    for (const std::string& source : sources) {
      if (!giveUpFailedRun()) return;
      const std::optional<std::string> refusal = take(source);
      if (refusal) outcome_.refusals[source] = *refusal;
      if (!refusal && report().exit != Exit::kComplete) return;
    }
    giveUpFailedRun();
  }

  // It knows only the snapshots that the copy had when it began, so it may not go on after another.
  bool giveUpFailedRun() {
    if (report().exit == Exit::kComplete) return true;
    if (!runner_.abandon(report().run)) return false;
    removeScratchOfEnded(copy_, report().run);
    report().exit = Exit::kComplete;
    return true;
  }

  void review(const std::vector<SnapshotInfo>& due, size_t holds_before) {
    bringTrails();
    findWhatIsLeft(origin_, copy_, request_.source, due, outcome_);
    if (!request_.guards.vault) outcome_.holds = std::max(countLastingHolds(copy_), holds_before) - holds_before;
  }

  Repository& origin_;
  Repository& copy_;
  CopyRequest request_;
  Runner runner_;
  CopyOutcome outcome_;
};

}  // namespace

CopyOutcome runCopy(Repository& origin, Caller& destination, CopyRequest request) {
  Repository& copy = destination.repository();
  if (beginWriting(copy, Use::kWrite).to_write.contains(kVaultSetting)) {
    request.guards.vault = true;
  } else if (request.guards.vault) {
    requireNoOwnBackups(copy);
    changeSetting(copy, kVaultSetting, true);
  } else if (request.guards.alarm_percent != CopyGuards().alarm_percent) {
    fail(Fault::kUsage, "only a vault has an alarm, so --alarm-over needs --vault");
  }
  request.runner.winds_down = true;
  if (!request.guards.vault) noteCopy(origin, copy.access());
  outwaitListingLag(origin.store(), "since a copy does not ask its origin's ledger");
  return Pull(origin, destination, request).run();
}

CopyOutcome reviewJoinedCopy(Repository& copy, const RunReport& report) {
  const auto parameters = decode<CopyParameters>(report.run.parameters);
  const std::unique_ptr<Repository> origin = openOrigin(parameters, copy.access().key);
  CopyOutcome outcome{report};
  noteResult(report.run.result, outcome);
  std::vector<SnapshotInfo> due = admitSnapshots(*origin, copy, parameters.source).snapshots;
  if (counter(report.run.counters, kTooMuchNew) > 0) {
    for (const SnapshotInfo& info : due) outcome.refusals[pulledWith(info)] = "this run has more than --max-new allows";
  }
  const std::vector<SnapshotInfo> planned = plannedSnapshotsIn(report.run.result);
  std::erase_if(due, [&](const SnapshotInfo& info) {
    return std::ranges::count(planned, info) == 0 && !outcome.damaged.contains(info.id);
  });
  findWhatIsLeft(*origin, copy, parameters.source, due, outcome);
  return outcome;
}

}  // namespace sheaf
