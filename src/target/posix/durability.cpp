#include "target/posix/durability.h"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "base/lustre_commits.h"

namespace sheaf::posix {
namespace {

// syncfs(2) succeeds everywhere, but does nothing for FUSE, and commits nothing on Lustre's servers.
constexpr std::string_view kHonourSyncfs[] = {"btrfs", "ceph", "ext2",    "ext3",  "ext4", "f2fs",
                                              "nfs",   "nfs4", "overlay", "tmpfs", "xfs",  "zfs"};

Node openForSync(const Node& directory) {
  return directory.pathOnly() ? checked(directory.reopen(O_RDONLY))
                              : Node(checked(::fcntl(directory.fd(), F_DUPFD_CLOEXEC, 0)), O_RDONLY);
}

// EIO from a file's sync is trouble of the storage, as when a server has lost power, and no fault of that file.
class FileSyncs {
 public:
  void check(int result) {
    if (result != 0 && errno == EIO) lost_ = true;
    checked(result);
  }
  void requireNoLoss() const {
    if (lost_) refuseErrno(EIO);
  }

 private:
  std::atomic<bool> lost_ = false;
};

class WholeFilesystem final : public Durability {
 public:
  // On NFS, syncfs(2) says EIO for anybody's write that a quota has refused. So each file answers for itself, which
  // takes the requests that closing it would.
  explicit WholeFilesystem(bool is_nfs) : is_nfs_(is_nfs) {}

  void file(const Node& node) override {
    if (is_nfs_) files_.check(::fsync(node.fd()));
    remember(node);
  }
  void directory(const Node& node, ObjectId /*id*/) override { remember(node); }

  bool syncsEachFile() const override { return false; }

  void all() override {
    files_.requireNoLoss();
    std::unique_lock lock(mutex_);
    if (!any_) return;
    lock.unlock();
    // One that begins after this call serves all who wait.
    const uint64_t before = begun_;
    const std::lock_guard turn(syncing_);
    if (begun_ == before) {
      ++begun_;
      if (::syncfs(any_.fd()) != 0 && !is_nfs_) error_ = errno;
    }
    // The kernel reports a failed write once, and what it lost may be any task's.
    if (error_ != 0) refuseErrno(error_);
  }

 private:
  void remember(const Node& node) {
    const std::lock_guard lock(mutex_);
    if (!any_) any_ = openForSync(node);
  }

  bool is_nfs_;
  FileSyncs files_;
  std::mutex mutex_;
  Node any_;  // set once
  std::mutex syncing_;
  std::atomic<uint64_t> begun_ = 0;
  int error_ = 0;
};

class EachObject final : public Durability {
 public:
  void file(const Node& node) override { files_.check(sync(node)); }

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
    checked(sync(opened));
  }

  void all() override {
    files_.requireNoLoss();
    // A caller must also wait for the directories that another has taken out.
    const std::lock_guard turn(syncing_);
    std::unique_lock lock(mutex_);
    const std::map<ObjectId, Node> changed = std::exchange(changed_, {});
    lock.unlock();
    for (const auto& [id, node] : changed) {
      try {
        checked(sync(node));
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
  static int sync(const Node& node) { return ::fsync(node.fd()) == 0 || errno == EINVAL ? 0 : -1; }

  FileSyncs files_;
  std::mutex syncing_;
  int error_ = 0;
  std::mutex mutex_;
  std::map<ObjectId, Node> changed_;
  size_t most_held_ = mostHeldDirectories();
};

class LustreServers final : public Durability {
 public:
  void file(const Node& node) override {
    files_.check(::fdatasync(node.fd()));
    changed_ = true;
  }

  void directory(const Node& node, ObjectId /*id*/) override {
    changed_ = true;
    const std::lock_guard lock(mutex_);
    if (commits_.isOpen()) return;
    if (const int error = commits_.open(openForSync(node).fd())) refuseErrno(error);
  }

  void all() override {
    files_.requireNoLoss();
    const std::lock_guard turn(syncing_);
    std::unique_lock lock(mutex_);
    if (!commits_.isOpen() || !changed_.exchange(false)) return;
    lock.unlock();
    if (const int error = commits_.commit()) {
      changed_ = true;
      refuseErrno(error);
    }
  }

 private:
  FileSyncs files_;
  std::atomic<bool> changed_ = false;
  std::mutex syncing_;
  std::mutex mutex_;
  LustreCommits commits_;  // opened once
};

}  // namespace

size_t mostHeldDirectories() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / 16, 1, 128);
}

std::unique_ptr<Durability> makeDurability(std::string_view type) {
  if (std::ranges::find(kHonourSyncfs, type) != std::end(kHonourSyncfs))
    return std::make_unique<WholeFilesystem>(type.starts_with("nfs"));
  if (type == "lustre") return std::make_unique<LustreServers>();
  return std::make_unique<EachObject>();
}

}  // namespace sheaf::posix
