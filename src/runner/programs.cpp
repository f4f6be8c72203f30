#include "runner/programs.h"

#include "backup/program.h"
#include "browse/source_diff.h"
#include "restore/restore.h"
#include "runner/fieldwork.h"
#include "upkeep/check/check.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/copy/copy.h"
#include "upkeep/erase/erase.h"
#include "upkeep/extract/extract.h"
#include "upkeep/prune/prune.h"
#include "upkeep/verify/verify.h"

namespace sheaf {
namespace {

std::unique_ptr<Program> makeRestore(Repository& repository, ByteView encoded, Services& services) {
  const auto parameters = decode<RestoreParameters>(encoded);
  return makeRestoreProgram(repository, parameters, services,
                            [parameters] { return std::shared_ptr(openTargetOfRun(parameters)); });
}

std::unique_ptr<Program> makeDiff(Repository& repository, ByteView encoded, Services& services) {
  const auto parameters = decode<SourceDiffParameters>(encoded);
  // The run ends at the first.
  const auto on_damage = [&repository](const Snapshot& snapshot, ObjectId file, const PackId& pack) {
    DamagedReads damage;
    damage.listener()(snapshot, file, pack);
    damage.report(repository);
  };
  return makeSourceDiffProgram(repository, parameters, openSource(parameters.source), services.cache, on_damage);
}

struct ProgramKind {
  std::string_view name;
  std::unique_ptr<Program> (*make)(Repository& repository, ByteView parameters, Services& services);
};

constexpr ProgramKind kPrograms[] = {
    {kBackupKind, openBackup},  //
    {kRestoreKind, makeRestore}, {"diff", makeDiff},        {kCheckKind, makeCheck}, {kPruneKind, makePrune},
    {kCopyKind, makeCopy},       {kVerifyKind, makeVerify}, {kEraseKind, makeErase}, {kEraseDryRunKind, makeErase},
    {kExtractKind, makeExtract},
};

}  // namespace

ProgramFactory programFactory(Repository& repository) {
  return [&repository](const std::string& kind, ByteView parameters, Services& services) {
    const auto* found = std::ranges::find(kPrograms, kind, &ProgramKind::name);
    if (found == std::end(kPrograms)) fail(Fault::kFailed, "this release cannot work on a run of the kind '{}'", kind);
    return found->make(repository, parameters, services);
  };
}

}  // namespace sheaf
