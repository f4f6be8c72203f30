#include "source/posix/beneath.h"

#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <deque>

#include "base/codec.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "posix/mount_identity.h"

namespace sheaf::posix {
namespace {

// Every night pays for them. A mount may cover a whole old filesystem.
constexpr size_t kMostEntries = 20'000;
// Most have fewer strays, and so are seen whole in any hurry.
constexpr size_t kLeastEntries = 64;

uint64_t hashOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

uint64_t mountingOf(const Node& node) {
  static const std::string boot = firstLine("/proc/sys/kernel/random/boot_id");
  const std::optional<uint64_t> id = uniqueMountId(node);
  return id ? hashOf(boot + encode(*id)) : 0;
}

Found holderOf(const Tree& tree, const Bytes& directory) {
  Found found = tree.find(tree.root().handle, FileType::kUnknown);
  const std::vector<Bytes> names = absl::StrSplit(directory, '/', absl::SkipEmpty());
  for (const Bytes& name : names) {
    found = tree.find(found, name, FileType::kUnknown);
    if (found.parts == nullptr || !S_ISDIR(found.status.stx_mode)) refuse(Outcome::kAbsent);
  }
  return found;
}

// Goes through a covered tree, the upper directories first.
class Survey {
 public:
  Survey(const Parts& parts, const Node& top, Duration patience, Beneath& beneath)
      : parts_(parts), top_(top), beneath_(beneath), end_(std::chrono::steady_clock::now() + patience) {}

  void run() {
    beneath_.by_path = parts_.identity->trust() == Trust::Ids::kByPath;
    const Status status = top_.status(AT_STATX_FORCE_SYNC);
    if (!S_ISDIR(status.stx_mode)) note("", timeOf(status.stx_ctime), beneath_.met);
    if (S_ISDIR(status.stx_mode) || status.stx_size > 0) add("", top_, status);
    beneath_.seen = Beneath::kAll;
    beneath_.contents_tell_all = true;
    for (; !unlisted_.empty(); unlisted_.pop_front()) {
      const Unlisted& next = unlisted_.front();
      if (left_ > 0 && Dispatcher::guarded([&] { list(next.path); }).ok() && left_ > 0) continue;
      beneath_.seen = Beneath::kPart;
      note(next.path, next.ctime, beneath_.unlisted);
      beneath_.contents_tell_all &= next.is_leaf;
      if (next.id) beneath_.ids.push_back(next.id);
    }
  }

 private:
  struct Unlisted {
    Bytes path;
    ObjectId id;
    bool is_leaf = false;
    Time ctime;
  };

  void list(const Bytes& path) {
    const Node directory = checked(top_.openBeneath(path, O_PATH | O_DIRECTORY));
    listAll(directory, [&](const DirectoryEntry& entry) {
      const Node node = checked(directory.open(entry.name.c_str(), O_PATH));
      add(joinPath(path, entry.name), node, node.status());
      spend();
      return left_ > 0;
    });
  }

  void add(const Bytes& path, const Node& node, const Status& status) {
    // It stands for another filesystem of its server.
    if ((status.stx_attributes & STATX_ATTR_AUTOMOUNT) != 0) return;
    FileHandle unused;
    const ObjectId id = beneath_.by_path ? ObjectId{} : parts_.identity->idOf(node, status, "", unused);
    if (S_ISDIR(status.stx_mode)) {
      note(path, timeOf(status.stx_ctime), beneath_.met);
      unlisted_.push_back({path, id, parts_.traits().known && status.stx_nlink == 2, timeOf(status.stx_ctime)});
      return;
    }
    beneath_.has_files = true;
    beneath_.met.hash += hashOf(path);
    if (id) beneath_.ids.push_back(id);
  }

  static void note(const Bytes& path, Time ctime, Beneath::Trace& trace) {
    trace.hash += hashOf(path + encode(ctime));
    trace.changed = std::max(trace.changed, ctime);
  }

  void spend() {
    if (--left_ <= kMostEntries - kLeastEntries && std::chrono::steady_clock::now() > end_) left_ = 0;
  }

  const Parts& parts_;
  const Node& top_;
  Beneath& beneath_;
  std::chrono::steady_clock::time_point end_;
  std::deque<Unlisted> unlisted_;
  size_t left_ = kMostEntries;
};

}  // namespace

Beneath lookBeneath(const Tree& tree, const Bytes& path, Duration patience) {
  const auto [above, last] = splitPath(path);
  const Bytes name(last);
  const Found holder = holderOf(tree, Bytes(above));
  const Node top = holder.node.open(name.c_str(), O_PATH);
  if ((!top && errno == ENOENT) || holder.parts->traits().mounts_on_demand) refuse(Outcome::kAbsent);
  if (!top) refuseErrno();
  const bool is_in_view = tree.leftOut().has(path) && holder.parts == &tree.parts();
  const uint64_t mount = top.mountId();
  if (!is_in_view && (mount == holder.node.mountId() || tree.crossings().isSelfBound(mount))) refuse(Outcome::kAbsent);

  Beneath beneath{.came_by_itself = !is_in_view && tree.crossings().cameByItself(mount)};
  if (!is_in_view && !beneath.came_by_itself) {
    beneath.mounting = mountingOf(top);
    beneath.root_mounting = mountingOf(tree.root().node);
  }
  std::ignore = Dispatcher::guarded([&] {
    const Node copy = is_in_view ? Node() : withoutMountsBelow(holder.node);
    const Node covered = is_in_view ? Node() : checked(copy.open(name.c_str(), O_PATH));
    Survey(*holder.parts, is_in_view ? top : covered, patience, beneath).run();
  });
  return beneath;
}

}  // namespace sheaf::posix
