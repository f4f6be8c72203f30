#include "base/error.h"
#include "base/fiber.h"
#include "base/location.h"
#include "store/backends.h"

namespace sheaf {
namespace {

constexpr Duration kLookAgain = 500ms;
// So a repository that has lost many objects spends at most a twentieth of its time waiting for them.
constexpr int kLagsOfBelief = 20;

}  // namespace

bool Store::awaitListed(std::string_view what, const std::function<bool()>& look) {
  if (look()) return true;
  if (listingLag() == 0s || now() < believed_until_) return false;
  warn(fmt::format("the store does not list {}; waiting up to {} s for it", what, listingLag() / 1s));
  for (const Instant end = now() + listingLag(); now() < end;) {
    sleepFor(kLookAgain);
    if (look()) return true;
  }
  believed_until_ = now() + kLagsOfBelief * listingLag();
  return false;
}

void Store::outwaitListingLag(std::string_view why) {
  if (listingLag() == 0s) return;
  warn(fmt::format("waiting {} s for the store's listings to be complete, {}", listingLag() / 1s, why));
  sleepFor(listingLag());
}

void Store::warn(const std::string& message) {
  if (!warnings_.passes(message)) return;
  if (listener_) return listener_(message);
  std::fprintf(stderr, "sheaf: %s\n", message.c_str());
}

std::unique_ptr<Store> openStore(const std::string& location) {
  const Location parsed = parseLocation(location, "a store", {Location::kPath, Location::kS3});
  return parsed.isPath() ? makeDirectoryStore(location) : makeS3Store(parsed.rest);
}

void failMissingObject(const std::string& key) { fail(Fault::kNotFound, "object {} is missing from the store", key); }

void failShortObject(const std::string& key) { fail(Fault::kDamaged, "object {} is cut short", key); }

}  // namespace sheaf
