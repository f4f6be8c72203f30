#include <linux/fs.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>

#include "model/layout_text.h"
#include "model/rights.h"
#include "simfs/mount/mount.h"

namespace sheaf::simfs {
namespace {

// As Lustre's LL_IOC_DATA_VERSION.
struct DataVersion {
  uint64_t version = 0;
  uint32_t layout_version = 0;
  uint32_t flags = 0;
};
constexpr unsigned kGetDataVersion = _IOR('f', 218, DataVersion);

// As on Lustre, it is never listed. No ioctl reaches a symlink or a special file.
constexpr ByteView kProjectXattr = "trusted.projid";

// A size of zero asks how much room is needed.
void replyBytes(fuse_req_t request, ByteView bytes, size_t room) {
  if (room == 0) {
    fuse_reply_xattr(request, bytes.size());
  } else if (room < bytes.size()) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, bytes.data(), bytes.size());
  }
}

// The permission bits that an access ACL stands for, and whether it says more than they can.
std::pair<uint32_t, bool> modeOfAcl(ByteView acl) {
  uint32_t mode = 0;
  bool extended = false;
  posix_acl_xattr_entry entry{};
  for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= acl.size(); at += sizeof entry) {
    std::memcpy(&entry, &acl[at], sizeof entry);
    const uint32_t tag = le16toh(entry.e_tag);
    const uint32_t bits = le16toh(entry.e_perm);
    extended |= tag == ACL_MASK;
    if (tag == ACL_USER_OBJ) mode |= bits << 6;
    if (tag == ACL_GROUP_OBJ || tag == ACL_MASK) mode = (mode & ~070U) | bits << 3;
    if (tag == ACL_OTHER) mode |= bits;
  }
  return {mode, extended};
}

}  // namespace

Errno Mount::takeStep(Node node, absl::FunctionRef<Errno(Id)> call) {
  while (true) {
    const uint64_t ended = client_.endedLives();
    if (nodes_.refusesStep(node, ended)) return EIO;
    const Errno error = call(nodes_.idOf(node));
    if (error == 0) nodes_.noteStep(node, ended);
    // Otherwise the client has held it back from a server in another life.
    if (error != EIO || client_.endedLives() == ended) return error;
  }
}

Errno Mount::changeAttributes(Node node, const AttributeChange& change) {
  return takeStep(node, [&](Id id) { return client_.setAttributes(id, change); });
}

Errno Mount::changeXattr(Node node, ByteView name, std::optional<ByteView> value) {
  return takeStep(node, [&](Id id) { return client_.setXattr(id, name, value); });
}

// cp and setfacl set permissions this way, also where there is no ACL to keep.
void Mount::setAccessAcl(Node node, ByteView acl) {
  const auto [bits, extended] = modeOfAcl(acl);
  const Errno error = changeXattr(node, kAccessAcl, extended ? std::optional(acl) : std::nullopt);
  require(error == ENODATA ? 0 : error);
  require(changeAttributes(node, {.mode = (inodeOf(nodes_.idOf(node)).attributes.mode & ~0777U) | bits}));
}

// As Linux's chmod does.
void Mount::moveAclToMode(Node node, uint32_t mode) {
  const Attributes before = inodeOf(nodes_.idOf(node)).attributes;
  for (const Xattr& xattr : withMode(before, mode).xattrs) {
    if (std::ranges::count(before.xattrs, xattr) == 0) require(changeXattr(node, xattr.name, xattr.value));
  }
}

std::vector<Xattr> Mount::xattrsOf(Node node) {
  std::vector<Xattr> xattrs;
  const Id id = nodes_.idOf(node);
  require(serverWith(id).call(CachedRequest<Op::kGetXattrs>{id, nodes_.holder()}, xattrs));
  return xattrs;
}

void Mount::getXattr(fuse_req_t request, Node node, const char* name, size_t size) {
  if (ByteView(name) == kSimfsIdXattr) return replyBytes(request, std::to_string(client_.cluster().filesystem), size);
  if (ByteView(name) == kChangeTimesXattr) {
    ChangeTimes times;
    require(client_.getChangeTimes(nodes_.idOf(node), times));
    return replyBytes(request, encode(times), size);
  }
  if (ByteView(name) == kSimfsLayoutXattr) {
    const Bytes text = formatLayout(inodeOf(nodes_.idOf(node)).attributes.layout);
    require(text.empty() ? ENODATA : 0);
    return replyBytes(request, text, size);
  }
  if (name == kProjectXattr)
    return replyBytes(request, std::to_string(inodeOf(nodes_.idOf(node)).attributes.project), size);
  const std::vector<Xattr> xattrs = xattrsOf(node);
  const auto found = std::ranges::find(xattrs, name, &Xattr::name);
  require(found == xattrs.end() ? ENODATA : 0);
  replyBytes(request, found->value, size);
}

