#include "repository/pack_finder.h"

#include <algorithm>

#include "base/retry.h"
#include "store/listing_lag.h"
#include "store/unserved.h"

namespace sheaf {
namespace {

// A pack may move again between finding its copy and reading it, and a listing may miss it meanwhile.
constexpr int kMostLookups = 4;

}  // namespace

PackFinder::PackFinder(Store& store, Sealer& sealer, size_t cache_bytes)
    : store_(store), sealer_(sealer), tables_(store, sealer), copies_(cache_bytes), whole_(kMiB) {}

std::vector<std::string> PackFinder::movedCopies(const PackId& pack) {
  std::vector<std::string> keys;
  store_.list(movedFolder(pack), [&](const Store::Entry& entry) {
    if (parsePackKey(entry.key)) keys.push_back(entry.key);
  });
  std::ranges::sort(keys, isLaterCopy);
  return keys;
}

std::string PackFinder::latestKey(const PackId& pack) {
  const std::vector<std::string> keys = movedCopies(pack);
  return keys.empty() ? packKey(pack) : keys.front();
}

PackCopy PackFinder::findOutsideBundles(const PackId& pack) {
  std::string key = packKey(pack);
  Bytes header;
  const auto read = [&] { header = store_.getRange(key, 0, kPackHeaderBytes); };
  if (!tolerate(Fault::kNotFound, read)) {
    key = latestKey(pack);
    read();
  }
  return {key, PackHeader(sealer_, pack, header)};
}

PackCopy PackFinder::find(const PackId& pack, Probe look) {
  std::optional<PackPlace> place;
  try {
    place = tables_.find(pack);
  } catch (const Error& damage) {
    // A pack that has been moved needs no table.
    std::optional<PackCopy> moved;
    if (damage.fault() != Fault::kDamaged || !tolerate(Fault::kNotFound, [&] { moved = findOutsideBundles(pack); }))
      throw;
    return std::move(moved).value();
  }
  if (place && (look == Probe::kFirst || tolerate(Fault::kNotFound, [&] { store_.size(place->bundle); }))) {
    return {place->bundle, PackHeader(*place), place->offset, place->bundle_size};
  }
  if (!place && look == Probe::kAgain) tables_.forget(pack);
  return findOutsideBundles(pack);
}

void PackFinder::reading(const PackId& pack, const std::function<void(const PackCopy&)>& read) {
  const std::string name = packKey(pack);
  Probe look = Probe::kFirst;
  std::string tried = name;
  const auto attempt = [&] {
    const auto copy = copies_.get(name, [&] { return std::make_shared<const PackCopy>(find(pack, look)); });
    tried = copy->key;
    read(*copy);
  };
  const auto succeeds = [&] {
    for (int lookups = 0; lookups < kMostLookups; ++lookups) {
      if (tolerate(Fault::kNotFound, attempt)) return true;
      copies_.erase(name);
      look = Probe::kAgain;
    }
    return false;
  };
  try {
    if (awaitListed(store_, "a pack that is in use", succeeds)) return;
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    // A repair leaves a later copy beside the damaged one, and each may hold what the other lacks.
    for (const std::string& key : movedCopies(pack)) {
      const auto readOther = [&] { read({key, PackHeader(sealer_, pack, store_.getRange(key, 0, kPackHeaderBytes))}); };
      bool sound = false;
      if (key != tried) tolerate(Fault::kDamaged, [&] { sound = tolerate(Fault::kNotFound, readOther); });
      if (sound) return;
    }
    if (isUnserved(error)) throw Unserved(error.what());
    fail(Fault::kDamaged, "{}: {}", tried, error.what());
  }
  fail(Fault::kDamaged, "{} is missing", tried);
}

PackCopy PackFinder::wholeCopy(const PackId& pack, const std::function<void(const PackHeader&)>& judge) {
  std::optional<PackCopy> found;
  reading(pack, [&](const PackCopy& copy) {
    const auto probe = [&](uint64_t size) { store_.getRange(copy.key, size - 1, 1); };
    const auto probeAll = [&] {
      probe(copy.objectSize());
      return std::make_shared<const PackCopy>(copy);
    };
    // A bundle that is cut short may still hold this pack.
    if (!tolerate(Fault::kDamaged, [&] { whole_.get(copy.key, probeAll); }))
      probe(copy.offset + copy.header.copySize());
    if (judge) judge(copy.header);
    found = copy;
  });
  return std::move(found).value();
}

}  // namespace sheaf
