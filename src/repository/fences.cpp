#include "repository/fences.h"

#include "base/retry.h"
#include "repository/sealed_object.h"
#include "store/layout.h"

namespace sheaf {

bool isFenced(Store& store, const std::string& run) {
  return tolerate(Fault::kNotFound, [&] { store.size(stored::kAbandonedRuns.key(run)); });
}

void fenceByDeleting(Store& store, const std::string& run) {
  std::vector<std::string> keys = listKeys(store, stored::kRunStates.folder(run));
  for (const std::string& key : listKeys(store, stored::kManifests.folder(run))) keys.push_back(twinKey(key));
  if (!keys.empty()) store.remove(keys);
}

void requireTwinOfManifest(Store& store, const std::string& run, const std::string& manifest) {
  if (tolerate(Fault::kNotFound, [&] { store.size(twinKey(manifest)); })) return;
  store.put(stored::kAbandonedRuns.key(run), {});
  failAsFenced();
}

void failAsFenced() {
  fail(Fault::kDamaged,
       "a prune has deleted what this run stored, since its ledger did not show the run as open. Repeat the command, "
       "and see to it that all commands use one ledger");
}

}  // namespace sheaf
