#include "upkeep/open_uploads.h"

#include <set>

#include "base/warnings.h"
#include "engine/run.h"

namespace sheaf {
namespace {

constexpr Duration kLongestUpload = 24h;
constexpr size_t kDroppedAtOnce = 16;

std::string_view runOf(std::string_view key) {
  if (key.starts_with(kTwinFolder)) key.remove_prefix(kTwinFolder.size());
  const ObjectKind kind = kindOfKey(key);
  key.remove_prefix(kind.prefix.size());
  return kind.by_run ? key.substr(0, key.find('/')) : "";
}

}  // namespace

// That a run is not open proves nothing, since a copy writes under the ids of another repository's runs.
void dropAbandonedUploads(Repository& repository, bool all) try {
  Store& store = repository.store();
  std::vector<Store::OpenUpload> uploads = store.openUploads();
  if (uploads.empty()) return;
  Workspace workspace{store, repository.ledger(), repository.sealer()};
  std::set<std::string, std::less<>> ended;
  for (const Run& run : listRuns(workspace)) {
    if (!run.live()) ended.insert(run.id);
  }
  std::erase_if(uploads, [&](const Store::OpenUpload& upload) {
    return !all && !ended.contains(runOf(upload.key)) &&
           wallClock().seconds - upload.begun.seconds < kLongestUpload / 1s;
  });
  parallelFor(uploads.size(), kDroppedAtOnce, [&](size_t i) { store.dropUpload(uploads[i]); });
} catch (const Error& error) {
  warnUser(fmt::format("uploads that were given up may still take space: {}", error.what()));
}

}  // namespace sheaf
