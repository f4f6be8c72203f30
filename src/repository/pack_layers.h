#pragma once

// The repository's pack table. Prune, copy and a repair each add a layer to it: a root under "pack-layers/", with
// segments of its own under "pack-rows/". A row says that an object holds a copy of a pack, which stays true for as
// long as the object exists. So the table is the union of its layers, writers need not agree on anything, and a reader
// takes the latest copy that it can read. A layer goes only once a newer one holds its rows.
//
//   placeRowKey()      -> PackPlace
//   farewellRowKey()  -> Farewell

#include "format/pack_place.h"
#include "table/reader.h"

namespace sheaf {

Bytes placeRowKey(const PackId& pack, std::string_view object);
Bytes farewellRowKey(std::string_view object);
// All places, and all farewells.
KeyRange placeRows();
KeyRange farewellRows();
PackId packOfPlaceRow(ByteView key);

struct PackLayer {
  std::string key;
  Table segments;
};

// Stores `more`, and the rows that `keep` accepts, as a new layer, and reads it back. Nothing if there are none. Throws
// Error(kUnavailable) if it was so slow that a prune has taken its segments for leftovers.
std::optional<PackLayer> storeLayer(Store& store, Sealer& sealer, TableReader& rows,
                                    const std::function<bool(const Row&)>& keep = {}, std::map<Bytes, Bytes> more = {});

// Other programs leave such names as "KEY.partial".
bool isLayerKey(const std::string& key);
std::vector<std::string> listLayers(Store& store);
// A killed writer may have left a root without its twin. Whoever comes to rely on such a layer writes that first.
void completeLayers(Store& store, const std::vector<std::string>& roots);
// Nothing if it has gone. Throws Error(kDamaged).
std::optional<PackLayer> loadLayer(Store& store, Sealer& sealer, const std::string& key);
// The root's key, and those of the segments.
std::vector<std::string> objectsOf(const PackLayer& layer);

// Removes the segments of layers that have no root a day after they were begun, and can no longer get one that counts.
void sweepLayerRows(Store& store);

}  // namespace sheaf
