#include "target/posix/workshops.h"

#include "base/fiber.h"
#include "posix/listing.h"
#include "target/posix/restoring.h"

namespace sheaf::posix {
namespace {

constexpr uint32_t kSquashedRoot = 65534;
constexpr size_t kRemovedAtOnce = 1024;
// The yard, a workshop, a bench, a nursery, and the directory in that.
constexpr int kMaxDepth = 5;
// A late process can only put things in as fast as they are taken out.
constexpr int kMaxSweeps = 10'000;

bool isGone(int error) { return error == ENOENT || error == ESTALE; }

// False if it was there already.
bool makePrivate(const Node& parent, const Bytes& name) {
  if (::mkdirat(parent.fd(), name.c_str(), S_IRWXU) == 0) return true;
  if (errno != EEXIST) refuseErrno();
  return false;
}

std::vector<DirectoryEntry> someEntries(const Node& directory) {
  DirectoryPage page;
  Listing(directory, directory.status(), traitsOf("")).list(0, kRemovedAtOnce, page);
  return std::move(page.entries);
}

// NOLINTNEXTLINE(misc-no-recursion): at most kMaxDepth deep
void removeTree(const Node& parent, const Bytes& name, int depth) {
  for (int sweep = 0; sweep < kMaxSweeps; ++sweep) {
    if (::unlinkat(parent.fd(), name.c_str(), AT_REMOVEDIR) == 0 || isGone(errno)) return;
    if (errno == ENOTDIR && (::unlinkat(parent.fd(), name.c_str(), 0) == 0 || isGone(errno))) return;
    if ((errno != ENOTEMPTY && errno != EEXIST) || depth >= kMaxDepth) refuseErrno();
    try {
      const Node directory = checked(parent.open(name.c_str(), O_RDONLY | O_DIRECTORY));
      for (const DirectoryEntry& entry : someEntries(directory)) removeTree(directory, entry.name, depth + 1);
    } catch (const Refusal& refusal) {
      // Another process may be at it too.
      if (!refusal.outcome.gone() && !isGone(refusal.outcome.error)) throw;
    }
  }
  refuseErrno(ENOTEMPTY);
}

}  // namespace

Workshops::Workshops(const TargetOptions& options, const Node& root, const Traits& traits, size_t width)
    : options_(options),
      root_(root),
      traits_(traits),
      width_(width),
      yard_(yardName(options)),
      process_(randomName()) {}

// Whoever can write to the parent could have put a directory of their own there, to swap files in it.
Node Workshops::openOwn(const Node& parent, ByteView path) const {
  Node node = checked(parent.openBeneath(path, O_PATH | O_DIRECTORY));
  const uint32_t owner = node.status(AT_STATX_DONT_SYNC).stx_uid;
  // Some mounts show new files as another user's. Only root can give a file away, and so be misled.
  if (::geteuid() == 0 && owner != 0 && owner != kSquashedRoot && traits_.type != "fuse") refuseErrno(EPERM);
  return node;
}

template <typename Change>
void Workshops::changeRoot(const Change& change) const {
  const Status before = root_.status();
  if (change() && keepsOwnTime(options_, before.stx_mode)) setTime(root_, timeOf(before.stx_mtime));
}

void Workshops::make() const {
  changeRoot([this] { return makePrivate(root_, yard_); });
  const Node yard = openOwn(root_, yard_);
  for (const Workshop each : {Workshop::kFiles, Workshop::kLinks}) makePrivate(yard, workshopName(options_, each));
}

void Workshops::keepOnly(const std::string& attempt) const {
  const Node yard = root_.open(yard_.c_str(), O_RDONLY | O_DIRECTORY);
  if (!yard) return;
  for (const DirectoryEntry& entry : someEntries(yard)) {
    if (!isWorkshopOf(attempt, entry.name)) removeTree(yard, entry.name, 2);
  }
  removeEmptyYard();
}

void Workshops::clear(Workshop workshop) const {
  const Node yard = root_.open(yard_.c_str(), O_PATH | O_DIRECTORY);
  if (!yard && !isGone(errno)) refuseErrno();
  if (!yard || options_.attempt.empty()) return;
  removeTree(yard, workshopName(options_, workshop), 2);
  if (workshop == Workshop::kLinks) removeEmptyYard();
}

void Workshops::removeEmptyYard() const {
  changeRoot([this] {
    if (::unlinkat(root_.fd(), yard_.c_str(), AT_REMOVEDIR) == 0) return true;
    if (!isGone(errno) && errno != ENOTEMPTY && errno != EEXIST) refuseErrno();
    return false;
  });
}

bool Workshops::cleared(Workshop workshop) const {
  // Opening it for reading asks a network filesystem's server.
  if (options_.attempt.empty() || root_.openBeneath(pathOf(workshop), O_RDONLY | O_DIRECTORY)) return false;
  if (!isGone(errno)) refuseErrno();
  return true;
}

void Workshops::refuseIfCleared(Workshop workshop) const {
  if (cleared(workshop)) refuseErrno(ENOENT);
}

std::shared_ptr<const Workshops::Bench> Workshops::bench(Workshop workshop) {
  std::unique_lock lock(mutex_);
  // Local calls mostly run on one thread. Files from one bench lie together, and so take fewer writes.
  const uint64_t user = traits_.local ? static_cast<uint64_t>(::gettid()) : turn_++;
  const Bytes name = fmt::format("{}-{}", process_, user % width_);
  const Bytes path = joinPath(pathOf(workshop), name);
  if (const auto known = benches_.find(path); known != benches_.end()) return known->second;
  lock.unlock();
  const Node parent = openOwn(root_, pathOf(workshop));
  makePrivate(parent, name);
  auto bench = std::make_shared<const Bench>(Bench{openOwn(parent, name), path});
  lock.lock();
  return benches_[path] = std::move(bench);
}

// An annex that was open while the workshop still stood is one that finish() will remove.
std::shared_ptr<const Workshops::Bench> Workshops::annex(Workshop workshop, const Node& directory,
                                                         ByteView path) const {
  refuseIfCleared(workshop);
  const Bytes name = annexName(workshop);
  const Time mtime = timeOf(directory.status().stx_mtime);
  const bool made = makePrivate(directory, name);
  auto bench = std::make_shared<const Bench>(Bench{openOwn(directory, name), joinPath(path, name)});
  if (made && cleared(Workshop::kLinks) && ::unlinkat(directory.fd(), name.c_str(), AT_REMOVEDIR) == 0) {
    setTime(directory, mtime);
  }
  refuseIfCleared(workshop);
  return bench;
}

void Workshops::removeAnnex(Workshop workshop, const Node& directory) const {
  const Bytes name = annexName(workshop);
  if (directory.open(name.c_str(), O_PATH)) removeTree(directory, name, 3);
}

void Workshops::removeAnnexes(const Node& directory) const {
  for (const Workshop each : {Workshop::kFiles, Workshop::kLinks}) removeAnnex(each, directory);
}

void Workshops::removeAnnexBeside(Workshop workshop, ByteView path) const {
  const size_t slash = path.rfind('/');
  const ByteView parent = path.substr(0, slash == ByteView::npos ? 0 : slash);
  if (!root_.openBeneath(joinPath(parent, annexName(workshop)), O_PATH)) return;
  removeAnnex(workshop, checked(root_.openBeneath(parent, O_PATH | O_DIRECTORY)));
}

}  // namespace sheaf::posix
