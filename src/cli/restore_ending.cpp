#include "cli/restore_ending.h"

#include "cli/output/verdicts.h"

namespace sheaf {

Exit concludeRestore(Session& session, Target& target, const RestoreParameters& parameters, RestoreSummary summary) {
  if (summary.exit == Exit::kComplete && counter(summary.counters, kOverQuota) > 0) {
    warn("a quota of the target has refused some names; once it is raised, the same command restores them");
    summary.exit = Exit::kIncomplete;
  }
  if (summary.exit == Exit::kComplete) {
    const std::vector<RestoreRemark> gone = pathsGoneSince(session.repository(), target, parameters);
    printRemarks(session, parameters, gone);
    summary.counters[std::string(remarkName(RestoreRemark::kFailed))] += gone.size();
  }
  if (!parameters.wishes.order.empty() && !session.quiet) {
    for (const Receipt& receipt : receiptsOf(session.repository(), parameters)) printReceipt(session, receipt);
  }
  if (summary.exit == Exit::kComplete && !isComplete(parameters, summary.counters)) summary.exit = Exit::kPartial;
  printSummary(session, parameters, summary);
  return summary.exit;
}

Exit concludeLate(Session& session, Target& target, const RestoreParameters& parameters, const std::string& asked,
                  Counters counters) {
  Repository& repository = session.repository();
  warn("this restore has ended meanwhile, so the target is only compared. The same command again is a new restore");
  std::vector<RestoreRemark> remarks;
  if (asked != parameters.snapshot.id) {
    remarks.push_back({RestoreRemark::kFailed, {{}, "."}, fmt::format("snapshot {} has come since", asked)});
  } else if (isComplete(parameters, counters) && pathsGoneSince(repository, target, parameters).empty()) {
    if (const std::optional<PlannedAction> action = firstDifference(repository, parameters, target))
      remarks.push_back({RestoreRemark::kFailed, {{}, action->path}, "it has changed since, and others may have"});
  }
  printRemarks(session, parameters, remarks);
  counters[std::string(remarkName(RestoreRemark::kFailed))] += remarks.size();
  endSeries(repository, parameters);
  return concludeRestore(session, target, parameters, {.counters = counters});
}

Exit tellOfRestore(Session& session, SegmentCache& scratch, const RunReport& report) {
  const auto parameters = decode<RestoreParameters>(report.run.parameters);
  printRemarks(session, parameters, scratch, report.run.result);
  return concludeRestore(session, *openTarget(parameters.target), parameters,
                         {report.exit, report.run.counters, counter(report.counters, "files_written"), report.seconds});
}

}  // namespace sheaf
