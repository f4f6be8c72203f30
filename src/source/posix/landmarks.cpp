#include "source/posix/landmarks.h"

#include <sys/statfs.h>

#include "base/fiber.h"
#include "posix/listing.h"

namespace sheaf::posix {
namespace {

constexpr size_t kMostNames = 100;
// FAT's times are that coarse.
constexpr int64_t kCoarsestTickSeconds = 2;

uint64_t blocksOf(const Node& root) {
  struct statfs about;
  checked(::fstatfs(root.fd(), &about));
  return about.f_blocks;
}

}  // namespace

Landmarks Landmarks::sizeOf(const Node& root) { return {.blocks = blocksOf(root)}; }

Landmarks Landmarks::of(const Node& root, const Traits& traits) {
  Landmarks landmarks{.blocks = blocksOf(root), .taken = wallClock()};
  landmarks.taken.seconds -= kCoarsestTickSeconds + std::chrono::ceil<std::chrono::seconds>(traits.stale_for).count();
  listAll(root, [&](DirectoryEntry& entry) {
    landmarks.names.push_back(std::move(entry.name));
    return landmarks.names.size() < kMostNames;
  });
  return landmarks;
}

std::optional<size_t> Landmarks::findIn(const Node& root, size_t first) const {
  for (size_t tried = 0; tried < names.size(); ++tried) {
    const size_t index = (first + tried) % names.size();
    if (root.open(names[index].c_str(), O_PATH) || errno != ENOENT) return index;
  }
  return std::nullopt;
}

bool Landmarks::fitsSizeOf(const Node& root) const {
  const uint64_t now = blocksOf(root);
  return std::max(now, blocks) - std::min(now, blocks) <= blocks / 10;
}

// A mount point cannot change while it is covered, so its time is from before the run.
bool Landmarks::wereRemovedFrom(const Node& root) const {
  return timeOf(root.status(AT_STATX_FORCE_SYNC).stx_mtime) >= taken && fitsSizeOf(root);
}

}  // namespace sheaf::posix
