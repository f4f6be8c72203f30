#include "runner/extract_run.h"

#include "base/warnings.h"
#include "repository/reserve.h"
#include "runner/erase_run.h"
#include "upkeep/scratch.h"
#include "upkeep/writing.h"

namespace sheaf {

RunReport runExtracts(Caller& caller, const ExtractParameters& parameters, const RunnerOptions& options) {
  beginWriting(caller.repository(), Use::kWrite);
  Runner runner(caller, options);
  finishErasure(caller.repository(), runner, parameters.source);
  for (;;) {
    const OpenedRun opened = runner.open({extractRunName(parameters.source), kExtractKind, encode(parameters)});
    RunReport report = runner.drive(opened.run);
    if (report.exit != Exit::kComplete) return report;
    if (opened.outdated) continue;
    const auto result = decode<ExtractResult>(report.run.result);
    if (!result.refusal.empty()) fail(Fault::kDamaged, "{}", result.refusal);
    if (result.without_files > 0)
      warnUser(fmt::format("{} has no file in {} of its new extracts: do the patterns of its class still fit?",
                           parameters.into, result.without_files));
    return report;
  }
}

void endExtracting(Caller& caller, const std::string& source, const RunnerOptions& options) {
  Workspace workspace = workspaceOf(caller.repository());
  const std::optional<Run> run = findRun(workspace, extractRunName(source));
  if (!run || !run->live()) return;
  if (run->state == Run::kDecided) {
    Runner(caller, options).join(withParameters(workspace, *run));
  } else {
    withReserve(workspace.store, [&] { abortRun(workspace, run->name); });
  }
}

}  // namespace sheaf
