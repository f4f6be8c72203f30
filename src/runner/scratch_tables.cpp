#include "runner/scratch_tables.h"

#include <fcntl.h>
#include <sys/file.h>

#include "store/layout.h"

namespace sheaf {
namespace {

constexpr const char* kLocks = "readers";

}  // namespace

Descriptor ScratchTables::openLock(const std::string& run) const {
  std::error_code ignored;
  std::filesystem::create_directory(directory_ / kLocks, directory_, ignored);
  return Descriptor(::open((directory_ / kLocks / run).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0660));
}

void ScratchTables::use(const std::string& run) {
  if (directory_.empty() || used_.contains(run)) return;
  ::flock(used_.emplace(run, openLock(run)).first->second.get(), LOCK_SH | LOCK_NB);
}

// Only what runs put there, as the user may have named a directory that holds other things.
ScratchTables::~ScratchTables() {
  if (directory_.empty()) return;
  used_.clear();
  std::error_code ignored;
  for (const std::string& run : discarded_) {
    const Descriptor lock = openLock(run);
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) continue;
    for (const ObjectKind& kind : stored::kAll) {
      if (!kind.by_run) continue;
      std::filesystem::remove_all(directory_ / kind.prefix / run, ignored);
      std::filesystem::remove(directory_ / kind.prefix, ignored);
    }
    std::filesystem::remove(directory_ / kLocks / run, ignored);
    std::filesystem::remove(directory_ / kLocks, ignored);
  }
}

}  // namespace sheaf
