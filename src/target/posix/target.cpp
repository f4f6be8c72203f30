// A Handle's hint is a path from the root, which is followed without symlinks. Its id then proves that the object is
// still the same, where ids last.

#include <sys/statvfs.h>

#include <atomic>

#include "source/identity/filesystem.h"
#include "target/posix/creation.h"
#include "target/posix/object.h"
#include "target/posix/path.h"
#include "target/posix/posix.h"

namespace sheaf::posix {
namespace {

// Those on the way get the usual mode.
Node makeMissing(FollowedPath way, const TargetOptions& options, const Attributes& root, const Traits* traits) {
  TargetMounts mounts(options, way.reached, traits);
  const TargetMounts::Mounted& mounted = mounts.of(way.reached, way.reached.status());
  for (const Bytes& name : way.missing) {
    const Node& parent = way.reached;
    const bool last = &name == &way.missing.back();
    const int error = last ? makeDirectory(parent, mounted.volume, name, root, options)
                           : (::mkdirat(parent.fd(), name.c_str(), ACCESSPERMS) == 0 ? 0 : errno);
    if (error != 0 && error != EEXIST) failSystem("cannot make the target " + options.location, error);
    if (const Node opened = parent.reopen(O_RDONLY)) ::fsync(opened.fd());
    way.reached = checked(parent.open(name.c_str(), O_PATH | O_DIRECTORY));
    if (last && error == 0) completeDirectory(way.reached, root);
  }
  return std::move(way.reached);
}

// Its owner may not be allowed to enter it, once it has its saved mode.
Node openRoot(const TargetOptions& options, const std::optional<Attributes>& if_missing, const Traits* traits) {
  FollowedPath way = followPath(options.location);
  if (way.missing.empty()) return checked(way.reached.reopen(O_PATH | O_DIRECTORY));
  if (!if_missing) fail(Fault::kNotFound, "the target {} does not exist", options.location);
  return makeMissing(std::move(way), options, *if_missing, traits);
}

// An NFS client trusts the names that it knows of a directory until it has asked for that directory's status.
void refreshWay(const Node& from, ByteView path) {
  for (Node directory = from.openBeneath("", O_PATH); directory && !path.empty();) {
    const size_t end = std::min(path.find('/'), path.size());
    directory.status(AT_STATX_FORCE_SYNC);
    directory = directory.openBeneath(path.substr(0, end), O_PATH);
    path.remove_prefix(std::min(end + 1, path.size()));
  }
}

class PosixTarget final : public Target {
 public:
  PosixTarget(const TargetOptions& options, Node root, const Traits* traits)
      : root_(std::move(root)),
        mounts_(options, root_, traits),
        handle_(makeObject(mounts_, checked(root_.reopen(O_PATH)), "")->handle()) {
    const TargetMounts::Mounted& mounted = mounts_.of(root_, root_.status());
    const Traits& own = mounted.volume.traits();
    veils_ = keepsIds(own);
    // A network filesystem's client may know the old path, or have followed it before it stalled
    // (journal/veil-on-parallel-filesystems.md).
    makes_files_in_veil_ = (own.local || own.type == "zfs") && own.layouts == nullptr;
    is_nfs4_ = mounted.volume.mount().type == "nfs4";
    is_nfs_ = is_nfs4_ || mounted.volume.mount().type == "nfs";
    reads_ahead_ = own.local && !own.in_memory;
    holds_writes_back_ = !is_nfs_ && !own.isCeph() && !mounted.durability->syncsEachFile();
    has_many_clocks_ = own.handles == Traits::kSimfs;
    commits_apart_ = own.handles == Traits::kSimfs || own.handles == Traits::kLustre;
  }

  Habits habits() const override {
    return {.width = mounts_.width(),
            .veils = veils_,
            .makes_files_in_veil = makes_files_in_veil_,
            .listing_saves_lookups = is_nfs4_,
            .reads_ahead = reads_ahead_,
            .holds_writes_back = holds_writes_back_,
            .has_many_clocks = has_many_clocks_,
            .commits_apart = commits_apart_,
            .huge_names = mounts_.isLocal() ? SIZE_MAX : kHugeNames};
  }
  void forward(const Handle& veil) override { veil_ = veil.hint + '/'; }
  Handle root() const override { return handle_; }
  void expectMounts(const std::set<Bytes>& points) override { mounts_.expect(points); }
  Throttle& throttle() override { return mounts_.throttle; }

  Bytes filesystem() override {
    Bytes name;
    mounts_.run(1, [&] {
      const Volume& volume = mounts_.of(root_, root_.status()).volume;
      // It may not be readable.
      std::ignore = Dispatcher::guarded([&] {
        if (volume.traits().local) name = filesystemName(volume, checked(root_.reopen(O_RDONLY)));
        if (volume.traits().handles == Traits::kLustre) name = birthOf(volume, root_);
      });
      if (name == volume.mount().type + ':') name.clear();
    });
    return name;
  }

