#include "repository/reserve.h"

#include "base/fiber.h"
#include "base/retry.h"

namespace sheaf {
namespace {

const std::string kReserve = "reserve";
// A hundred blocks and more. A tombstone takes none of its own, and a change of the ledger a few.
constexpr size_t kReserveBytes = 448 * kKiB;

}  // namespace

void keepReserve(Store& store) {
  if (tolerate(Fault::kNotFound, [&] { store.getRange(kReserve, 0, 0); })) return;
  // Random, since a filesystem may compress.
  store.put(kReserve, randomBytes(kReserveBytes));
}

void withReserve(Store& store, const std::function<void()>& write) {
  if (tolerate(Fault::kNoSpace, write)) return;
  store.remove({kReserve});
  write();
}

}  // namespace sheaf
