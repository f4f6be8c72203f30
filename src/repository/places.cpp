#include "repository/places.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/fiber.h"
#include "base/location.h"
#include "base/retry.h"
#include "repository/config.h"
#include "repository/disk_identity.h"
#include "repository/markers.h"
#include "repository/twins.h"
#include "store/approach.h"
#include "store/layout.h"
#include "store/s3/address.h"

namespace sheaf {
namespace {

const std::string kPlaces = "places";
const std::string kBirths = "births";
const std::string kDisks = "disks";
const std::string kTraits = "traits";

using Places = std::set<std::string>;
using Births = std::map<std::string, std::string>;  // by place

using Traits = std::map<std::string, std::set<std::string>>;  // by place

// What the known places say of a new one.
struct Sighting {
  bool same_store = false;
  std::string original;  // a place that holds this repository, but not what was written through the new one
};

template <typename Record>
Record openRecord(Repository& repository, const std::string& key, const Ledger::Value& value) {
  Record record;
  // One that is lost or damaged starts again, as that of a repository of format 1 does.
  tolerate(Fault::kDamaged, [&] { record = decode<Record>(repository.sealer().open(key, value.bytes)); });
  return record;
}

// A birth that is unknown on either side says nothing. Of a filesystem's disks, any one may have been replaced.
bool isAnother(const Births& births, const std::string& place, const std::string& birth) {
  if (birth.empty() || !births.contains(place)) return false;
  const std::set<std::string> known = absl::StrSplit(births.at(place), '\n');
  const std::set<std::string> seen = absl::StrSplit(birth, '\n');
  return std::ranges::none_of(seen, [&](const std::string& line) { return known.contains(line); });
}

// Objects would be scattered over servers that are not one store. One that does not answer says nothing, and a member
// that has just started may deny an object for a moment.
void requireOneStore(Repository& repository) {
  constexpr Duration kPatience = 3s;
  const Location location = parseLocation(repository.access().location);
  if (location.kind != Location::kS3) return;
  const std::vector<std::string> ways = locationsByEndpoint(location.rest);
  if (ways.size() < 2 || !readConfig(repository.store())) return;
  std::set<std::string> having;
  std::set<std::string> lacking;
  parallelFor(ways.size(), ways.size(), [&](size_t i) {
    try {
      within(kPatience, [&] {
        approachTo(ways[i]) = approachTo(location.text);
        const std::unique_ptr<Store> store = openStore(ways[i]);
        for (; !tolerate(Fault::kNotFound, [&] { store->get(stored::kConfig.key()); }); sleepFor(kPatience / 10))
          lacking.insert(ways[i]);
        lacking.erase(ways[i]);
        having.insert(ways[i]);
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): see above
    }
  });
  if (having.empty() || lacking.empty()) return;
  fail(Fault::kFailed,
       "{} and {} are separate stores: the second does not hold this repository. A comma joins only the "
       "endpoints of one bucket. For a second store, use `sheaf copy`",
       *having.begin(), *lacking.begin());
}

Sighting lookThrough(Repository& repository, const Places& known) {
  const auto births = openRecord<Births>(repository, kBirths, repository.ledger().get(kBirths));
  const std::string marker = newMarkerKey();
  repository.store().put(marker, {});
  Sighting sighting;
  for (const std::string& place : known) {
    try {
      const std::unique_ptr<Store> store = openStore(place);
      if (readConfig(*store).value_or(Config{}).id != repository.access().id) continue;
      if (isAnother(births, place, store->birth())) continue;
      sighting.same_store = tolerate(Fault::kNotFound, [&] { store->get(marker); });
      if (sighting.same_store) break;
      sighting.original = place;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a place that this machine cannot read says nothing
    }
  }
  // A backup needs no right to delete. Prune clears what stays.
  tolerate(Fault::kDenied, [&] { repository.store().remove({marker}); });
  return sighting;
}

// A repository notes no place while its ledger is inside it.
std::optional<std::string> placeAroundLedger(Repository& repository) {
  const Location ledger = parseLocation(repository.access().ledger);
  if (!ledger.isPath()) return std::nullopt;
  const std::filesystem::path path = ledger.canonical();
  if (path.filename() != "ledger") return std::nullopt;
  try {
    if (readConfig(*openStore(path.parent_path())).value_or(Config{}).id == repository.access().id)
      return path.parent_path();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): then it is some other directory
  }
  return std::nullopt;
}

enum class IfNew : uint8_t { kRefuse, kAdopt, kPass };

void noteLocation(Repository& repository, const std::string& here, IfNew if_new) {
  for (;;) {
    const Ledger::Value value = repository.ledger().get(kPlaces);
    auto known = openRecord<Places>(repository, kPlaces, value);
    if (if_new == IfNew::kAdopt || !known.contains(here)) requireOneStore(repository);
    if (known.contains(here)) return;
    if (const std::optional<std::string> host = placeAroundLedger(repository)) known.insert(*host);
    const Sighting sighting = known.empty() ? Sighting{.same_store = true} : lookThrough(repository, known);
    if (!sighting.same_store && !sighting.original.empty()) {
      fail(Fault::kFailed,
           "{} is a copy of the repository at {}, and must not write to that one's ledger. Give it its own with "
           "`sheaf rebuild-ledger --ledger NEW`",
           repository.access().location, sighting.original);
    }
    if (!sighting.same_store && if_new == IfNew::kRefuse) {
      fail(Fault::kFailed,
           "the ledger knows this repository at {}, not at {}. If it has moved, or is mounted elsewhere here, run "
           "`sheaf rebuild-ledger`. If this is a copy, give it a ledger of its own with `sheaf rebuild-ledger --ledger "
           "NEW`",
           fmt::join(known, " and "), repository.access().location);
    }
    if (if_new == IfNew::kPass) return;
    known.insert(here);
    if (repository.ledger().swap(kPlaces, value.version, repository.sealer().seal(kPlaces, encode(known)))) return;
  }
}

[[noreturn]] void failForCopyAtPath(Repository& repository) {
  fail(Fault::kFailed,
       "{} is a copy of the directory that the ledger knows at that path. If it has taken the original's place for "
       "good, run `sheaf rebuild-ledger`. Otherwise give it a ledger of its own with `sheaf rebuild-ledger "
       "--ledger NEW`",
       repository.access().location);
}

// Any one of these may change: an inode number with the mount, a ctime with a repair. A copy keeps none.
std::set<std::string> traitsOf(const Location& location) {
  std::set<std::string> traits;
  for (const char* name : {"config", "twin/config", "keys", "ledgers"}) {
    struct stat status{};
    if (!location.isPath() || ::stat(fmt::format("{}/{}", location.absolute(), name).c_str(), &status) != 0) continue;
    traits.insert(S_ISDIR(status.st_mode)
                      ? fmt::format("{} {}", name, status.st_ino)
                      : fmt::format("{} {}.{}", name, status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
  }
  return traits;
}

// For a filesystem that tells no births.
void noteTraits(Repository& repository, const std::string& here, IfNew if_new) {
  const std::set<std::string> traits = traitsOf(parseLocation(repository.access().location));
  while (!traits.empty()) {
    const Ledger::Value value = repository.ledger().get(kTraits);
    auto all = openRecord<Traits>(repository, kTraits, value);
    std::set<std::string>& known = all[here];
    const auto isKept = [&](const std::string& trait) { return traits.contains(trait); };
    if (if_new != IfNew::kAdopt && !known.empty() && std::ranges::none_of(known, isKept)) failForCopyAtPath(repository);
    if (if_new == IfNew::kPass || std::exchange(known, traits) == traits) return;
    if (repository.ledger().swap(kTraits, value.version, repository.sealer().seal(kTraits, encode(all)))) return;
  }
}

std::string diskOf(Repository& repository) {
  const Location location = parseLocation(repository.access().location);
  return location.isPath() ? diskIdentity(location.absolute()) : "";
}

// Of a directory, or of its disk.
void noteBirth(Repository& repository, const std::string& key, const std::string& here, const std::string& birth,
               IfNew if_new) {
  while (!birth.empty()) {
    const Ledger::Value value = repository.ledger().get(key);
    auto births = openRecord<Births>(repository, key, value);
    if (isAnother(births, here, birth) && if_new != IfNew::kAdopt) failForCopyAtPath(repository);
    if (if_new == IfNew::kPass || std::exchange(births[here], birth) == birth) return;
    if (repository.ledger().swap(key, value.version, repository.sealer().seal(key, encode(births)))) return;
  }
}

void notePlace(Repository& repository, IfNew if_new) {
  const RepositoryAccess& access = repository.access();
  if (access.location.empty() || access.hasLedgerInside()) return;
  const std::string here = parseLocation(access.location).canonical();
  noteLocation(repository, here, if_new);
  const std::string birth = repository.store().birth();
  birth.empty() ? noteTraits(repository, here, if_new) : noteBirth(repository, kBirths, here, birth, if_new);
  const std::string disk = diskOf(repository);
  noteBirth(repository, kDisks, disk.substr(0, disk.find(' ') + 1) + here, disk, if_new);
}

}  // namespace

void requireKnownPlace(Repository& repository) { notePlace(repository, IfNew::kRefuse); }

void refuseIfCopy(Repository& repository) { notePlace(repository, IfNew::kPass); }

void adoptPlace(Repository& repository) { notePlace(repository, IfNew::kAdopt); }

std::string describePlace(Repository& repository) {
  const std::string birth = repository.store().birth();
  // Files that are put back leave the directory its birth, but no copy can keep their ctimes.
  const Location location = parseLocation(repository.access().location);
  struct stat config{};
  if (location.isPath()) ::stat((location.absolute() + "/config").c_str(), &config);
  // Without its kind, which may name this machine: a check can go on from another.
  const std::string disk = diskOf(repository);
  return fmt::format("{} {}{} {}.{}", repository.access().location, birth, disk.substr(disk.find(' ') + 1),
                     config.st_ctim.tv_sec, config.st_ctim.tv_nsec);
}

}  // namespace sheaf
