#include "source/posix/ceph_snapshot.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/openat2.h>

#include <algorithm>

#include "base/fiber.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "source/versions/versions.h"

namespace sheaf::posix {
namespace {

constexpr Duration kSlowLookUp = 500ms;
// No mount is entered, since that may hang.
constexpr uint64_t kWithinMount = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV;

}  // namespace

std::optional<Time> timeOfCephSnapshot(const Node& node, const Traits& traits) {
  const Bytes text = traits.isCeph() ? node.xattr("ceph.snap.btime").value_or("") : "";
  const std::pair<Bytes, Bytes> parts = absl::StrSplit(text, '.');
  Time made;
  const bool told = absl::SimpleAtoi(parts.first, &made.seconds) && absl::SimpleAtoi(parts.second, &made.nanoseconds);
  return told && made.seconds > 0 ? std::optional(made) : std::nullopt;
}

CephSnapshot::CephSnapshot(const Node& root, const Traits& traits, Time made)
    : traits_(traits), made_(made), root_(checked(root.open(".", O_PATH))) {
  const Bytes path = root.realPath();
  Node above = root.open("..", O_PATH);
  for (size_t top_ends = path.size(); top_ends > 0; top_ends = path.rfind('/', top_ends - 1)) {
    if (!above || above.mountId() != root.mountId() || ::faccessat(above.fd(), ".", R_OK, AT_EACCESS) != 0) return;
    const bool is_inside = timeOfCephSnapshot(above, traits).has_value();
    Node last = std::exchange(above, above.open("..", O_PATH));
    if (is_inside) continue;
    siblings_ = std::move(last);
    if (above) live_ = above.open(("." + path.substr(top_ends)).c_str(), O_PATH, 0, kWithinMount);
    return;
  }
}

// A client answers a lookup or a status from its cache. It asks the server for a listing, and for recursive statistics.
bool CephSnapshot::isRemoved() const {
  if (!siblings_) {
    const int error = Dispatcher::guarded([&] { root_.xattr("ceph.dir.rctime"); }).error;
    return error == ENOENT || error == ESTALE;
  }
  bool found = false;
  listAll(siblings_, [&](const DirectoryEntry& entry) {
    const Node each = siblings_.open(entry.name.c_str(), O_PATH);
    std::ignore = Dispatcher::guarded([&] { found = each && timeOfCephSnapshot(each, traits_) == made_; });
    return !found;
  });
  return !found;
}

bool CephSnapshot::isAsLive(const Bytes& path, ByteView bytes) const {
  bool same = false;
  std::ignore = Dispatcher::guarded([&] {
    const Node located = checked(live_.open(path.c_str(), O_PATH, 0, kWithinMount));
    const Status before = located.status(AT_STATX_FORCE_SYNC);
    if (!S_ISREG(before.stx_mode) || before.stx_size != bytes.size()) return;
    const Node file = checked(openQuietly(O_RDONLY, [&](int flags) { return located.reopen(flags); }));
    Bytes live(bytes.size(), '\0');
    bytesOfProofs() += live.size();
    same = file.readAt(0, live.data(), live.size()) && live == bytes &&
           versionOf(file.status(AT_STATX_FORCE_SYNC)) == versionOf(before);
  });
  return same;
}

bool CephSnapshot::addLiveQuota(const Bytes& path, const Status& status, std::vector<Xattr>& xattrs) const {
  const char* name = kCephXattrs.front().name;
  if (!hidesQuotas() || !live_ || std::ranges::count(xattrs, name, &Xattr::name) > 0) return true;
  const auto ask = [&] {
    const Node live = checked(live_.open(path.empty() ? "." : path.c_str(), O_PATH, 0, kWithinMount));
    if (live.status(AT_STATX_DONT_SYNC).stx_ino != status.stx_ino) refuse(Outcome::kAbsent);
    if (Bytes quota = live.xattr(name).value_or(""); !quota.empty()) xattrs.push_back({name, std::move(quota)});
    std::ranges::sort(xattrs);
  };
  return Dispatcher::guarded(ask).ok();
}

CephSnapshot::LookUp::LookUp(const CephSnapshot* snapshot, ByteView directory, ByteView name) : snapshot_(snapshot) {
  if (snapshot == nullptr) return;
  began_ = now();
  if (!snapshot->asks_live_first_ || !snapshot->live_) return;
  if (const Node live = snapshot->live_.open(joinPath(directory, name).c_str(), O_PATH, 0, kWithinMount))
    std::ignore = Dispatcher::guarded([&] { live.status(); });
}

CephSnapshot::LookUp::~LookUp() {
  if (snapshot_ != nullptr && now() - began_ > kSlowLookUp) snapshot_->asks_live_first_ = true;
}

}  // namespace sheaf::posix
