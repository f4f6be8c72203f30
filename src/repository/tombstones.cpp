// A tombstone is empty, so that it fits on a full disk. The end of its key proves that its writer had the master key.

#include <algorithm>

#include "repository/repository.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr size_t kReadsAtOnce = 32;

std::string proofFor(Repository& repository, const Listed& listed) {
  const std::string claim = fmt::format("tombstone {} {}", repository.access().id, listed.id);
  return toHex(repository.sealer().digest(claim).substr(0, 8));
}

}  // namespace

bool hasProvenTombstone(Repository& repository, const Listed& listed) {
  return listed.hasTombstoneOf(proofFor(repository, listed));
}

std::vector<Listed> readListing(Repository& repository, const std::string& source,
                                const std::vector<SnapshotInfo>& heads) {
  std::vector<Listed> listing = parseListing(repository.store(), source, heads);
  for (Listed& listed : listing) {
    if (listed.tombstones.empty() || listed.entries.empty() || hasProvenTombstone(repository, listed)) continue;
    if (!listKeys(repository.store(), stored::kManifests.folder(listed.id)).empty())
      listed.void_tombstones = std::exchange(listed.tombstones, {});
  }
  return listing;
}

std::set<std::string> forgottenIds(Repository& repository, const std::string& source) {
  const std::vector<Listed> listing = readListing(repository, source);
  std::set<std::string> ids;
  for (const Listed& listed : listing) {
    if (listed.forgotten()) ids.insert(listed.id);
  }
  // A tombstone under another source or number may bear its id.
  for (const Listed& listed : listing) {
    if (!listed.forgotten()) ids.erase(listed.id);
  }
  return ids;
}

void Repository::forget(const Listed& listed) { forgetListed(store_, listed, proofFor(*this, listed)); }

void Repository::addUnlistedTombstones(std::vector<Listed>& listing) {
  if (store_.listingLag() == 0s) return;
  parallelFor(listing.size(), kReadsAtOnce, [&](size_t i) {
    const std::string key = listing[i].tombstoneKey(proofFor(*this, listing[i]));
    if (listing[i].tombstones.empty() && isWhole(store_, key, 0)) listing[i].tombstones.push_back(key);
  });
}

}  // namespace sheaf
