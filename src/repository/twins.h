#pragma once

// No one lost object may cost more than the contents that it holds. So the config, the keys, the ledger's note, the
// list of snapshots, manifests, their segments, the pack tables, the lists of damaged files and the receipts of
// restores each have a twin under "twin/".
//
// A twin is written after its object and removed before it. So a twin that is alone means a loss, if the object
// is still needed (upkeep/check/leftovers.h).

#include "store/layout.h"
#include "store/store.h"

namespace sheaf {

// Whether keys of this kind have twins. It may be a folder's.
bool hasTwin(std::string_view key);
// The key of the object whose twin this is, or else the same.
std::string_view firstKey(std::string_view key);

// These three also take keys that have no twin.
void putWithTwin(Store& store, const std::string& key, ByteView bytes);
// If some are beyond removing, the others go before it throws Error(kDamaged).
void removeWithTwins(Store& store, const std::vector<std::string>& keys);
// Gives `parse` the object, or its twin if that is missing or `parse` finds it damaged. If both fail, it throws
// Error(kUnreadable) rather than kDamaged, and that rather than kNotFound.
void readEither(Store& store, const std::string& key, const std::function<void(ByteView)>& parse);
void warnOfTwin(const std::string& key);

// Whether the object is there, and has at least that size.
bool isWhole(Store& store, const std::string& key, uint64_t size);
// Writes whichever of the two is missing, or shorter than `size`, or warns that a bad medium is in the way. Throws
// Error(kNotFound) if both are. `check` sees the bytes before they are copied.
void completePair(Store& store, const std::string& key, uint64_t size = 0,
                  const std::function<void(const Bytes&)>& check = {});

}  // namespace sheaf
