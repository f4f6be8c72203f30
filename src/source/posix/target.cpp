#include <filesystem>

#include "base/error.h"
#include "source/posix/listing.h"
#include "source/posix/posix.h"
#include "source/posix/target_directory.h"

namespace sheaf::posix {
namespace {

// Its striping is fixed when it is made, which takes a directory of the target above it.
void makeStriped(const std::filesystem::path& path, const TargetOptions& options, const Traits* traits) {
  Node parent(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  if (!parent) return;
  TargetRoot above(options, std::move(parent), traits);
  Handle made;
  // If this fails it is made plainly, and finishing it reports what it lacks.
  std::ignore =
      PosixTargetDirectory(above, {above.identify(above.node, above.node.status())})
          .makeDirectory(path.filename().native(), {.type = FileType::kDirectory, .layout = options.root_layout}, made);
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

// A new filesystem counts as empty.
bool isEmpty(const Node& directory) {
  const Node own = checked(directory.open(".", O_RDONLY | O_DIRECTORY));
  DirectoryPage page;
  Listing(own, own.status(), traitsOf("")).list(0, 2, page);
  return page.entries.empty() || (page.entries.size() == 1 && page.entries[0].name == "lost+found");
}

class PosixTarget : public Target {
 public:
  PosixTarget(const TargetOptions& options, const Traits* traits)
      : root_(options, openRoot(options, traits), traits), handle_{root_.identify(root_.node, root_.node.status())} {}

  Handle root() const override { return handle_; }
  size_t width() const override { return root_.dispatcher.width(); }
  uint64_t filesPlacedAnew() const override { return root_.placed_anew; }

  Outcome openDirectory(const Handle& handle, std::unique_ptr<TargetDirectory>& directory) override {
    return root_.dispatcher.run([&] {
      // An empty root is as good as one that we made. Marking it any sooner could undo its finish().
      if (handle.hint.empty() && isEmpty(root_.node)) root_.node.setMode(kUnfinishedMode);
      auto opened = std::make_unique<PosixTargetDirectory>(root_, handle);
      const std::lock_guard lock(mutex_);
      Node& touched = touched_[opened->status().stx_mnt_id];
      if (!touched) touched = Node(checked(::fcntl(opened->node().fd(), F_DUPFD_CLOEXEC, 0)), O_RDONLY);
      directory = std::move(opened);
    });
  }

  Outcome write(const Handle& staged, const Contents& contents) override {
    return root_.dispatcher.run([&] {
      // Opening whatever has the name could set off a device.
      Status status;
      Node file = checked(root_.open(staged, O_PATH, status).reopen(O_WRONLY));
      file.write(contents);
      if (!root_.volume.traits().syncs_as_whole) checked(::fsync(file.fd()));
      file.close();
    });
  }

  void sync() override {
    const Outcome outcome = Dispatcher::runOnPool([&] {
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
    if (!outcome.ok()) failSystem("cannot sync the target " + root_.options.location, outcome.error);
  }

 private:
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
      dispatcher(volume.traits().local) {}

ObjectId TargetRoot::identify(const Node& object, const Status& status) const {
  FileHandle unused;
  return volume.identify(object, status, unused);
}

Node TargetRoot::open(const Handle& handle, int flags, Status& status) const {
  Node object = node.openBeneath(handle.hint, flags);
  if (!object && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) refuse(Outcome::kGone);
  if (!object) refuseErrno();
  status = object.status(AT_STATX_DONT_SYNC);
  if (identify(object, status) != handle.id) refuse(Outcome::kGone);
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
