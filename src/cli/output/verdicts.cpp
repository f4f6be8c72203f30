#include "cli/output/verdicts.h"

#include "backup/result.h"
#include "cli/output/backup_output.h"
#include "restore/restore.h"
#include "upkeep/check/check.h"
#include "upkeep/copy/copy.h"
#include "upkeep/erase/erase.h"
#include "upkeep/extract/extract.h"
#include "upkeep/prune/prune.h"
#include "upkeep/verify/verify.h"

namespace sheaf {

Exit tellOfRun(Session& session, Workspace& workspace, const RunReport& report) {
  const std::string& kind = report.run.kind;
  SegmentCache scratch(workspace.store, workspace.sealer);
  if (kind == kRestoreKind) return tellOfRestore(session, scratch, report);
  if (kind == kCheckKind) return tellOfCheck(session, scratch, report);
  if (kind == kVerifyKind) return tellOfDrill(session, scratch, report);
  if (kind == kPruneKind) return tellOfPrune(session, report);
  if (kind == "diff") return tellOfDiff(session, scratch, report);
  if (kind == kCopyKind) return tellOfCopy(session, report);
  if (kind == kEraseKind || kind == kEraseDryRunKind) return tellOfErasure(session, report);
  if (kind == kExtractKind) {
    const std::string refusal = decode<ExtractResult>(report.run.result).refusal;
    if (!refusal.empty()) fail(Fault::kFailed, "{}", refusal);
    return Exit::kComplete;
  }
  if (kind != kBackupKind) fail(Fault::kFailed, "{}", kEndedWithoutTrace);
  const auto result = backupResultOf(report.run.result);
  return printBackupSummary(session, report, result.snapshot.source, result, result.trust);
}

}  // namespace sheaf
