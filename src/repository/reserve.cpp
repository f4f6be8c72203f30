#include "repository/reserve.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/fiber.h"
#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

// A hundred blocks and more. A tombstone takes none of its own, and a change of the ledger a few.
constexpr size_t kReserveBytes = 448 * kKiB;
// A disk or a quota may also run out of files. A tombstone takes up to a dozen, with its twin, drafts and folders.
constexpr size_t kSpareFiles = 32;
constexpr size_t kPutsAtOnce = 8;
constexpr size_t kStepBytes = 16 * kKiB;
// A btrfs makes a file only while megabytes of metadata are free, and it keeps small files there.
constexpr size_t kInlineFiles = 2000;
constexpr size_t kInlineBytes = 1900;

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

// As many as fit. They need not be durable, and a put() of each would take seconds.
void keepMetadata(Store& store) {
  offload([reserve = store.outsideName(stored::kReserve.key()),
           stem = store.outsideName(stored::kReserveFiles.key("inline-")), bytes = randomBytes(kInlineBytes)] {
    const auto pathOf = [&](size_t number) { return stem + std::to_string(number); };
    struct statfs filesystem{};
    struct stat model{};
    if (::statfs(reserve.c_str(), &filesystem) != 0 || filesystem.f_type != BTRFS_SUPER_MAGIC) return;
    if (::access(pathOf(kInlineFiles - 1).c_str(), F_OK) == 0 || ::stat(reserve.c_str(), &model) != 0) return;
    for (size_t number = 0; number < kInlineFiles; ++number) {
      const Descriptor file(
          ::open(pathOf(number).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, model.st_mode & 0666));
      if (!file && errno == EEXIST) continue;
      std::ignore = ::fchown(file.get(), model.st_uid, model.st_gid);
      if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) return;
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
  tolerate(Fault::kDamaged, [&] { store.remove(listKeys(store, stored::kReserveFiles.folder())); });
}

void withReserve(Store& store, const std::function<void()>& write) {
  if (tolerate(Fault::kNoSpace, write)) return;
  releaseReserve(store);
  write();
}

}  // namespace sheaf
