#include "target/posix/attributes.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "model/native_layout.h"
#include "model/rights.h"
#include "posix/dispatcher.h"
#include "posix/layouts.h"
#include "posix/lustre_children.h"
#include "target/xattrs.h"

namespace sheaf::posix {
namespace {

constexpr uint64_t kLeastRoom = 256 * kKiB;

const Xattr* findXattr(const Attributes& attributes, ByteView name) {
  const auto found = std::ranges::find(attributes.xattrs, name, &Xattr::name);
  return found == attributes.xattrs.end() ? nullptr : &*found;
}

// The servers of a directory's default count, and those that hold the directory itself cannot change.
bool hasDefaults(const Layout& now, const Layout& wanted) {
  return now.extents == wanted.extents && now.default_directory_stripes == wanted.default_directory_stripes &&
         withoutPlacement(now.native) == withoutPlacement(wanted.native);
}

bool lacksRoom(int error) { return error == ENOSPC || error == E2BIG || error == ERANGE; }

class Applier {
 public:
  Applier(const Node& node, const Before& before, const Volume& volume, const Attributes& wanted)
      : node_(node),
        status_(before.status),
        bare_(before.bare),
        has_only_acl_(before.has_only_acl),
        volume_(volume),
        wanted_(wanted) {}

  // It comes first, since it clears setuid and capabilities.
  void setOwner() {
    if (status_.stx_uid == wanted_.uid && status_.stx_gid == wanted_.gid) return;
    if (::fchownat(node_.fd(), "", wanted_.uid, wanted_.gid, AT_EMPTY_PATH) != 0) {
      note(errno);
      std::ignore = ::fchownat(node_.fd(), "", -1, wanted_.gid, AT_EMPTY_PATH);
    }
    // Some mounts say yes, and change nothing.
    const Status now = node_.status(AT_STATX_DONT_SYNC);
    if (now.stx_uid == wanted_.uid && now.stx_gid == wanted_.gid) return;
    narrowed_ = withGroup(withTellingAcls(wanted_), now.stx_gid);
    // It would lend the rights of someone else than it did.
    if (now.stx_uid != wanted_.uid) narrowed_->mode &= ~S_ISUID;
  }

  void setLayoutAndProject(const TargetOptions& options) {
    Attributes& now = result_.attributes;
    if (wanted_.type != FileType::kRegular && wanted_.type != FileType::kDirectory) return setProjectOfSpecial();
    volume_.readLayout(node_, wanted_.type, now.layout);
    if (wanted_.type == FileType::kDirectory && !hasDefaults(now.layout, wanted_.layout)) {
      note(requestLayout(node_, volume_, wanted_, options));
      volume_.readLayout(node_, wanted_.type, now.layout = {});
    }
    if (!volume_.traits().projects || node_.pathOnly()) return;
    now.project = bare_ ? 0 : node_.project();
    if (now.project == 0 && wanted_.project == 0) return;
    if (now.project == wanted_.project && wanted_.type == FileType::kRegular) return;
    note(setProject(node_, wanted_.type, wanted_.project));
    // A Lustre client shows the old one until it has asked its server.
    node_.status(AT_STATX_FORCE_SYNC);
    now.project = node_.project();
  }

  // All but the ACLs that govern access.
  void setXattrs() {
    for (const Bytes& name : bare_ || has_only_acl_ ? std::vector<Bytes>() : node_.xattrNames()) {
      if (findXattr(wanted_, name) != nullptr || isBookkeeping(name) || isSecurityLabel(name)) continue;
      if (name == kUnfinishedMark) {
        was_marked_ = marked_ = true;
        continue;
      }
      // An NFSv4 ACL cannot be removed, though setting the mode may.
      if (name == kNfs4Acl) {
        shows_nfs4_acl_ = true;
        continue;
      }
      note(node_.removeXattr(name.c_str()));
      readBack(name.c_str());
    }
    if (addXattrs() || !marked_) return;
    // The mark has taken room that they need, and has pushed the first ones to other places.
    removeMark();
    for (const Xattr& xattr : wanted_.xattrs) {
      if (!isAccessAcl(xattr) && !isBookkeeping(xattr.name)) node_.removeXattr(xattr.name.c_str());
    }
    result_.attributes.xattrs.clear();
    addXattrs();
  }

