#include "repository/places.h"

#include <fmt/ranges.h>

#include "base/fiber.h"
#include "base/location.h"
#include "base/retry.h"
#include "repository/config.h"

namespace sheaf {
namespace {

const std::string kPlaces = "places";

using Places = std::set<std::string>;

// What the known places say of a new one.
struct Sighting {
  bool same_store = false;
  std::string original;  // a place that holds this repository, but not what was written through the new one
};

Sighting lookThrough(Repository& repository, const Places& known) {
  const std::string marker = "markers/" + randomName();
  repository.store().put(marker, "x");
  Sighting sighting;
  for (const std::string& place : known) {
    try {
      const std::unique_ptr<Store> store = openStore(place);
      if (readConfig(*store).value_or(Config{}).id != repository.access().id) continue;
      sighting.same_store = tolerate(Fault::kNotFound, [&] { store->get(marker); });
      if (sighting.same_store) break;
      sighting.original = place;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a place that this machine cannot read says nothing
    }
  }
  repository.store().remove({marker});
  return sighting;
}

void notePlace(Repository& repository, const std::function<void(const Places&)>& if_unseen) {
  const RepositoryAccess& access = repository.access();
  if (access.location.empty() || access.hasLedgerInside()) return;
  const std::string here = parseLocation(access.location).canonical();
  for (;;) {
    const Ledger::Value value = repository.ledger().get(kPlaces);
    Places known;
    // A record that is lost or damaged starts again, as that of a repository of format 1 does.
    tolerate(Fault::kDamaged, [&] { known = decode<Places>(repository.sealer().open(kPlaces, value.bytes)); });
    if (known.contains(here)) return;
    const Sighting sighting = known.empty() ? Sighting{.same_store = true} : lookThrough(repository, known);
    if (!sighting.same_store && !sighting.original.empty()) {
      fail(Fault::kFailed,
           "{} is a copy of the repository at {}, and must not write to that one's ledger. Give it its own with "
           "`sheaf rebuild-ledger --ledger NEW`",
           access.location, sighting.original);
    }
    if (!sighting.same_store) if_unseen(known);
    known.insert(here);
    if (repository.ledger().swap(kPlaces, value.version, repository.sealer().seal(kPlaces, encode(known)))) return;
  }
}

}  // namespace

void requireKnownPlace(Repository& repository) {
  notePlace(repository, [&](const Places& known) {
    fail(Fault::kFailed,
         "the ledger knows this repository at {}, not at {}. If it has moved, or is mounted elsewhere here, run `sheaf "
         "rebuild-ledger`. If this is a copy, give it a ledger of its own with `sheaf rebuild-ledger --ledger NEW`",
         fmt::join(known, " and "), repository.access().location);
  });
}

void adoptPlace(Repository& repository) {
  notePlace(repository, [](const Places&) {});
}

}  // namespace sheaf
