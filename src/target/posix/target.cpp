#include <filesystem>

#include "base/error.h"
#include "posix/listing.h"
#include "target/posix/posix.h"
#include "target/posix/target_directory.h"

namespace sheaf::posix {
namespace {

// Its striping is fixed when it is made, which takes a directory of the target above it.
void makeStriped(const std::filesystem::path& path, const TargetOptions& options, const Traits* traits) {
  Node parent(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  if (!parent) return;
  TargetOptions plain = options;
  plain.attempt.clear();
  TargetRoot above(plain, std::move(parent), traits);
  Handle made;
  // If this fails it is made plainly, and finishing it reports what it lacks.
  std::ignore =
      PosixTargetDirectory(above, {above.identify(above.node, above.node.status())}, Workshop::kFiles)
          .makeDirectory(path.filename().native(), {.type = FileType::kDirectory, .layout = options.root_layout}, made);
  above.workshops.removeAnnexes(above.node);
}

Node openRoot(const TargetOptions& options, const Traits* traits) {
  const std::string& location = options.location;
  std::filesystem::path path = std::filesystem::path(location).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  std::error_code ignored;  // mkdir tells
  std::filesystem::create_directories(path.parent_path(), ignored);
  if (options.root_layout.directory_stripes > 0 && !exists(symlink_status(path, ignored)))
    makeStriped(path, options, traits);
  if (::mkdir(path.c_str(), kUnfinishedMode) != 0 && errno != EEXIST) failSystem("cannot make the target " + location);
  Node node(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  if (!node) failSystem("cannot open the target " + location);
  return node;
}

bool isEmpty(const Node& directory) {
  const Node own = checked(directory.open(".", O_RDONLY | O_DIRECTORY));
  DirectoryPage page;
  Listing(own, own.status(), traitsOf("")).list(0, kEntriesToTellEmpty, page);
  return countsAsEmpty(page.entries);
}

class PosixTarget : public Target {
 public:
  PosixTarget(const TargetOptions& options, const Traits* traits)
      : root_(options, openRoot(options, traits), traits), handle_{root_.identify(root_.node, root_.node.status())} {}

  Handle root() const override { return handle_; }
  size_t width() const override { return root_.dispatcher.width(); }
  uint64_t filesPlacedAnew() const override { return root_.placed_anew; }

  std::string begin() override {
    const std::string attempt = randomName();
    insist("prepare", [&] {
      // An empty root is as good as one that we made.
      if (isEmpty(root_.node)) root_.node.setMode(kUnfinishedMode);
      // Chosen paths may go below a root that this user cannot write to.
      const bool writable = ::faccessat(root_.node.fd(), ".", W_OK, AT_EACCESS) == 0;
      root_.options.attempt = writable ? attempt : "";
      if (writable) root_.workshops.make();
    });
    sync();
    return root_.options.attempt;
  }

  void keepOnly(const std::string& attempt) override {
    insist("remove old temporary files from", [&] { root_.workshops.keepOnly(attempt); });
  }

  bool cleared(Workshop workshop) override {
    bool gone = false;
    insist("examine", [&] { gone = root_.workshops.cleared(workshop); });
    return gone;
  }

  void clear(Workshop workshop) override {
    insist("remove the temporary files from", [&] { root_.workshops.clear(workshop); });
  }

  Outcome openDirectory(const Handle& handle, Workshop workshop, std::unique_ptr<TargetDirectory>& directory) override {
    return root_.dispatcher.run([&] {
      auto opened = std::make_unique<PosixTargetDirectory>(root_, handle, workshop);
      const std::lock_guard lock(mutex_);
      Node& touched = touched_[opened->status().stx_mnt_id];
      if (!touched) touched = Node(checked(::fcntl(opened->node().fd(), F_DUPFD_CLOEXEC, 0)), O_RDONLY);
      directory = std::move(opened);
    });
  }

  Outcome write(const Handle& staged, const Contents& contents, Time mtime) override {
    return root_.dispatcher.run([&] {
      // Opening whatever has the name could set off a device.
      Status status;
      Node file = checked(root_.open(staged, O_PATH, status).reopen(O_WRONLY));
      file.write(contents);
      if (!root_.volume.traits().syncs_as_whole) checked(::fsync(file.fd()));
      if (!root_.node.openBeneath(staged.hint, O_PATH)) setTime(file, mtime);
      file.close();
    });
  }

  void sync() override {
    insist("sync", [&] {
      std::vector<int> mounts = {root_.node.fd()};
      const uint64_t own = root_.node.status(AT_STATX_DONT_SYNC).stx_mnt_id;
      {
        const std::lock_guard lock(mutex_);
        for (const auto& [mount, node] : touched_) {
          if (node && mount != own) mounts.push_back(node.fd());
        }
      }
      for (const int mount : mounts) checked(::syncfs(mount));
    });
  }

 private:
  void insist(const char* verb, const std::function<void()>& call) const {
    const Outcome outcome = Dispatcher::runOnPool(call);
    if (!outcome.ok()) failSystem(fmt::format("cannot {} the target {}", verb, root_.options.location), outcome.error);
  }

  TargetRoot root_;
  Handle handle_;
  std::mutex mutex_;
  std::map<uint64_t, Node> touched_;  // a directory on each mount
};

}  // namespace

TargetRoot::TargetRoot(TargetOptions target, Node directory, const Traits* traits)
    : options(std::move(target)),
      node(std::move(directory)),
      mount(mountOf(node.status())),
      volume(node, mount, traits != nullptr ? *traits : traitsOf(mount.type)),
      dispatcher(volume.traits().local),
      workshops(options, node, volume.traits(), dispatcher.width()),
      start(startIn(node)) {}

Start TargetRoot::startIn(const Node& directory) const {
  Start made{.may_have_acl = directory.xattr(kDefaultAcl).has_value()};
  // Depending on the mount, a new file gets our group or the directory's.
  if (volume.traits().local && directory.status().stx_gid == ::getegid()) made.owner = {uid, ::getegid()};
  return made;
}

ObjectId TargetRoot::identify(const Node& object, const Status& status) const {
  FileHandle unused;
  return volume.identify(object, status, unused);
}

Node TargetRoot::open(const Handle& handle, int flags, Status& status) const {
  Node object = node.openBeneath(pathOf(handle), flags);
  if (!object && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) refuse(Outcome::kAbsent);
  if (!object) refuseErrno();
  status = object.status(AT_STATX_DONT_SYNC);
  if (identify(object, status) != handle.id) refuse(Outcome::kAbsent);
  return object;
}

}  // namespace sheaf::posix

namespace sheaf {

std::unique_ptr<Target> openPosixTarget(const TargetOptions& options, const posix::Traits* traits) {
  try {
    return std::make_unique<posix::PosixTarget>(options, traits);
  } catch (const posix::Refusal& refusal) {
    failSystem("cannot examine the target " + options.location, refusal.outcome.error);
  }
}

}  // namespace sheaf