  std::unique_ptr<TargetObject> open(const Handle& handle, FileType type) override {
    std::unique_ptr<TargetObject> object;
    mounts_.run(1, [&] {
      const auto take = [&](Node node) {
        // Its owner may not be allowed to enter the root, as its "." takes.
        if (!node && errno == EACCES && handle.hint.empty()) node = root_.reopen(O_PATH | O_DIRECTORY);
        if (!node && errno != ENOENT && errno != ENOTDIR && errno != ELOOP) refuseErrno();
        if (node) object = makeObject(mounts_, std::move(node), handle.hint);
        const bool same = object && (object->handle().id == handle.id || !object->hasLastingId());
        if (!same || object->type() != type) object.reset();
      };
      const auto follow = [&](ByteView path) {
        if (path.size() > 2 * kShortcutBytes) take(openByShortcut(path));
        if (!object) take(mounts_.follow(root_, path, type == FileType::kDirectory ? O_PATH | O_DIRECTORY : O_PATH));
      };
      if (veil_.empty() || !handle.hint.starts_with(veil_)) return follow(handle.hint);
      // The way that led to the last one comes first. A client remembers no name that is missing.
      const bool was_moved = was_moved_;
      for (const bool moved : {was_moved, !was_moved}) {
        follow(ByteView(handle.hint).substr(moved ? veil_.size() : 0));
        if (object) return void(was_moved_ = moved);
      }
    });
    return object;
  }

  void requireAtLocation() override {
    const std::string& location = mounts_.options.location;
    bool is_there = false;
    std::ignore = Dispatcher::runOnPool([&] { is_there = isAtLocation(); });
    if (!is_there) failAsAway(location);
  }

  bool leadsTo(const TargetObject& directory) override {
    const Bytes& path = directory.handle().hint;
    bool is_there = false;
    bool leads = false;
    mounts_.run(1, [&] {
      is_there = isAtLocation();
      if (is_nfs_) refreshWay(root_, path);
      const auto is_it = [&](ByteView way) {
        const Node found = mounts_.follow(root_, way, O_PATH);
        return found && isSameObject(found.status(AT_STATX_DONT_SYNC), statusWhenOpened(directory));
      };
      leads = is_it(path) || (!veil_.empty() && path.starts_with(veil_) && is_it(ByteView(path).substr(veil_.size())));
    });
    if (!is_there) failAsAway(mounts_.options.location);
    return leads;
  }

  void sync() override {
    const Outcome outcome = Dispatcher::runOnPool([this] {
      mounts_.syncAll();
      // The errors of a mount that has died are no fault of the names that met them.
      if (struct statvfs about{}; ::fstatvfs(root_.fd(), &about) != 0 && errno != ENOSYS) refuseErrno();
    });
    if (outcome.ok()) return;
    const std::string what = "cannot sync the target " + mounts_.options.location;
    // As when a server has lost power. What it took was not reported yet, and so is done again.
    if (outcome.error == EIO) fail(Fault::kAway, "{}: {}", what, std::generic_category().message(EIO));
    failSystem(what, outcome.error);
  }

 private:
  static constexpr size_t kHugeNames = 16384;
  // Longer than any name.
  static constexpr size_t kShortcutBytes = 256;

  bool isAtLocation() const {
    const Node top = checked(Node(::open("/", O_PATH | O_CLOEXEC), O_PATH));
    const ByteView path = ByteView(mounts_.options.location).substr(1);
    if (is_nfs_) refreshWay(top, path);
    const Node found = top.openBeneath(path, O_PATH | O_DIRECTORY);
    return found && isSameObject(found.status(AT_STATX_DONT_SYNC), root_.status(AT_STATX_DONT_SYNC));
  }

  // From a directory on the way that is kept open. From the root, a deep tree would cost the square of its depth.
  Node openByShortcut(ByteView path) {
    const size_t cut = path.rfind('/', (path.size() - 1) / kShortcutBytes * kShortcutBytes);
    if (cut == ByteView::npos || cut < mounts_.longestPoint()) return mounts_.follow(root_, path, O_PATH);
    std::unique_lock lock(mutex_);
    const auto known = shortcuts_.find(path.substr(0, cut));
    std::shared_ptr<Node> shortcut = known != shortcuts_.end() ? known->second : nullptr;
    lock.unlock();
    if (!shortcut) {
      Node node = mounts_.follow(root_, path.substr(0, cut), O_PATH | O_DIRECTORY);
      if (!node) return node;
      shortcut = std::make_shared<Node>(std::move(node));
      lock.lock();
      if (shortcuts_.size() >= most_shortcuts_) shortcuts_.clear();
      shortcuts_.emplace(path.substr(0, cut), shortcut);
      lock.unlock();
    }
    return shortcut->openBeneath(path.substr(cut + 1), O_PATH);
  }

  Node root_;
  TargetMounts mounts_;
  Handle handle_;
  bool veils_ = false;
  bool makes_files_in_veil_ = false;
  bool is_nfs_ = false;
  bool is_nfs4_ = false;
  bool reads_ahead_ = false;
  bool holds_writes_back_ = false;
  bool has_many_clocks_ = false;
  bool commits_apart_ = false;
  Bytes veil_;  // its path, with a slash
  std::atomic<bool> was_moved_ = false;
  size_t most_shortcuts_ = mostHeldDirectories();
  std::mutex mutex_;
  std::map<Bytes, std::shared_ptr<Node>, std::less<>> shortcuts_;
};

}  // namespace
}  // namespace sheaf::posix

namespace sheaf {

std::unique_ptr<Target> openPosixTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing,
                                        const posix::Traits* traits) {
  try {
    return std::make_unique<posix::PosixTarget>(options, posix::openRoot(options, if_missing, traits), traits);
  } catch (const posix::Refusal& refusal) {
    failSystem("cannot open the target " + options.location, refusal.outcome.error);
  }
}

}  // namespace sheaf
