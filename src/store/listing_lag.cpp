#include "store/listing_lag.h"

#include <fmt/core.h>

#include "base/warnings.h"

namespace sheaf {
namespace {

constexpr Duration kFirstPause = 500ms;
// So a repository that has lost many objects spends at most a twentieth of its time waiting for them.
constexpr int kLagsOfBelief = 20;

}  // namespace

bool awaitListed(Store& store, std::string_view what, const std::function<bool()>& look) {
  if (look()) return true;
  if (store.listingLag() == 0s || now() < store.listings_believed_until_) return false;
  warnUser(fmt::format("the store does not list {}; waiting up to {} s for it", what, store.listingLag() / 1s));
  Duration pause = kFirstPause;
  for (const Instant end = now() + store.listingLag(); now() < end; pause *= 2) {
    sleepFor(std::min(pause, end - now()));
    if (look()) return true;
  }
  store.listings_believed_until_ = now() + kLagsOfBelief * store.listingLag();
  return false;
}

void outwaitListingLag(Store& store, std::string_view why) {
  if (store.listingLag() == 0s) return;
  warnUser(fmt::format("waiting {} s for the store's listings to be complete, {}", store.listingLag() / 1s, why));
  sleepFor(store.listingLag());
}

}  // namespace sheaf