  // These may take away the right to do the rest. The mode follows a POSIX ACL, which would change it, and precedes an
  // NFSv4 one, which it would discard.
  void setPermissions() {
    if (findXattr(rights(), kAccessAcl) != nullptr && !takesPosixAcl()) narrowed_ = withoutAcls(rights());
    // The mark goes last, unless that would not be allowed any more.
    if ((wanted_.mode & S_IWUSR) == 0) removeMark();
    // A directory is in sight, so its mode may open it only if the ACL is sure to follow.
    if (wanted_.type == FileType::kDirectory && hasTellingNfs4Acl() && !takesNfs4Acl())
      narrowed_ = withoutAcls(rights());
    const uint32_t mode = rights().mode;
    const bool has_posix_acl = findXattr(wanted_, kAccessAcl) != nullptr;
    const bool has_mode = (status_.stx_mode & ALLPERMS) == mode && (mode & (S_ISUID | S_ISGID)) == 0;
    if (has_only_acl_ && has_mode && !has_posix_acl && hasAclAlready(findXattr(rights(), kNfs4Acl))) return;
    shows_nfs4_acl_ |= has_only_acl_;
    if (!has_mode || has_posix_acl || shows_nfs4_acl_) note(node_.setMode(mode));
    if (!takesNfs4Acl()) note(node_.setMode(withoutAcls(rights()).mode));
    if (has_posix_acl) {
      refreshAcl();
      readBack(kAccessAcl);
    }
    if (findXattr(wanted_, kNfs4Acl) != nullptr || shows_nfs4_acl_) readBack(kNfs4Acl);
  }

  void removeMark() {
    if (std::exchange(marked_, false) && note(node_.removeXattr(kUnfinishedMark)) != 0) readBack(kUnfinishedMark);
  }

  int note(int error) {
    if (error == EDQUOT) refuseErrno(error);
    // Otherwise it is this object that has no room for more attributes.
    if (error == ENOSPC && roomBeside(node_).value_or(kLeastRoom) < kLeastRoom) refuseErrno(error);
    if (result_.error == 0) result_.error = error;
    return error;
  }

  ReadBack result() && {
    Attributes& now = result_.attributes;
    copyStatus(node_.status(bare_ ? AT_STATX_DONT_SYNC : 0), now);
    if (now.type == FileType::kSymlink) now.link_target = node_.linkTarget();
    std::ranges::sort(now.xattrs);
    return std::move(result_);
  }

 private:
  // False if it has stopped, since one has found no room beside the mark.
  bool addXattrs() {
    // On ext4 the small ones would take the room in the inode that a larger one needs.
    std::vector<std::reference_wrapper<const Xattr>> by_size(wanted_.xattrs.begin(), wanted_.xattrs.end());
    std::ranges::sort(by_size, std::greater(), [](const Xattr& each) { return each.name.size() + each.value.size(); });
    for (const Xattr& xattr : by_size) {
      if (isAccessAcl(xattr)) continue;
      // Another kind of filesystem has let a user set it, and here it would be an order.
      const int error = isBookkeeping(xattr.name) ? EPERM : node_.setXattr(xattr.name.c_str(), xattr.value);
      if (marked_ && lacksRoom(error)) return false;
      note(error);
      readBack(xattr.name.c_str());
    }
    return !marked_ || findXattr(rights(), kAccessAcl) == nullptr || !lacksRoom(setPosixAcl());
  }

  // An unfinished directory keeps its mode, by which it is known, until one call gives it the saved one.
  int setPosixAcl() {
    const Attributes given = was_marked_ ? withMode(rights(), S_IRWXU) : rights();
    return node_.setXattr(kAccessAcl, findXattr(given, kAccessAcl)->value);
  }

  const Attributes& rights() const { return narrowed_ ? *narrowed_ : wanted_; }

  // A Lustre client shows a new ACL only once it has fetched the status again.
  void refreshAcl() {
    if (!volume_.traits().local) node_.status();
  }

  // Some mounts say yes, and drop it.
  bool takesPosixAcl() {
    // One that it has inherited would come into force with the mode.
    if (note(setPosixAcl()) != 0) node_.removeXattr(kAccessAcl);
    refreshAcl();
    bool has_it = false;
    note(Dispatcher::guarded([&] { has_it = node_.xattr(kAccessAcl).has_value(); }).error);
    return has_it;
  }

  bool hasTellingNfs4Acl() const {
    const Xattr* acl = findXattr(rights(), kNfs4Acl);
    return acl != nullptr && !onlyRestatesMode(*acl);
  }

  // True also if there is none to lose.
  bool takesNfs4Acl() {
    const Xattr* acl = findXattr(rights(), kNfs4Acl);
    const int error = acl != nullptr ? node_.setXattr(kNfs4Acl, acl->value) : 0;
    return !hasTellingNfs4Acl() || note(error) == 0;
  }

