#include "target/posix/durability.h"

#include <absl/cleanup/cleanup.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

namespace sheaf::posix {
namespace {

// syncfs(2) succeeds everywhere, but does nothing for FUSE, and commits nothing on Lustre's servers.
constexpr std::string_view kHonourSyncfs[] = {"btrfs", "ceph", "ext2",    "ext3",  "ext4", "f2fs",
                                              "nfs",   "nfs4", "overlay", "tmpfs", "xfs",  "zfs"};

Node openForSync(const Node& directory) {
  return directory.pathOnly() ? checked(directory.reopen(O_RDONLY))
                              : Node(checked(::fcntl(directory.fd(), F_DUPFD_CLOEXEC, 0)), O_RDONLY);
}

class WholeFilesystem final : public Durability {
 public:
  void file(const Node& node) override { remember(node); }
  void directory(const Node& node, ObjectId /*id*/) override { remember(node); }

  bool syncsEachFile() const override { return false; }

  void all() override {
    std::unique_lock lock(mutex_);
    if (!any_) return;
    lock.unlock();
    // One that begins after this call serves all who wait.
    const uint64_t before = begun_;
    const std::lock_guard turn(syncing_);
    if (begun_ == before) {
      ++begun_;
      if (::syncfs(any_.fd()) != 0) error_ = errno;
    }
    // The kernel reports a failed write once, and what it lost may be any task's.
    if (error_ != 0) refuseErrno(error_);
  }

 private:
  void remember(const Node& node) {
    const std::lock_guard lock(mutex_);
    if (!any_) any_ = openForSync(node);
  }

  std::mutex mutex_;
  Node any_;  // set once
  std::mutex syncing_;
  std::atomic<uint64_t> begun_ = 0;
  int error_ = 0;
};

class EachObject final : public Durability {
 public:
  void file(const Node& node) override { sync(node); }

  void directory(const Node& node, ObjectId id) override {
    std::unique_lock lock(mutex_);
    if (changed_.contains(id)) return;
    lock.unlock();
    Node opened = openForSync(node);
    lock.lock();
    if (changed_.size() < most_held_) {
      changed_.emplace(id, std::move(opened));
      return;
    }
    lock.unlock();
    all();
    sync(opened);
  }

  void all() override {
    // A caller must also wait for the directories that another has taken out.
    const std::lock_guard turn(syncing_);
    std::unique_lock lock(mutex_);
    const std::map<ObjectId, Node> changed = std::exchange(changed_, {});
    lock.unlock();
    for (const auto& [id, node] : changed) {
      try {
        sync(node);
      } catch (const Refusal& refusal) {
        // A staging directory may have been removed since.
        if (refusal.outcome.error != ENOENT && refusal.outcome.error != ESTALE) error_ = refusal.outcome.error;
      }
    }
    // The kernel reports a failed write once, and what it lost may be any task's.
    if (error_ != 0) refuseErrno(error_);
  }

 private:
  // EINVAL: the filesystem has no such call for this kind of object.
  static void sync(const Node& node) {
    if (::fsync(node.fd()) != 0 && errno != EINVAL) refuseErrno();
  }

  std::mutex syncing_;
  int error_ = 0;
  std::mutex mutex_;
  std::map<ObjectId, Node> changed_;
  size_t most_held_ = mostHeldDirectories();
};

// On Lustre, fsync(2) of a directory does nothing. That of a file that has just changed commits its metadata server's
// journal, with all that came before. So it keeps a file without a name on each metadata server.
class LustreServers final : public Durability {
 public:
  void file(const Node& node) override {
    checked(::fdatasync(node.fd()));
    changed_ = true;
  }

  void directory(const Node& node, ObjectId /*id*/) override {
    changed_ = true;
    const std::lock_guard lock(mutex_);
    if (files_.empty()) openFiles(openForSync(node));
  }

  void all() override {
    const std::lock_guard turn(syncing_);
    std::unique_lock lock(mutex_);
    if (files_.empty() || !changed_.exchange(false)) return;
    lock.unlock();
    absl::Cleanup unless_done = [this] { changed_ = true; };
    // A server takes only a new mode or owner for a change that it must commit, and not a new time.
    mode_ ^= S_IWUSR;
    for (const Node& file : files_) {
      checked(::fchmod(file.fd(), mode_));
      checked(::fsync(file.fd()));
    }
    std::move(unless_done).Cancel();
  }

 private:
  static constexpr unsigned long kCountServers = _IOR('f', 168, long);
  static constexpr int kWithoutObjects = O_NOCTTY | FASYNC;
  static constexpr uint32_t kMostServers = 1024;  // their numbers may have gaps

  // It opens none in a directory that this user cannot write to.
  void openFiles(const Node& directory) {
    uint32_t count = 1;
    checked(::ioctl(directory.fd(), kCountServers, &count));
    std::vector<Node> files;
    for (uint32_t server = 0; server < kMostServers && files.size() < count; ++server) {
      const std::string name = fmt::format(".\x0c\x13\x14\x12:VOLATILE:{:04X}:{:04X}", server, ::getpid() & 0xffff);
      Node file = directory.open(name.c_str(), O_CREAT | O_EXCL | O_WRONLY | kWithoutObjects, S_IRUSR | S_IWUSR);
      if (!file && (errno == EACCES || errno == EROFS || errno == ENOENT)) return;
      if (!file && errno != ENODEV && errno != EINVAL) refuseErrno();
      if (file) files.push_back(std::move(file));
    }
    files_ = std::move(files);
  }

  std::atomic<bool> changed_ = false;
  std::mutex syncing_;
  mode_t mode_ = S_IRUSR | S_IWUSR;
  std::mutex mutex_;
  std::vector<Node> files_;  // set once
};

}  // namespace

size_t mostHeldDirectories() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / 16, 1, 128);
}

std::unique_ptr<Durability> makeDurability(std::string_view type) {
  if (std::ranges::find(kHonourSyncfs, type) != std::end(kHonourSyncfs)) return std::make_unique<WholeFilesystem>();
  if (type == "lustre") return std::make_unique<LustreServers>();
  return std::make_unique<EachObject>();
}

}  // namespace sheaf::posix
