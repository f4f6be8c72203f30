#include "backup/result.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "cli/output/verdicts.h"
#include "runner/deadline.h"
#include "runner/giving_up.h"

namespace sheaf {
namespace {

Exit tellOfFinished(Session& session, Runner& runner, const RunReport& report) {
  if (session.json) {
    printJson({{"type", "finished"}, {"run", report.run.id}, {"name", report.run.name}});
  } else {
    fmt::print("{} ({}) had done all of its work, and is now finished\n", report.run.name, report.run.id);
  }
  return tellOfRun(session, runner.workspace(), report);
}

Exit abort(Session& session, Runner& runner, const RunChoice& choice) {
  const Run run = choice.require(runner.workspace());
  const auto [finished, log] = giveUpRun(session.repository(), runner, run);
  if (finished) return tellOfFinished(session, runner, *finished);
  if (log) {
    warn(fmt::format("{}. If the source has a change log, it keeps records until `sheaf release {} --name {}`",
                     log->cause, sheaf::quoted(log->location), log->source));
  }
  if (session.json) {
    printJson({{"type", "aborted"}, {"run", run.id}, {"name", run.name}});
  } else {
    fmt::print("aborted {} ({}); 'sheaf prune' frees what it stored\n", run.name, run.id);
  }
  return Exit::kComplete;
}

Exit keep(Session& session, Runner& runner, const RunChoice& choice) {
  const RunReport report = closeWithoutSource(session, runner, choice.require(runner.workspace()));
  if (report.exit != Exit::kComplete) fail(Fault::kFailed, "the run is still open: {}", report.failure);
  const SnapshotInfo info = backupResultOf(report.run.result).snapshot;
  if (session.json) {
    printJson({{"type", "aborted"},
               {"run", report.run.id},
               {"name", report.run.name},
               {"snapshot", info.id},
               {"verdict", verdictName(info.verdict)},
               {"files", info.files},
               {"pending", info.pending}});
  } else {
    fmt::print("snapshot {} is {}: it keeps the {} files that the run had saved\n", info.id, verdictName(info.verdict),
               info.files);
  }
  return Exit::kComplete;
}

const Command kCommand("abort", "Give up the open run", [](CLI::App& app) -> Action {
  auto keeps = std::make_shared<bool>();
  app.add_flag("--keep", *keeps, "Publish what a backup has saved, as incomplete. It needs no source");
  return onChosenRun(app, [keeps](Session& session, Runner& runner, const RunChoice& choice) {
    return *keeps ? keep(session, runner, choice) : abort(session, runner, choice);
  });
});

}  // namespace
}  // namespace sheaf