  // Most have, and to ask is one request, where to set it and read it back are four.
  bool hasAclAlready(const Xattr* wanted) {
    std::vector<Xattr>& now = result_.attributes.xattrs;
    const size_t before = now.size();
    readBack(kNfs4Acl);
    if (now.size() == before) return wanted == nullptr;
    if (wanted != nullptr ? now.back() == *wanted : onlyRestatesMode(now.back())) return true;
    now.pop_back();
    return false;
  }

  void setProjectOfSpecial() {
    if (volume_.traits().handles != Traits::kLustre) return;
    uint32_t& now = result_.attributes.project = lustre::projectOfSpecial(node_);
    if (now != wanted_.project && note(lustre::setProjectOfSpecial(node_, wanted_.project)) == 0) now = wanted_.project;
  }

  bool isBookkeeping(ByteView name) const {
    const LayoutFormat* layouts = volume_.traits().layouts;
    return (layouts != nullptr && layouts->owns(name)) || name.starts_with("trusted.SGI_ACL_");
  }

  void readBack(const char* name) {
    try {
      if (std::optional<Bytes> value = node_.xattr(name)) result_.attributes.xattrs.push_back({name, *value});
    } catch (const Refusal& refusal) {
      note(refusal.outcome.error);
    }
  }

  const Node& node_;
  const Status& status_;
  bool bare_;
  bool has_only_acl_;
  const Volume& volume_;
  const Attributes& wanted_;
  std::optional<Attributes> narrowed_;  // so that what the target has refused lets nobody in
  bool shows_nfs4_acl_ = false;
  bool was_marked_ = false;
  bool marked_ = false;
  ReadBack result_;
};

}  // namespace

std::optional<uint64_t> roomBeside(const Node& node) {
  struct statvfs about{};
  if (::fstatvfs(node.fd(), &about) != 0 || about.f_blocks == 0) return std::nullopt;
  return about.f_files != 0 && about.f_favail == 0 ? 0 : about.f_bavail * about.f_frsize;
}

int setTime(const Node& node, const Volume& volume, Time mtime) {
  timespec times[] = {{.tv_nsec = UTIME_OMIT}, {mtime.seconds, mtime.nanoseconds}};
  // libfuse 2 drops, without a word, a request that has only one of the two.
  if (volume.traits().type == "fuse") {
    const statx_timestamp atime = node.status(AT_STATX_DONT_SYNC).stx_atime;
    times[0] = {atime.tv_sec, atime.tv_nsec};
  }
  return (node.pathOnly() ? ::utimensat(node.fd(), "", times, AT_EMPTY_PATH) : ::futimens(node.fd(), times)) == 0
             ? 0
             : errno;
}

void markUnfinished(const Node& directory, ByteView mark) {
  if (directory.setXattr(kUnfinishedMark, mark) != 0) return;
  if ((directory.status().stx_mode & (S_ISVTX | S_IRWXG | S_IRWXO)) != S_ISVTX) directory.removeXattr(kUnfinishedMark);
}

// A directory passes its project on, as the quota tools set it up.
int setProject(const Node& node, FileType type, uint32_t project) {
  fsxattr extended{};
  if (node.pathOnly()) return ENOTSUP;
  if (::ioctl(node.fd(), FS_IOC_FSGETXATTR, &extended) != 0) return errno == ENOTTY ? ENOTSUP : errno;
  extended.fsx_projid = project;
  extended.fsx_xflags &= ~FS_XFLAG_PROJINHERIT;
  if (type == FileType::kDirectory && project != 0) extended.fsx_xflags |= FS_XFLAG_PROJINHERIT;
  return ::ioctl(node.fd(), FS_IOC_FSSETXATTR, &extended) == 0 ? 0 : errno;
}

int requestLayout(const Node& node, const Volume& volume, const Attributes& attributes, const TargetOptions& options) {
  const LayoutFormat* format = volume.traits().layouts;
  if (format == nullptr) return ENOTSUP;
  const Layout unplaced = withoutServers(attributes.layout);
  const bool tries_saved = !options.any_servers && unplaced != attributes.layout;
  if (tries_saved && format->write(node, attributes.type, attributes.layout) == 0) return 0;
  return format->write(node, attributes.type, unplaced);
}

ReadBack applyAttributes(const Node& node, const Before& before, const Volume& volume, const Attributes& wanted,
                         const TargetOptions& options) {
  Applier applier(node, before, volume, wanted);
  applier.setOwner();
  if (options.layouts) applier.setLayoutAndProject(options);
  applier.note(setTime(node, volume, wanted.mtime));
  applier.setXattrs();
  if (wanted.type != FileType::kSymlink) applier.setPermissions();
  applier.removeMark();
  return std::move(applier).result();
}

}  // namespace sheaf::posix
