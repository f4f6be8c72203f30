#include "repository/reserve.h"

#include "base/fiber.h"
#include "base/retry.h"

namespace sheaf {
namespace {

// A hundred blocks and more. A tombstone takes none of its own, and a change of the ledger a few.
constexpr size_t kReserveBytes = 448 * kKiB;
// A disk or a quota may also run out of files. A tombstone takes up to a dozen, with its twin, drafts and folders.
constexpr size_t kSpareFiles = 32;
constexpr size_t kPutsAtOnce = 8;

std::vector<std::string> spareFiles() {
  std::vector<std::string> keys(kSpareFiles);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = stored::kReserveFiles.key(std::to_string(i));
  // So that a marker needs no new folder. No sweep takes this one for old.
  keys.push_back(stored::kMarkers.key("reserve-folder"));
  return keys;
}

}  // namespace

std::vector<std::string> reserveKeys() {
  std::vector<std::string> keys = spareFiles();
  keys.push_back(stored::kReserve.key());
  return keys;
}

void keepReserve(Store& store) {
  // One that a bad medium keeps cannot be made anew.
  const auto has = [&](const std::string& key) {
    bool found = true;
    tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, [&] { store.size(key); }); });
    return found;
  };
  // Random, since a filesystem may compress.
  if (!has(stored::kReserve.key())) store.put(stored::kReserve.key(), randomBytes(kReserveBytes));
  const std::vector<std::string> spare = spareFiles();
  if (has(spare.front())) return;
  // The first comes last, and stands for all.
  parallelFor(spare.size() - 1, kPutsAtOnce,
              [&](size_t i) { tolerate(Fault::kDamaged, [&] { store.put(spare[i + 1], {}); }); });
  store.put(spare.front(), {});
}

void withReserve(Store& store, const std::function<void()>& write) {
  if (tolerate(Fault::kNoSpace, write)) return;
  tolerate(Fault::kDamaged, [&] { store.remove(reserveKeys()); });
  write();
}

}  // namespace sheaf
