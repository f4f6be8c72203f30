#include "runner/restore_ending.h"

#include <algorithm>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/holds.h"
#include "restore/preview.h"
#include "restore/receipts.h"
#include "runner/restore_beginning.h"

namespace sheaf {
namespace {

void addFailures(const RestoreParameters& parameters, const std::vector<RestoreRemark>& remarks,
                 const ShowRemarks& show, Counters& counters) {
  show(parameters, [&](const VisitRemark& visit) { std::ranges::for_each(remarks, visit); });
  counters[std::string(remarkName(RestoreRemark::kFailed))] += remarks.size();
}

// Others let go of their snapshot with the end of their work.
void releaseIfOverwriting(Repository& repository, const RestoreParameters& parameters) {
  if (parameters.overwrite != Overwrite::kNever) releaseAllForRestore(repository, parameters);
}

RestoreOutcome conclude(Repository& repository, const RestoreParameters& parameters, const RunReport& report,
                        const ShowRemarks& show, const std::function<std::vector<RestoreRemark>()>& gone_since) {
  RestoreOutcome outcome{parameters,     report.exit, report.run.counters, counter(report.counters, "files_written"),
                         report.seconds, report.costs};
  if (outcome.exit != Exit::kComplete) return outcome;
  if (counter(outcome.counters, kOverQuota) > 0) {
    warnUser(fmt::format(
        "a quota of the target has refused some names; once it is raised, the same command restores them. To give "
        "them up, `sheaf hold --release {}`",
        parameters.snapshot.id));
    // Also for a small one, since that may take longer than a day.
    warnIfItFails("the snapshot is not held", [&] { holdForRestore(repository, parameters, /*is_small=*/false); });
    outcome.exit = Exit::kIncomplete;
    return outcome;
  }
  addFailures(parameters, gone_since(), show, outcome.counters);
  if (!isComplete(parameters, outcome.counters)) outcome.exit = Exit::kPartial;
  return outcome;
}

}  // namespace

void warnIfItFails(std::string_view consequence, const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    warnUser(fmt::format("{}: {}", consequence, error.what()));
  }
}

bool hadEndedBefore(const RunReport& report) {
  return report.exit == Exit::kComplete && counter(report.counters, kCheckedSince) == 0;
}

void showRemarksOfRun(const RestoreParameters& parameters, SegmentCache& scratch, const Run& run,
                      const ShowRemarks& show) {
  show(parameters, [&](const VisitRemark& visit) { forEachRemark(scratch, run.result, visit); });
}

RestoreOutcome concludeRestore(Repository& repository, Target& target, const RestoreParameters& parameters,
                               const RunReport& report, const ShowRemarks& show, const std::string& doubt) {
  return conclude(repository, parameters, report, show, [&] {
    std::vector<RestoreRemark> failures = pathsGoneSince(repository, target, parameters);
    if (!doubt.empty()) failures.push_back({RestoreRemark::kFailed, {{}, "."}, doubt});
    return failures;
  });
}

RestoreOutcome concludeUnattended(Repository& repository, SegmentCache& scratch, const RunReport& report,
                                  const ShowRemarks& show) {
  const auto parameters = decode<RestoreParameters>(report.run.parameters);
  if (hadEndedBefore(report)) {
    warnUser(
        "the restore had done its work before this command came. Its own command checks the target, and gives the "
        "verdict");
    return {parameters, Exit::kIncomplete, report.run.counters};
  }
  showRemarksOfRun(parameters, scratch, report.run, show);
  // It has just heard of the inspection's end, and that stands if this machine cannot reach the target.
  return conclude(repository, parameters, report, show, [&] {
    std::vector<RestoreRemark> gone;
    tolerate(Fault::kUnavailable,
             [&] { gone = pathsGoneSince(repository, *openTarget(parameters.target), parameters); });
    return gone;
  });
}

RestoreOutcome concludeLate(Repository& repository, Target& target, const RestoreParameters& parameters,
                            const std::string& asked, Counters counters, const ShowRemarks& show) {
  warnUser("this restore has ended meanwhile, so the target is only compared. The same command again is a new restore");
  std::vector<RestoreRemark> remarks;
  if (asked != parameters.snapshot.id) {
    remarks.push_back({RestoreRemark::kFailed, {{}, "."}, fmt::format("snapshot {} has come since", asked)});
  } else if (isComplete(parameters, counters) && pathsGoneSince(repository, target, parameters).empty()) {
    if (const std::optional<PlannedAction> action = firstDifference(repository, parameters, target))
      remarks.push_back({RestoreRemark::kFailed, {{}, action->path}, "it has changed since, and others may have"});
  }
  addFailures(parameters, remarks, show, counters);
  endSeries(repository, parameters);
  return concludeRestore(repository, target, parameters, {.run = {.counters = counters}}, show);
}

void closeRestore(Caller& caller, const RestoreOutcome& outcome) {
  if (outcome.exit != Exit::kComplete && outcome.exit != Exit::kPartial) return;
  releaseIfOverwriting(caller.repository(), outcome.parameters);
  NotedBeginning(caller, outcome.parameters).remove();
}

void giveUpRestore(Repository& repository, Workspace& scratch, const Run& run, const std::function<void()>& abandon) {
  std::string holder = run.name;
  // First, since long parameters go with the run.
  warnIfItFails("with --in-order, the same command may go on with this run's snapshot", [&] {
    // Release 0.4.0 had the same fields up to `holder`. Older ones named their hold after the run.
    RestoreParameters parameters;
    tolerate(Fault::kDamaged, [&] { parameters = decode<RestoreParameters>(loadParameters(scratch, run)); });
    if (parameters.staging.restore != run.name || parameters.holder.empty()) return;
    holder = parameters.holder;
    giveUpSeries(repository, parameters);
  });
  abandon();
  warnIfItFails("the run's snapshot may stay held until the same command has ended",
                [&] { releaseForRun(repository, holder); });
}

}  // namespace sheaf
