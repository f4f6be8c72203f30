#include "upkeep/check/leftovers.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/graveyards.h"
#include "repository/listing.h"
#include "repository/pack.h"
#include "repository/pack_tables.h"
#include "repository/removals.h"
#include "repository/sealed_object.h"

namespace sheaf::check {
namespace {

bool hasLooseCopy(Store& store, const PackId& pack) {
  const std::string key = packKey(pack);
  return isWhole(store, key, 0) ||
         !listKeys(store, stored::kMovedPacks.folder(key.substr(stored::kPacks.prefix.size()))).empty();
}

enum class Rival : uint8_t { kAsLate, kAnyThatExists };

// Whether some pack that is in use has no rival row in another table, or that cannot be read.
bool isTableNeeded(Repository& repository, CheckFindings& findings, const std::string& key, Rival rival) {
  Store& store = repository.store();
  const bool is_layer = stored::kPackLayers.has(key);
  PackTables tables(store, repository.sealer());
  Removals removals(store);  // a prune may have run since the check began
  std::map<std::string, bool> known;
  const auto exists = [&](const std::string& bundle) {
    if (!known.contains(bundle)) known[bundle] = !removals.hasGone(bundle);
    return known[bundle];
  };
  const auto isNeeded = [&](const Row& row) {
    const PackId pack = is_layer ? packOfPlaceRow(row.key) : packOfKey(row.key);
    const auto place = decode<PackPlace>(row.value);
    const auto replaces = [&](const PackRow& other) {
      if (other.table == key) return false;
      return !isLaterCopy(place, other.place) || (rival == Rival::kAnyThatExists && exists(other.place.bundle));
    };
    if (!findings.isInUse(pack) || std::ranges::any_of(tables.inLayers(pack).rows, replaces)) return false;
    if (is_layer && rival == Rival::kAnyThatExists &&
        (std::ranges::any_of(tables.inRunsTable(pack).rows, replaces) || hasLooseCopy(store, pack)))
      return false;
    return exists(place.bundle);
  };
  std::optional<PackLayer> root;
  tolerate(Fault::kDamaged, [&] { root = loadLayer(store, repository.sealer(), key); });
  SegmentCache cache(store, repository.sealer());
  const auto hasNeededRow = [&](const Segment& segment) {
    bool needed = false;
    const bool is_read = tolerate(Fault::kDamaged, [&] {
      TableReader table(cache, {segment});
      for (Cursor rows = table.scan(is_layer ? placeRows() : KeyRange()); rows.row() != nullptr && !needed; rows.next())
        needed = isNeeded(*rows.row());
    });
    return needed || (!is_read && (segment.object.empty() || !removals.haveBothGone(segment.object)));
  };
  return root ? std::ranges::any_of(root->segments, hasNeededRow) : !removals.haveBothGone(key);
}

// A run that fails between a root and its twin writes the whole table anew.
bool wasWrittenAgain(Store& store, const std::string& root) {
  const auto hasItsTwin = [&](const std::string& key) { return isWhole(store, twinKey(key), 1); };
  return isPackTableRoot(root) && !hasItsTwin(root) &&
         std::ranges::any_of(listKeys(store, root.substr(0, root.rfind('/') + 1)), hasItsTwin);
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
  if (isPackTableRoot(key) || stored::kPackLayers.has(key))
    return !isTableNeeded(repository, findings, key, Rival::kAsLate);
  if (isGraveyardKey(key)) return hasFullerGraveyard(store, key);
  if (stored::kSnapshots.has(key)) return isOutweighed(store, key);
  if (stored::kOpenRestores.has(key))
    return Removals(store).haveBothGone(stored::kSnapshots.key(key.substr(stored::kOpenRestores.prefix.size())));
  const auto isLater = [&](const std::string& other) { return other > key; };
  return stored::kLedgerNotes.has(key) && std::ranges::any_of(listKeys(store, stored::kLedgerNotes.folder()), isLater);
}

bool isReliedOn(Repository& repository, CheckFindings& findings, const std::string& root) {
  return !wasWrittenAgain(repository.store(), root) && isTableNeeded(repository, findings, root, Rival::kAnyThatExists);
}

}  // namespace sheaf::check
