#include "repository/reserve.h"

#include "base/fiber.h"
#include "base/retry.h"

namespace sheaf {
namespace {

const std::string kReserve = "reserve";
// A hundred blocks and more. A tombstone takes none of its own, and a change of the ledger a few.
constexpr size_t kReserveBytes = 448 * kKiB;
// A disk or a quota may also run out of files. A tombstone takes up to a dozen, with its twin, drafts and folders.
constexpr int kSpareFiles = 64;

}  // namespace

std::vector<std::string> reserveKeys() {
  std::vector<std::string> keys;
  for (int number = 0; number < kSpareFiles; ++number) keys.push_back(fmt::format("reserve-files/{}", number));
  keys.push_back(kReserve);
  return keys;
}

void keepReserve(Store& store) {
  const auto has = [&](const std::string& key) {
    return tolerate(Fault::kNotFound, [&] { store.getRange(key, 0, 0); });
  };
  // Random, since a filesystem may compress.
  if (!has(kReserve)) store.put(kReserve, randomBytes(kReserveBytes));
}

void withReserve(Store& store, const std::function<void()>& write) {
  if (tolerate(Fault::kNoSpace, write)) return;
  store.remove(reserveKeys());
  write();
}

}  // namespace sheaf