void Mount::listXattrs(fuse_req_t request, Node node, size_t size) {
  Bytes names;
  for (const Xattr& xattr : xattrsOf(node)) names.append(xattr.name).push_back('\0');
  replyBytes(request, names, size);
}

void Mount::setXattr(fuse_req_t request, Node node, const char* name, const char* value, size_t size, int flags) {
  const auto change = changing(node);
  if (ByteView(name) == kSimfsLayoutXattr) {
    setLayout(node, {value, size});
  } else if (name == kProjectXattr) {
    uint32_t project = 0;
    require(layout_text::parse({value, size}, project) ? 0 : EINVAL);
    require(changeAttributes(node, {.project = project}));
  } else if (name == kAccessAcl) {
    setAccessAcl(node, {value, size});
  } else {
    const bool exists = flags != 0 && std::ranges::count(xattrsOf(node), name, &Xattr::name) > 0;
    require(flags == XATTR_CREATE && exists ? EEXIST : flags == XATTR_REPLACE && !exists ? ENODATA : 0);
    require(changeXattr(node, name, ByteView(value, size)));
  }
  fuse_reply_err(request, 0);
}

void Mount::removeXattr(fuse_req_t request, Node node, const char* name) {
  const auto change = changing(node);
  if (ByteView(name) == kSimfsLayoutXattr) {
    require(changeAttributes(node, {.layout = Layout{}}));
  } else if (const Errno error = changeXattr(node, name, std::nullopt)) {
    // Linux lets an ACL be removed that is not there.
    require(error == ENODATA && ByteView(name).starts_with("system.posix_acl_") ? 0 : error);
  }
  fuse_reply_err(request, 0);
}

void Mount::setLayout(Node node, ByteView text) {
  const std::optional<Layout> layout = parseLayout(text);
  require(layout ? 0 : EINVAL);
  const auto unknown = [this](uint32_t server) { return server >= client_.cluster().data_servers.size(); };
  for (const LayoutExtent& extent : layout->extents) require(std::ranges::any_of(extent.servers, unknown) ? EINVAL : 0);

  const Id id = nodes_.idOf(node);
  Attributes attributes;
  require(client_.stat(id, attributes));
  if (attributes.type == FileType::kDirectory) return require(changeAttributes(node, {.layout = layout}));
  // As on Lustre, asking too late is no error.
  const std::optional<Name> name = nodes_.takeUnopened(id);
  Entry holder;
  if (!name || attributes.size > 0 || client_.lookUp(name->parent, name->name, holder) != 0 || holder.id != id) return;

  attributes.layout = *layout;
  const Bytes temporary = ".simfs-" + randomName();
  File made;
  const Errno error = client_.create(name->parent, temporary, attributes, true, Access::kRead, made);
  if (error != 0) nodes_.noteUnopened(*name);
  require(error);
  nodes_.noteRemade(node, made.id);
  require(client_.rename(name->parent, temporary, name->parent, name->name));
}

// Project ids and data versions.
void Mount::control(fuse_req_t request, Node node, unsigned command, void*, fuse_file_info* info, unsigned flags,
                    const void* input, size_t input_size, size_t) {
  const Id id = nodes_.idOf(node);
  if (command == kGetDataVersion) {
    // A directory answers too, so that a program can find out whether there are data versions.
    DataState data;
    if ((flags & FUSE_IOCTL_DIR) == 0) require(client_.getData(fileOf(info), data));
    const DataVersion answer{data.version};
    fuse_reply_ioctl(request, 0, &answer, sizeof answer);
    return;
  }
  if (command == FS_IOC_FSGETXATTR) {
    // Lustre asks the server each time.
    Inode inode;
    require(client_.getAttributes(id, inode));
    const fsxattr attributes{.fsx_projid = inode.attributes.project};
    fuse_reply_ioctl(request, 0, &attributes, sizeof attributes);
    return;
  }
  require(command == FS_IOC_FSSETXATTR && input_size == sizeof(fsxattr) ? 0 : ENOTTY);
  const auto change = changing(node);
  require(changeAttributes(node, {.project = static_cast<const fsxattr*>(input)->fsx_projid}));
  fuse_reply_ioctl(request, 0, nullptr, 0);
}

}  // namespace sheaf::simfs
