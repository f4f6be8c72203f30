#include "repository/reserve.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include "base/fiber.h"
#include "base/retry.h"

namespace sheaf {
namespace {

// A hundred blocks and more. A tombstone takes none of its own, and a change of the ledger a few.
constexpr size_t kReserveBytes = 448 * kKiB;
// A disk or a quota may also run out of files. A tombstone takes up to a dozen, with its twin, drafts and folders.
constexpr size_t kSpareFiles = 32;
constexpr size_t kPutsAtOnce = 8;
constexpr size_t kStepBytes = 16 * kKiB;
// A btrfs makes a file only while megabytes of metadata are free, and xattrs take that.
constexpr size_t kXattrs = 1200;
constexpr size_t kXattrBytes = 3500;

std::vector<std::string> spareFiles() {
  std::vector<std::string> keys(kSpareFiles);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = stored::kReserveFiles.key(std::to_string(i));
  // So that a marker needs no new folder. No sweep takes this one for old.
  keys.push_back(stored::kMarkers.key("reserve-folder"));
  return keys;
}

// One that a bad medium keeps cannot be made anew, and counts as large enough.
std::optional<uint64_t> sizeOf(Store& store, const std::string& key) {
  std::optional<uint64_t> size;
  return tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { size = store.size(key); }); }) ? size
                                                                                                         : UINT64_MAX;
}

void keepSpareFiles(Store& store) {
  const std::vector<std::string> spare = spareFiles();
  if (sizeOf(store, spare.front())) return;
  // The first comes last, and stands for all.
  parallelFor(spare.size() - 1, kPutsAtOnce,
              [&](size_t i) { tolerate(Fault::kDamaged, [&] { store.put(spare[i + 1], {}); }); });
  store.put(spare.front(), {});
}

// As much as fits.
void keepMetadata(Store& store) {
  offload([path = store.outsideName(stored::kReserve.key())] {
    const auto nameOf = [](size_t number) { return "user.sheaf." + std::to_string(number); };
    struct statfs filesystem{};
    if (::statfs(path.c_str(), &filesystem) != 0 || filesystem.f_type != BTRFS_SUPER_MAGIC) return;
    if (::getxattr(path.c_str(), nameOf(kXattrs - 1).c_str(), nullptr, 0) >= 0) return;
    const Bytes value(kXattrBytes, '.');
    for (size_t number = 0; number < kXattrs; ++number) {
      if (::setxattr(path.c_str(), nameOf(number).c_str(), value.data(), value.size(), 0) != 0) return;
    }
  });
}

}  // namespace

std::vector<std::string> reserveKeys() {
  std::vector<std::string> keys = spareFiles();
  keys.push_back(stored::kReserve.key());
  return keys;
}

void keepReserve(Store& store) {
  const std::string key = stored::kReserve.key();
  // Random, since a filesystem may compress.
  if (sizeOf(store, key).value_or(0) < kReserveBytes) store.put(key, randomBytes(kReserveBytes));
  keepSpareFiles(store);
  keepMetadata(store);
}

void regainReserve(Store& store) {
  const std::string key = stored::kReserve.key();
  try {
    if (!store.freeBytes()) return;
    tolerate(Fault::kNoSpace, [&] { keepSpareFiles(store); });
    const uint64_t kept = sizeOf(store, key).value_or(0);
    for (uint64_t size = kReserveBytes; size > kept; size -= kStepBytes) {
      if (tolerate(Fault::kNoSpace, [&] { store.put(key, randomBytes(size)); })) break;
    }
    keepMetadata(store);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the command has done its work, and the next backup tells
  }
}

void releaseReserve(Store& store) {
  tolerate(Fault::kDamaged, [&] { store.remove(reserveKeys()); });
}

void withReserve(Store& store, const std::function<void()>& write) {
  if (tolerate(Fault::kNoSpace, write)) return;
  releaseReserve(store);
  write();
}

}  // namespace sheaf
