#include "runner/check_run.h"

#include <algorithm>

#include "repository/places.h"
#include "upkeep/check/check.h"
#include "upkeep/check/notes.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

CheckParameters parametersFor(Repository& repository, const CheckRequest& request) {
  const CheckRecord last = loadCheckRecord(repository).value_or(CheckRecord{});
  CheckParameters parameters{.read_size = request.read_data ? kRingSize : 0,
                             .location = describePlace(repository),
                             .suspects = {last.damaged_packs.begin(), last.damaged_packs.end()},
                             .repair = request.repair,
                             .copy = request.copy,
                             .started = wallClock(),
                             .skip_offline = request.skip_offline};
  if (request.instalments > 0) {
    parameters.read_from = loadCheckPlace(repository);
    parameters.read_size = (kRingSize + request.instalments - 1) / request.instalments;
  }
  if (last.is_cut && !request.copy.empty()) parameters.read_size = kRingSize;
  return parameters;
}

// A resumed check began before the newest snapshots of `listing`, and another check may have found damage meanwhile.
// Then a quick one follows, which reads only what those have added. It keeps the date of the first.
// One also follows an erasure, and a finding that went with its snapshot. It reads the packs again if that has kept the
// first from knowing them.
std::optional<CheckParameters> followUp(Repository& repository, ScratchRun& scratch, CheckParameters begun,
                                        const Run& run, const std::vector<Listed>& listing) {
  CheckFindings findings(repository, scratch.cache(), run.result);
  const std::set<PackId> unread = unreadSuspects(repository, begun.suspects);
  const std::set<std::string> missed = findings.missed(listing);
  const bool is_in_doubt = findings.isInDoubt();
  begun.suspects = findings.damagedPacks();
  // A quick one would name only a part of that damage.
  if (begun.suspects.size() == kMostSuspects) return std::nullopt;
  if (!findings.isOvertaken() && !is_in_doubt && (!scratch.resumed() || missed.empty()) &&
      std::ranges::includes(begun.suspects, unread))
    return std::nullopt;
  begun.suspects.insert(unread.begin(), unread.end());
  if (begun.read_size > 0) begun.runs = missed;
  begun.carried = findings.toCarry();
  const bool lacks_packs =
      (findings.isOvertaken() && counter(run.counters, kUnaudited) > 0) || (is_in_doubt && findings.lacksNewest());
  if (!lacks_packs) begun.read_from = begun.read_size = 0;
  return begun;
}

}  // namespace

CheckOutcome runCheck(Repository& repository, ScratchRun& scratch, const CheckRequest& request) {
  if (request.repair) beginRepair(repository);
  const CheckParameters parameters = parametersFor(repository, request);
  const std::vector<Listed> listing = repository.listing();
  // A quick check leaves a long one that is under way alone.
  const char* name = parameters.read_size > 0 ? "check-data" : "check";
  const auto begun = decode<CheckParameters>(scratch.open({name, kCheckKind, encode(parameters)}));
  RunReport report = scratch.drive();
  if (report.exit != Exit::kComplete) return {report};
  for (auto next = followUp(repository, scratch, begun, report.run, listing); next;) {
    const RunReport first = std::exchange(report, scratch.drive({name, kCheckKind, encode(*next)}));
    if (report.exit != Exit::kComplete) return {report};
    report.seconds += first.seconds;
    addCosts(report.costs, first.costs);
    for (const std::string_view counted : {kPacksRead, kPacksOffline, std::string_view("bytes_read")})
      report.run.counters[std::string(counted)] += counter(first.run.counters, counted);
    CheckFindings findings(repository, scratch.cache(), report.run.result);
    if (!findings.isOvertaken() && !findings.isInDoubt()) break;
    next = followUp(repository, scratch, *next, report.run, listing);
  }
  return {report, parameters.isInstalment() && loadCheckPlace(repository) == parameters.read_from};
}

void noteProblemsLeft(Repository& repository, uint64_t problems) {
  std::optional<CheckRecord> record = loadCheckRecord(repository);
  if (!record) return;
  record->problems = problems;
  tryWriting("the result", [&] { saveCheckRecord(repository, *record); });
}

}  // namespace sheaf
