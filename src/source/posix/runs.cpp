#include "source/posix/runs.h"

#include <sys/resource.h>

#include <algorithm>

#include "posix/dispatcher.h"
#include "source/posix/capture.h"

namespace sheaf::posix {
namespace {

constexpr size_t kLongestRun = 32;
// A walker has up to 16 runs under way, and they may take a quarter of its descriptors.
constexpr size_t kDescriptorsPerEntry = 64;
// No server answers as fast as this, and a cache always does, unless the thread has had to wait for a core.
constexpr Duration kLongestCachedAnswer = 40us;
constexpr int kMostSlowAnswers = 2;

// An old kernel does not tell the mount. But a file of the same device that is bound over the name has its own version.
bool isOnMountOf(const Status& status, const Status& directory) {
  if ((status.stx_mask & STATX_MNT_ID) != 0) return status.stx_mnt_id == directory.stx_mnt_id;
  return status.stx_dev_major == directory.stx_dev_major && status.stx_dev_minor == directory.stx_dev_minor;
}

// A new file with the old one's inode number would have a later ctime.
bool hasVersion(const Tree& tree, const Found& directory, std::optional<int> sync, const KnownFile& file) {
  Status status;
  const auto ask = [&](int how) {
    return ::statx(directory.node.fd(), file.name, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | how,
                   kStatusButAtime | STATX_MNT_ID, &status) == 0;
  };
  const CephSnapshot::LookUp lookup(directory.parts->cephSnapshot(), directory.trail.path, file.name);
  // The server of something that is mounted there may not answer.
  if (!ask(AT_STATX_DONT_SYNC) || !isOnMountOf(status, directory.status)) return false;
  if (tree.leftOut().isPlaceholder(status) || (sync && !ask(*sync))) return false;
  return !hasUnsavedFlags(status, directory.parts->traits()) &&
         directory.parts->versions->compare(status, file.version) == Versions::kSame;
}

// Not those of a file with fewer blocks than bytes, which may be on tape.
void askForPages(const Found& file, const CaptureRequest& request) {
  const Status& status = file.status;
  if (status.stx_size == 0 || (request.skip_linked && status.stx_nlink > 1)) return;
  if (status.stx_size > std::min<uint64_t>(request.read_limit, status.stx_blocks * 512)) return;
  ::posix_fadvise(file.node.fd(), 0, static_cast<off_t>(status.stx_size), POSIX_FADV_WILLNEED);
}

// Empty unless it is a regular file on the directory's own mount that opens for reading.
Found openPlain(const Tree& tree, const Found& directory, const DirectoryEntry& entry) {
  Found file;
  if (entry.type != FileType::kRegular || entry.id) return file;
  Opening opening = FileType::kRegular;
  opening.or_nothing = true;
  std::ignore = Dispatcher::guarded([&] { file = tree.find(directory, entry.name, opening); });
  if (file.parts != directory.parts || !S_ISREG(file.status.stx_mode)) file.node = {};
  return file;
}

}  // namespace

size_t longestRun() {
  static const size_t longest = [] {
    rlimit descriptors{};
    ::getrlimit(RLIMIT_NOFILE, &descriptors);
    return std::clamp<size_t>(descriptors.rlim_cur / kDescriptorsPerEntry, 1, kLongestRun);
  }();
  return longest;
}

size_t confirmRun(const Tree& tree, const Found& directory, std::optional<int> sync, std::span<KnownFile> files) {
  const bool local = directory.parts->traits().local;
  size_t asked = 0;
  for (int slow = 0; asked < files.size() && slow < kMostSlowAnswers; ++asked) {
    const Instant began = local ? Instant() : now();
    files[asked].unchanged = hasVersion(tree, directory, sync, files[asked]);
    noteAnswer();
    if (!local && now() - began > kLongestCachedAnswer) ++slow;
  }
  return asked;
}

std::vector<EntryCapture*> captureRun(const Tree& tree, const Found& directory, const CaptureRequest& request,
                                      bool cold, std::span<EntryCapture> entries) {
  const Moment moment;
  std::vector<Found> opened;
  opened.reserve(cold ? entries.size() : 0);
  for (const EntryCapture& each : entries.first(cold ? entries.size() : 0)) {
    if (const Found& file = opened.emplace_back(openPlain(tree, directory, *each.entry)); file.node)
      askForPages(file, request);
  }
  std::vector<EntryCapture*> left;
  for (size_t i = 0; i < entries.size(); ++i) {
    Found file = cold ? std::move(opened[i]) : openPlain(tree, directory, *entries[i].entry);
    Version version;
    const auto capture = [&] { version = beginCapture(tree, file, moment, request, true, entries[i].capture); };
    const bool done = file.node && Dispatcher::guarded(capture).ok() && version.wait == 0s && version.pause == 0s;
    if (!done) left.push_back(&entries[i]);
  }
  return left;
}

}  // namespace sheaf::posix
