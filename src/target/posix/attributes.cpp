#include "target/posix/attributes.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "model/native_layout.h"
#include "model/project_id.h"
#include "model/rights.h"
#include "posix/dispatcher.h"
#include "posix/layouts.h"
#include "posix/lustre_children.h"
#include "posix/lustre_hints.h"
#include "posix/project_ids.h"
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
         particularsOf(now.native) == particularsOf(wanted.native);
}

bool lacksRoom(int error) { return error == ENOSPC || error == E2BIG || error == ERANGE; }

class Applier {
 public:
  Applier(const Node& node, const Before& before, const Volume& volume, const Attributes& wanted)
      : node_(node),
        status_(before.status),
        bare_(before.bare),
        has_only_acl_(before.has_only_acl),
        inherited_project_(before.project),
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
    now.type = wanted_.type;
    if (isSpecial(wanted_.type)) return setProjectOfSpecial();
    volume_.readLayout(node_, wanted_.type, now.layout);
    if (wanted_.type == FileType::kDirectory && !hasDefaults(now.layout, wanted_.layout)) {
      note(requestLayout(node_, volume_, wanted_, options));
      volume_.readLayout(node_, wanted_.type, now.layout = {});
    }
    if (volume_.traits().projects && !node_.pathOnly()) setProjectIfOther();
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
      if (isNfs4Acl({name})) {
        shows_nfs4_acl_ = true;
        unread_.insert(name);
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
    if (wanted_.type == FileType::kDirectory && hasTellingNfs4Acl(rights()) && !takesNfs4Acl())
      narrowed_ = withoutAcls(rights());
    const uint32_t mode = rights().mode;
    const bool has_posix_acl = findXattr(wanted_, kAccessAcl) != nullptr;
    const bool has_mode = (status_.stx_mode & ALLPERMS) == mode && (mode & (S_ISUID | S_ISGID)) == 0;
    if (has_only_acl_ && has_mode && !has_posix_acl && findXattr(rights(), kScaleAcl) == nullptr &&
        hasAclAlready(findXattr(rights(), kNfs4Acl)))
      return void(unread_.erase(kNfs4Acl));
    if (has_only_acl_) unread_.insert(kNfs4Acl);
    shows_nfs4_acl_ |= has_only_acl_;
    if (!has_mode || has_posix_acl || shows_nfs4_acl_) note(node_.setMode(mode));
    if (!takesNfs4Acl()) note(node_.setMode(withoutAcls(rights()).mode));
    if (has_posix_acl) refreshAcl();
  }

  // A chmod may have changed or discarded any of them, or failed to move an ACL's mask.
  void confirmSystemXattrs() {
    std::vector<Xattr>& now = result_.attributes.xattrs;
    for (const Bytes& name : unread_) {
      const Xattr* given = findXattr(rights(), name);
      const bool has_it = readBack(name.c_str());
      // An NFSv4 ACL was set after the mode.
      if (given == nullptr || isNfs4Acl(*given) || (has_it && now.back() == *given)) continue;
      if (note(node_.setXattr(name.c_str(), given->value)) != 0) continue;
      if (has_it) now.pop_back();
      refreshAcl();
      readBack(name.c_str());
    }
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
      const bool is_system = xattr.name.starts_with("system.");
      if (is_system) unread_.insert(xattr.name);
      if (isAccessAcl(xattr)) continue;
      // Another kind of filesystem has let a user set it, and here it would be an order.
      const bool is_refused = isBookkeeping(xattr.name) && !isUnlisted(xattr);
      const int error = is_refused ? EPERM : node_.setXattr(xattr.name.c_str(), xattr.value);
      if (marked_ && lacksRoom(error)) return false;
      note(error);
      if (!is_system) readBack(xattr.name.c_str());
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

  // True also if there is none to lose. Storage Scale may show one under two names, and its own comes last.
  bool takesNfs4Acl() {
    int error = 0;
    for (const Xattr& acl : rights().xattrs | std::views::reverse | std::views::filter(isNfs4Acl))
      error = node_.setXattr(acl.name.c_str(), acl.value);
    return !hasTellingNfs4Acl(rights()) || note(error) == 0;
  }

  // Most have, and to ask is one request, where to set it and read it back are four.
  bool hasAclAlready(const Xattr* wanted) {
    std::vector<Xattr>& now = result_.attributes.xattrs;
    if (!readBack(kNfs4Acl)) return wanted == nullptr;
    if (wanted != nullptr ? now.back() == *wanted : onlyRestatesMode(now.back())) return true;
    now.pop_back();
    return false;
  }

  void setProjectOfSpecial() {
    const Traits& traits = volume_.traits();
    Attributes& now = result_.attributes;
    if (reachesProjectOfSpecial(traits)) return setProjectIfOther();
    if (givesProjectToSpecial(traits)) now.project = inherited_project_.value_or(kUnknownProject);
    const bool is_lustre = traits.handles == Traits::kLustre;
    if (!is_lustre && traits.handles != Traits::kSimfs) return;
    now.project = is_lustre ? lustre::projectOfSpecial(node_) : cachedLustreProject(node_).value_or(0);
    if (hasSameProject(now, wanted_)) return;
    const int error = is_lustre ? lustre::setProjectOfSpecial(node_, wanted_.project)
                                : node_.setXattr("trusted.projid", std::to_string(wanted_.project));
    if (note(error) == 0) now.project = wanted_.project;
  }

  void setProjectIfOther() {
    const Traits& traits = volume_.traits();
    Attributes& now = result_.attributes;
    if (!bare_) readProject(node_, traits, now);
    // Only a local disk tells whether a directory passes it on.
    const bool is_sure = traits.local || wanted_.type != FileType::kDirectory || now.project == 0;
    if (is_sure && hasSameProject(now, wanted_)) return;
    note(setProject(node_, traits, wanted_.project, passesProjectOn(wanted_)));
    // A Lustre client shows the old one until it has asked its server.
    node_.status(AT_STATX_FORCE_SYNC);
    readProject(node_, traits, now);
  }

  bool isBookkeeping(ByteView name) const {
    const LayoutFormat* layouts = volume_.traits().layouts;
    return (layouts != nullptr && layouts->owns(name)) || name.starts_with("trusted.SGI_ACL_");
  }

  // False if it has none.
  bool readBack(const char* name) {
    std::optional<Bytes> value;
    try {
      value = node_.xattr(name);
    } catch (const Refusal& refusal) {
      note(refusal.outcome.error);
    }
    if (value) result_.attributes.xattrs.push_back({name, *value});
    return value.has_value();
  }

  const Node& node_;
  const Status& status_;
  bool bare_;
  bool has_only_acl_;
  std::optional<uint32_t> inherited_project_;
  const Volume& volume_;
  const Attributes& wanted_;
  std::optional<Attributes> narrowed_;  // so that what the target has refused lets nobody in
  std::set<Bytes> unread_;              // the `system.` xattrs, which are read back last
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
  applier.confirmSystemXattrs();
  applier.removeMark();
  return std::move(applier).result();
}

}  // namespace sheaf::posix
