#pragma once

// Waiting for a store's listings to catch up with its writes. Both tell the user why they wait.

#include "store/store.h"

namespace sheaf {

// For `what` should be there: repeats `look` until it finds it, or the lag is over. Once a wait was in vain the
// store has really lost something, and for a while nobody waits again.
bool awaitListed(Store& store, std::string_view what, const std::function<bool()>& look);
// For what nothing else can vouch for. Listings after it show all that was written before it.
void outwaitListingLag(Store& store, std::string_view why);

}  // namespace sheaf
