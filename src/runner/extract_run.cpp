#include "runner/extract_run.h"

#include "base/warnings.h"
#include "runner/erase_run.h"
#include "upkeep/scratch.h"
#include "upkeep/writing.h"

namespace sheaf {

RunReport runExtracts(Caller& caller, const std::string& source, const RetentionClass& of,
                      const RunnerOptions& options) {
  Repository& repository = caller.repository();
  Workspace workspace = workspaceOf(repository);
  for (;;) {
    ExtractParameters parameters{source, of.sourceFor(source), of.projects};
    for (const SnapshotInfo& info : dueForExtract(repository, source, of)) parameters.snapshots.push_back(info.id);
    const std::optional<Run> last = findRun(workspace, extractRunName(source));
    if (parameters.snapshots.empty() && !(last && last->live())) return {};

    beginWriting(repository, Use::kWrite);
    Runner runner(caller, options);
    finishErasure(runner, source);
    RunReport report = runner.drive(runner.open({extractRunName(source), kExtractKind, encode(parameters)}).run);
    if (report.exit != Exit::kComplete) return report;
    const auto result = decode<ExtractResult>(report.run.result);
    if (!result.refusal.empty())
      fail(Fault::kDamaged, "nothing of {} is forgotten, since the class {} has no extract yet: {}", source, of.name,
           result.refusal);
    if (result.without_files > 0)
      warnUser(fmt::format("the class {} of {} has no file in {} of its new extracts: do its patterns still fit?",
                           of.name, source, result.without_files));
  }
}

}  // namespace sheaf
