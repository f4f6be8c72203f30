#include "runner/run_place.h"

#include "backup/erasures.h"
#include "backup/run/parameters.h"
#include "repository/places.h"
#include "upkeep/copy/copy.h"
#include "upkeep/extract/extract.h"
#include "upkeep/prune/prune.h"

namespace sheaf {

bool livesInRepository(const Run& run) {
  return run.kind == kBackupKind || run.kind == kCopyKind || run.kind == kEraseKind || run.kind == kExtractKind;
}

void requirePlaceOf(Caller& caller, const Run& run) {
  if (livesInRepository(run) || run.kind == kPruneKind) requireKnownPlace(caller.repository());
}

}  // namespace sheaf
