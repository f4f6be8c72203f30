#include "browse/dating.h"

#include "base/retry.h"

namespace sheaf {

bool isDatedByItself(const Snapshot& snapshot) {
  const RunFacts& facts = snapshot.facts;
  // Format 1 does not tell.
  return facts.release.empty() || facts.configuration.contains("time") || snapshot.info.proof == Proof::kFrozen ||
         !facts.view.empty();
}

bool isDatedByItself(Repository& repository, const SnapshotInfo& info) {
  Snapshot snapshot;
  tolerate(Fault::kDamaged, [&] { snapshot = repository.load(info); });
  return isDatedByItself(snapshot);
}

}  // namespace sheaf
