#include "upkeep/check/leftovers.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/graveyards.h"
#include "repository/listing.h"
#include "repository/pack.h"
#include "repository/pack_tables.h"
#include "repository/sealed_object.h"

namespace sheaf::check {
namespace {

// Whether some pack that is in use is found through this table alone. Of rows that cannot be read, their packs tell.
bool isTableNeeded(Repository& repository, CheckFindings& findings, const std::string& key) {
  Store& store = repository.store();
  const bool is_layer = stored::kPackLayers.has(key);
  PackTables tables(store, repository.sealer());
  std::set<std::string> gone;  // a prune may have run since the check began
  const auto isNeeded = [&](const Row& row) {
    const PackId pack = is_layer ? packOfPlaceRow(row.key) : packOfKey(row.key);
    const auto place = decode<PackPlace>(row.value);
    const auto replaces = [&](const PackRow& other) { return other.table != key && !isLaterCopy(place, other.place); };
    if (!findings.isInUse(pack) || gone.contains(place.bundle)) return false;
    if (std::ranges::any_of(tables.inLayers(pack).rows, replaces)) return false;
    if (!tolerate(Fault::kNotFound, [&] { store.size(place.bundle); })) gone.insert(place.bundle);
    return !gone.contains(place.bundle);
  };
  std::optional<PackLayer> root;
  tolerate(Fault::kDamaged, [&] { root = loadLayer(store, repository.sealer(), key); });
  SegmentCache cache(store, repository.sealer());
  const auto hasNeededRow = [&](const Segment& segment) {
    bool needed = false;
    tolerate(Fault::kDamaged, [&] {
      TableReader table(cache, {segment});
      for (Cursor rows = table.scan(is_layer ? placeRows() : KeyRange()); rows.row() != nullptr && !needed; rows.next())
        needed = isNeeded(*rows.row());
    });
    return needed;
  };
  return root && std::ranges::any_of(root->segments, hasNeededRow);
}

bool hasFullerGraveyard(Store& store, const std::string& key) {
  const auto graveyards = readGraveyards(store, listKeys(store, key.substr(0, key.rfind('/') + 1)));
  return !graveyards.contains(key) || std::ranges::any_of(graveyards, [&](const auto& other) {
    return other.first != key && std::ranges::includes(other.second, graveyards.at(key));
  });
}

bool isOutweighed(Store& store, const std::string& entry) {
  return std::ranges::any_of(parseListing(store), [&](const Listed& listed) {
    return std::ranges::count(entriesBefore(listed, listed.edition()), entry) > 0;
  });
}

}  // namespace

bool isLeftover(Repository& repository, CheckFindings& findings, const std::string& key) {
  Store& store = repository.store();
  if (isPackTableRoot(key) || stored::kPackLayers.has(key)) return !isTableNeeded(repository, findings, key);
  if (isGraveyardKey(key)) return hasFullerGraveyard(store, key);
  if (stored::kSnapshots.has(key)) return isOutweighed(store, key);
  const auto isLater = [&](const std::string& other) { return other > key; };
  return stored::kLedgerNotes.has(key) && std::ranges::any_of(listKeys(store, stored::kLedgerNotes.folder()), isLater);
}

}  // namespace sheaf::check
