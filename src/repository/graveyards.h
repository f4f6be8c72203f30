#pragma once

// A tombstone stays for ever, and each listing pays for it. So `forget` writes the keys of a source's old ones into one
// object, a graveyard, and later removes them. A listing counts those keys as if the store had shown them.
//
// "snapshots/<source>/tombstones.<checksum>.<writer>" has the last part of one key on each line. It is not sealed,
// since it says no more than those keys did, and proves no more.

#include <map>

#include "repository/listing.h"

namespace sheaf {

bool isGraveyardKey(std::string_view key);
// The whole keys. Throws Error(kDamaged).
std::vector<std::string> parseGraveyard(const std::string& key, ByteView bytes);

// The keys of each graveyard among `keys`, but for those that are damaged or have gone.
std::map<std::string, std::vector<std::string>> readGraveyards(Store& store, const std::vector<std::string>& keys);

// Removes what a graveyard that is listed has made needless, so that no listing lacks both. Then writes a new one, if
// many tombstones are left of snapshots that have no other key.
void gatherTombstones(Store& store, const std::string& source);

}  // namespace sheaf
