#include "repository/fences.h"

#include "base/retry.h"
#include "store/layout.h"

namespace sheaf {

bool isFenced(Store& store, const std::string& run) {
  return tolerate(Fault::kNotFound, [&] { store.size(stored::kAbandonedRuns.key(run)); });
}

void failAsFenced() {
  fail(Fault::kDamaged,
       "a prune has deleted what this run stored, since its ledger did not show the run as open. Repeat the command, "
       "and see to it that all commands use one ledger");
}

}  // namespace sheaf
