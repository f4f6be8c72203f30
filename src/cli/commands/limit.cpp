#include "backup/run/parameters.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "engine/records.h"
#include "engine/resume_points.h"
#include "repository/places.h"
#include "restore/restore.h"
#include "runner/run_place.h"
#include "upkeep/copy/copy.h"

namespace sheaf {
namespace {

Exit limit(Session& session, Runner& runner, const RunChoice& choice, const LimitOptions& options) {
  const Run run = choice.require(runner.workspace());
  Limits limits = readLimits(runner.workspace(), run.name);
  if (options != LimitOptions()) {
    if (run.kind != kBackupKind && run.kind != kRestoreKind && run.kind != kCopyKind) {
      fail(Fault::kUsage, "only backups, restores and copies have caps, and {} is none of those", run.name);
    }
    if (livesInRepository(run)) refuseIfCopy(session.repository());
    runner.workspace().require_ledger();
    limits = changeRecord<Limits>(runner.workspace(), limitsKey(run.name),
                                  [&](const Limits& found) { return options.over(found); });
    renewResumePoint(runner.workspace(), run.name);
  }
  const uint64_t operations = limits.operations_per_second;
  const uint64_t bytes = limits.bytes_per_second;
  const bool greedy = limits.greed == Greed::kGreedy;
  if (session.json) {
    printJson(
        {{"type", "limits"}, {"name", run.name}, {"max_ops", operations}, {"max_rate", bytes}, {"greedy", greedy}});
  } else {
    fmt::print("{}: requests to each metadata server {}; reading {}{}\n", run.name,
               operations == 0 ? "not capped" : fmt::format("at most {}/s", operations),
               bytes == 0 ? "not capped" : fmt::format("at most {}/s", formatBytes(bytes)),
               greedy                         ? "; greedy"
               : limits.greed == Greed::kNone ? "; sparing users at any cost"
                                              : "; sparing users");
  }
  return Exit::kComplete;
}

const Command kCommand("limit", "Show or change the open run's caps", [](CLI::App& app) -> Action {
  auto options = std::make_shared<LimitOptions>();
  addLimitOptions(app, *options);
  return onChosenRun(app, [options](Session& session, Runner& runner, const RunChoice& choice) {
    return limit(session, runner, choice, *options);
  });
});

}  // namespace
}  // namespace sheaf
