#include "target/posix/restoring.h"

#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "posix/layouts.h"

namespace sheaf::posix {
namespace {

const Xattr* findXattr(const Attributes& attributes, ByteView name) {
  const auto found = std::ranges::find(attributes.xattrs, name, &Xattr::name);
  return found == attributes.xattrs.end() ? nullptr : &*found;
}

// A directory passes its project on, as the quota tools set it up.
int setProject(const Node& node, const Attributes& attributes) {
  fsxattr extended{};
  if (node.pathOnly()) return ENOTSUP;
  if (::ioctl(node.fd(), FS_IOC_FSGETXATTR, &extended) != 0) return errno == ENOTTY ? ENOTSUP : errno;
  extended.fsx_projid = attributes.project;
  if (attributes.type == FileType::kDirectory) extended.fsx_xflags |= FS_XFLAG_PROJINHERIT;
  return ::ioctl(node.fd(), FS_IOC_FSSETXATTR, &extended) == 0 ? 0 : errno;
}

bool isZero(ByteView bytes) { return bytes.find_first_not_of('\0') == ByteView::npos; }

}  // namespace

int setTime(const Node& node, Time mtime) {
  const timespec times[] = {{.tv_nsec = UTIME_OMIT}, {mtime.seconds, mtime.nanoseconds}};
  if ((node.pathOnly() ? ::utimensat(node.fd(), "", times, AT_EMPTY_PATH) : ::futimens(node.fd(), times)) != 0)
    return errno;
  // The kernel silently clamps a time to what the filesystem can hold.
  if (mtime.seconds > 0 && mtime.seconds < INT32_MAX) return 0;
  return node.status(AT_STATX_FORCE_SYNC).stx_mtime.tv_sec == mtime.seconds ? 0 : ERANGE;
}

int applyAttributes(const Node& node, const Volume& volume, const Attributes& attributes, const Start& start) {
  int first_error = 0;
  const auto note = [&](int error) { first_error = first_error != 0 ? first_error : error; };
  const bool symlink = attributes.type == FileType::kSymlink;
  uint32_t mode = attributes.mode;

  // The owner comes first, since setting it clears setuid and capabilities.
  if (start.owner != std::pair(attributes.uid, attributes.gid) &&
      ::fchownat(node.fd(), "", attributes.uid, attributes.gid, AT_EMPTY_PATH) != 0) {
    note(errno);
    // These would lend the rights of someone else than they did.
    mode &= ~S_ISUID;
    if (::fchownat(node.fd(), "", -1, attributes.gid, AT_EMPTY_PATH) != 0) mode &= ~S_ISGID;
  }
  if (attributes.project != 0) note(setProject(node, attributes));

  const LayoutFormat* layouts = volume.traits().layouts;
  for (const Bytes& name : start.may_have_xattrs ? node.xattrNames() : std::vector<Bytes>()) {
    if (name.starts_with("user.") && findXattr(attributes, name) == nullptr) note(node.removeXattr(name.c_str()));
  }
  for (const Xattr& xattr : attributes.xattrs) {
    if (xattr.name == kAccessAcl || (layouts != nullptr && layouts->owns(xattr.name))) continue;
    note(node.setXattr(xattr.name.c_str(), xattr.value));
  }
  if (start.may_have_acl && attributes.type == FileType::kDirectory && findXattr(attributes, kDefaultAcl) == nullptr) {
    note(node.removeXattr(kDefaultAcl));
  }
  note(setTime(node, attributes.mtime));
  if (symlink) return first_error;

  // These two may take away the right to do the rest. The mode comes last, and ends a directory's mark.
  if (const Xattr* acl = findXattr(attributes, kAccessAcl)) {
    const int error = node.setXattr(kAccessAcl, acl->value);
    // The group's bits were only the ACL's mask, and without it might grant more.
    if (error != 0) mode &= ~S_IRWXG;
    note(error);
  } else if (start.may_have_acl) {
    note(node.removeXattr(kAccessAcl));
  }
  note(node.setMode(mode));
  return first_error;
}

void requestLayout(const Node& node, const Volume& volume, const Attributes& attributes, bool any_servers) {
  const LayoutFormat* format = volume.traits().layouts;
  if (format == nullptr) return;
  const Layout unplaced = withoutServers(attributes.layout);
  if (!any_servers && unplaced != attributes.layout && format->write(node, attributes.type, attributes.layout) == 0)
    return;
  format->write(node, attributes.type, unplaced);
}

LayoutCheck checkLayout(const Node& node, const Volume& volume, const Attributes& attributes) {
  const Layout& wanted = attributes.layout;
  if (wanted == Layout{}) return {};
  if (volume.traits().layouts == nullptr) return {ENOTSUP};
  Layout actual;
  volume.readLayout(node, attributes.type, actual);
  // The particulars of one kind of filesystem are no loss where the saved layout had none.
  if (wanted.native.empty()) actual.native.clear();
  if (withoutServers(actual) != withoutServers(wanted)) return {EINVAL};
  const auto as_saved = [](const LayoutExtent& saved, const LayoutExtent& now) {
    return saved.servers.empty() || saved.servers == now.servers;
  };
  return {.placed_anew = !std::ranges::equal(wanted.extents, actual.extents, as_saved)};
}

bool hasAttributes(const Node& node, const Status& status, const Volume& volume, const Attributes& attributes) {
  Attributes actual;
  copyStatus(status, actual);
  if (actual.type != attributes.type || actual.size != attributes.size || actual.device != attributes.device ||
      actual.mtime != attributes.mtime || (actual.mode != attributes.mode && actual.type != FileType::kSymlink)) {
    return false;
  }
  if (::geteuid() == 0 && (actual.uid != attributes.uid || actual.gid != attributes.gid)) return false;
  volume.readExtras(node, actual);
  // A security module labels whatever is made.
  std::erase_if(actual.xattrs, [&](const Xattr& xattr) {
    return xattr.name.starts_with("security.") && findXattr(attributes, xattr.name) == nullptr;
  });
  return actual.link_target == attributes.link_target && actual.xattrs == attributes.xattrs;
}

bool hasContents(const Node& node, uint64_t size, const Contents& contents) {
  Bytes part;
  // An empty `expected` stands for zeros.
  const auto holds = [&](Span span, ByteView expected) {
    for (uint64_t done = 0; done < span.size; done += part.size()) {
      part.resize(std::min<uint64_t>(kMiB, span.size - done));
      if (!node.readAt(span.offset + done, part.data(), part.size())) return false;
      if (expected.empty() ? !isZero(part) : part != expected.substr(done, part.size())) return false;
    }
    return true;
  };
  const auto hole = [&](uint64_t from, uint64_t to) {
    return std::ranges::all_of(dataSpans(node, {from, to - from}), [&](Span data) { return holds(data, {}); });
  };
  uint64_t at = 0;
  ByteView bytes = contents.bytes;
  for (const Span& span : contents.spans) {
    if (!hole(at, span.offset) || !holds(span, bytes.substr(0, span.size))) return false;
    bytes.remove_prefix(span.size);
    at = span.offset + span.size;
  }
  return hole(at, size);
}

}  // namespace sheaf::posix
