#include "upkeep/open_uploads.h"

#include <map>

#include "base/retry.h"
#include "base/warnings.h"
#include "engine/run.h"
#include "repository/joined_bundle.h"
#include "upkeep/copy/copy.h"

namespace sheaf {
namespace {

constexpr Duration kLongestUpload = 24h;
constexpr size_t kDroppedAtOnce = 64;

std::string_view runOf(std::string_view key) {
  key = firstOfPair(key);
  const ObjectKind kind = kindOfKey(key);
  key.remove_prefix(kind.prefix.size());
  return kind.by_run ? key.substr(0, key.find('/')) : "";
}

// Returns the keys of those that stay only since they are young.
// That a run is not open proves nothing, since a copy writes under the ids of another repository's runs.
std::vector<std::string> dropUploads(Repository& repository, bool after_erasure) {
  Store& store = repository.store();
  std::vector<Store::OpenUpload> uploads = store.openUploads();
  if (uploads.empty()) return {};
  Workspace workspace{store, repository.ledger(), repository.sealer()};
  std::map<std::string, bool, std::less<>> is_open;
  bool is_copying = false;
  for (const Run& run : listRuns(workspace)) {
    is_open[run.id] = run.live();
    is_copying |= run.live() && run.kind == kCopyKind;
  }
  std::vector<std::string> young;
  std::erase_if(uploads, [&](const Store::OpenUpload& upload) {
    if (const auto run = is_open.find(runOf(upload.key)); run != is_open.end()) return run->second;
    // Markers are empty, so such an upload has only probed the store, and nobody completes it.
    if (stored::kMarkers.has(upload.key)) return false;
    // A copy, a prune or a command may be completing one of these. A directory's drafts have no key, and lose nothing.
    const bool is_left = !is_copying && kindOfPair(upload.key).by_run && !isJoinedBundle(upload.key);
    if (after_erasure && (upload.key.empty() || is_left)) return false;
    if (wallClock().seconds - upload.begun.seconds >= kLongestUpload / 1s) return false;
    young.push_back(upload.key);
    return true;
  });
  parallelFor(uploads.size(), kDroppedAtOnce, [&](size_t i) { store.dropUpload(uploads[i]); });
  return young;
}

}  // namespace

// An object that a prune has left is free of erased bytes, and so is any upload of its key.
std::vector<std::string> uploadsLeftAfterErasure(Repository& repository) {
  std::vector<std::string> keys = dropUploads(repository, /*after_erasure=*/true);
  std::erase_if(keys, [&](const std::string& key) {
    return !kindOfPair(key).by_run || tolerate(Fault::kNotFound, [&] { repository.store().size(key); });
  });
  return keys;
}

void dropAbandonedUploads(Repository& repository, bool after_erasure) try {
  dropUploads(repository, after_erasure);
} catch (const Error& error) {
  warnUser(fmt::format("uploads that were given up may still take space: {}", error.what()));
}

}  // namespace sheaf
