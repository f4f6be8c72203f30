#include "restore/restore.h"
#include "source/source.h"

namespace sheaf {
namespace {

bool isEmptyDirectory(const std::string& location) {
  const std::unique_ptr<Source> tree = openSource({location});
  std::unique_ptr<Directory> root;
  DirectoryPage page;
  return tree->openDirectory(tree->info().root, root).ok() && root->list(0, kEntriesToTellEmpty, page).ok() &&
         countsAsEmpty(page.entries);
}

// Whether the target still holds what the run has put there, as far as a glance can tell.
bool isIntact(const RestoreParameters& begun, const Stage& stage) {
  if (stage.state.empty()) return true;
  const uint64_t made = counter(stage.counters, "files") + counter(stage.counters, "directories");
  if (made > 0 && isEmptyDirectory(begun.target.location)) return false;
  return !hasLostWorkshop(stage, *openTarget(begun.target));
}

}  // namespace

Resumption mayResumeRestore(const RestoreParameters& begun, const RestoreParameters& wanted, const Stage& stage) {
  if (begun.root.id != wanted.root.id || !isIntact(begun, stage)) return {Resumption::kReplace};
  if (begun.snapshot.id == wanted.snapshot.id) return {};
  return {Resumption::kResume,
          fmt::format("resuming the restore of snapshot {}, which was the latest when it began", begun.snapshot.id)};
}

}  // namespace sheaf
