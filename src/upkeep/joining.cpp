#include "upkeep/joining.h"

#include "engine/partition.h"
#include "upkeep/scratch.h"

namespace sheaf {

void putPlaces(const PlacedPacks& packs, Step& step, TableId table) {
  for (const auto& [pack, place] : packs) step.put(table, placeRowKey(pack, place.bundle), encode(place));
}

void storePlaces(Repository& repository, SegmentCache& scratch, Stage& stage, TableId table) {
  TableReader rows(scratch, tableOf(stage.tables, table));
  storeLayer(repository.store(), repository.sealer(), rows);
  stage.tables.erase(table);
}

PackHeader headerOfWhole(PackFinder& finder, TableReader& listed, const PackId& pack) {
  std::optional<PackPlace> place;
  damageIn([&] { place = finder.tables().latest(pack); });
  if (place && listed.get(place->bundle) == encode(place->bundle_size)) return PackHeader(*place);
  return finder.wholeCopy(pack).header;
}

}  // namespace sheaf
