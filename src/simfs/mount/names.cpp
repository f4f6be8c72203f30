#include <algorithm>
#include <array>

#include "simfs/mount/mount.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kPageEntries = 1024;
// Directory offsets are signed, so kEndCookie does not fit.
constexpr off_t kEndOffset = INT64_MAX;

// In the order of FileType.
constexpr std::array<mode_t, 8> kTypeBits{0, S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK};

mode_t bitsOf(FileType type) { return kTypeBits.at(static_cast<size_t>(type)); }
FileType typeOf(mode_t mode) {
  return static_cast<FileType>(std::ranges::find(kTypeBits, mode & S_IFMT) - kTypeBits.begin());
}
off_t offsetOf(uint64_t cookie) { return static_cast<off_t>(std::min<uint64_t>(cookie, kEndOffset)); }

void negotiate(void*, fuse_conn_info* connection) {
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_AUTO_INVAL_DATA);
  connection->want |= FUSE_CAP_EXPORT_SUPPORT;
  connection->max_background = 1024;
  connection->time_gran = 1'000'000'000;
}

}  // namespace

fuse_lowlevel_ops Mount::operations() {
  return {.init = negotiate,
          .lookup = kFuseHandler<&Mount::lookUp>,
          .forget = kFuseHandler<&Mount::forget>,
          .getattr = kFuseHandler<&Mount::getAttributes>,
          .setattr = kFuseHandler<&Mount::setAttributes>,
          .readlink = kFuseHandler<&Mount::readLink>,
          .mknod = kFuseHandler<&Mount::makeNode>,
          .mkdir = kFuseHandler<&Mount::makeDirectory>,
          .unlink = kFuseHandler<&Mount::unlink>,
          .rmdir = kFuseHandler<&Mount::unlink>,
          .symlink = kFuseHandler<&Mount::makeSymlink>,
          .rename = kFuseHandler<&Mount::rename>,
          .link = kFuseHandler<&Mount::link>,
          .open = kFuseHandler<&Mount::open>,
          .read = kFuseHandler<&Mount::read>,
          .write = kFuseHandler<&Mount::write>,
          .release = kFuseHandler<&Mount::release>,
          .fsync = kFuseHandler<&Mount::syncFile>,
          .opendir = kFuseHandler<&Mount::openDirectory>,
          .readdir = kFuseHandler<&Mount::readDirectory>,
          .releasedir = kFuseHandler<&Mount::releaseDirectory>,
          .fsyncdir = kFuseHandler<&Mount::syncDirectory>,
          .setxattr = kFuseHandler<&Mount::setXattr>,
          .getxattr = kFuseHandler<&Mount::getXattr>,
          .listxattr = kFuseHandler<&Mount::listXattrs>,
          .removexattr = kFuseHandler<&Mount::removeXattr>,
          .create = kFuseHandler<&Mount::create>,
          .ioctl = kFuseHandler<&Mount::control>,
          .lseek = kFuseHandler<&Mount::seek>};
}

Errno Mount::fetchInode(Id id, Inode& inode) {
  if (stripesOf(id) > 1) return client_.getAttributes(id, inode);
  return serverWith(id).call(CachedRequest<Op::kGetAttributes>{id, nodes_.holder()}, inode);
}

Inode Mount::inodeOf(Id id) {
  Inode inode;
  require(fetchInode(id, inode));
  return inode;
}

struct stat Mount::statOf(Inode inode) {
  Attributes& attributes = inode.attributes;
  if (attributes.type == FileType::kRegular) {
    DataState data;
    require(client_.getData(inode, data));
    merge(attributes, data);
  } else if (attributes.type == FileType::kSymlink) {
    require(client_.readLink(inode.id, attributes.link_target));
    attributes.size = attributes.link_target.size();
  }
  struct stat status{};
  status.st_ino = inode.id;
  status.st_mode = bitsOf(attributes.type) | attributes.mode;
  status.st_nlink = attributes.links;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  // Few, as on servers that compress, so cp and tar go and look for holes. More than the data would deny those.
  status.st_blocks = std::min<off_t>((status.st_size + 1023) / 1024, 16);
  status.st_blksize = kMiB;
  status.st_atim = status.st_mtim = {attributes.mtime.seconds, 0};
  status.st_ctim = {attributes.ctime.seconds, 0};
  return status;
}

fuse_entry_param Mount::entryOf(const Inode& inode) { return {.ino = nodes_.nodeOf(inode.id), .attr = statOf(inode)}; }

void Mount::lookUp(fuse_req_t request, Node parent, const char* name) {
  Inode inode{nodes_.idOf(parent)};
  // The kernel asks for "." and ".." to open a file handle.
  if (ByteView(name) != ".") require(client_.lookUp(inode.id, name, nodes_.holder(), inode));
  const fuse_entry_param found = entryOf(inode.attributes.type == FileType::kUnknown ? inodeOf(inode.id) : inode);
  fuse_reply_entry(request, &found);
}

void Mount::forget(fuse_req_t request, Node node, uint64_t) {
  nodes_.forget(node);
  fuse_reply_none(request);
}

void Mount::getAttributes(fuse_req_t request, Node node, fuse_file_info* info) {
  Inode inode;
  const Errno error = fetchInode(nodes_.idOf(node), inode);
  if (error == ENOENT && info != nullptr) {
    inode = fileOf(info);
    inode.attributes.links = 0;
  } else {
    // ESTALE makes the kernel look the path up again, which finds a file that was renamed over this one.
    require(error == ENOENT ? ESTALE : error);
  }
  const struct stat status = statOf(std::move(inode));
  fuse_reply_attr(request, &status, 0);
}

void Mount::setAttributes(fuse_req_t request, Node node, struct stat* wanted, int fields, fuse_file_info* info) {
  const auto noted = changing(node);
  const Id id = nodes_.idOf(node);
  const auto asked = [fields](int field) { return (fields & field) != 0; };
  if (asked(FUSE_SET_ATTR_SIZE)) truncate(id, wanted->st_size, info);
  AttributeChange change;
  if (asked(FUSE_SET_ATTR_MODE)) change.mode = wanted->st_mode & 07777;
  if (asked(FUSE_SET_ATTR_UID)) change.uid = wanted->st_uid;
  if (asked(FUSE_SET_ATTR_GID)) change.gid = wanted->st_gid;
  if (asked(FUSE_SET_ATTR_MTIME))
    change.mtime = asked(FUSE_SET_ATTR_MTIME_NOW) ? wallClock().seconds : wanted->st_mtime;
  if (change.mode || change.uid || change.gid || change.mtime) require(changeAttributes(node, change));
  if (change.mode) moveAclToMode(node, *change.mode);
  getAttributes(request, node, info);
}

void Mount::readLink(fuse_req_t request, Node node) {
  Bytes target;
  require(client_.readLink(nodes_.idOf(node), target));
  fuse_reply_readlink(request, target.c_str());
}

File Mount::make(fuse_req_t request, Node parent, const char* name, mode_t mode, Attributes attributes, Access access) {
  const auto change = changing(parent);
  attributes.type = typeOf(mode);
  attributes.mode = mode & 07777;
  attributes.uid = fuse_req_ctx(request)->uid;
  attributes.gid = fuse_req_ctx(request)->gid;
  File made;
  require(client_.create(nodes_.idOf(parent), name, attributes, false, access, made));
  return made;
}

void Mount::makeNode(fuse_req_t request, Node parent, const char* name, mode_t mode, dev_t device) {
  const File made = make(request, parent, name, mode, {.device = device}, Access::kRead);
  const fuse_entry_param entry = entryOf(made);
  if (S_ISREG(mode)) nodes_.noteUnopened({nodes_.idOf(parent), name, {made.id, FileType::kRegular}});
  fuse_reply_entry(request, &entry);
}

void Mount::makeDirectory(fuse_req_t request, Node parent, const char* name, mode_t mode) {
  makeNode(request, parent, name, S_IFDIR | mode, 0);
}

void Mount::makeSymlink(fuse_req_t request, const char* target, Node parent, const char* name) {
  const fuse_entry_param entry =
      entryOf(make(request, parent, name, S_IFLNK | 0777, {.link_target = target}, Access::kRead));
  fuse_reply_entry(request, &entry);
}

void Mount::link(fuse_req_t request, Node node, Node parent, const char* name) {
  const auto change = changing(parent);
  const Id id = nodes_.idOf(node);
  nodes_.takeUnopened(id);
  require(client_.link(id, nodes_.idOf(parent), name));
  const fuse_entry_param entry{.ino = node, .attr = statOf(inodeOf(id))};
  fuse_reply_entry(request, &entry);
}

void Mount::unlink(fuse_req_t request, Node parent, const char* name) {
  const auto change = changing(parent);
  fuse_reply_err(request, client_.unlink(nodes_.idOf(parent), name));
}

void Mount::rename(fuse_req_t request, Node parent, const char* name, Node new_parent, const char* new_name,
                   unsigned flags) {
  const auto departure = changing(parent);
  const auto arrival = changing(new_parent);
  const Id from = nodes_.idOf(parent);
  const Id to = nodes_.idOf(new_parent);
  if (flags == RENAME_EXCHANGE) return void(fuse_reply_err(request, client_.exchange(from, name, to, new_name)));
  require((flags & ~RENAME_NOREPLACE) != 0 ? EINVAL : 0);
  fuse_reply_err(request, client_.rename(from, name, to, new_name, flags == 0));
}

// An open directory keeps its last page, which takes the kernel many calls to read.
void Mount::openDirectory(fuse_req_t request, Node node, fuse_file_info* info) {
  const Id id = nodes_.idOf(node);
  const Errno error = isKernelsOwn(info) ? 0 : serverWith(id).call(Plain<Op::kOpen>{id});
  require(error == ENOENT ? ESTALE : error);
  auto opened = std::make_unique<OpenDirectory>(Page(), client_.endedLives());
  info->fh = reinterpret_cast<uint64_t>(opened.get());
  nodes_.noteOpened(node, opened->ended_lives);
  if (fuse_reply_open(request, info) != 0) return nodes_.noteClosed(node);
  std::ignore = opened.release();
}

void Mount::readDirectory(fuse_req_t request, Node node, size_t size, off_t offset, fuse_file_info* info) {
  Page& page = directoryOf(info).page;
  auto next =
      std::ranges::find(page.entries, offset, [](const ListedEntry& entry) { return offsetOf(entry.next_cookie); });
  const bool continues = offset != 0 && next != page.entries.end();
  uint64_t cookie = offset == kEndOffset ? kEndCookie : offset;
  if (continues) cookie = page.resume;
  next = continues ? next + 1 : page.entries.end();
  while (next == page.entries.end() && cookie != kEndCookie) {
    Page fresh;
    require(client_.list(nodes_.idOf(node), cookie, kPageEntries, fresh));
    page = std::move(fresh);
    next = page.entries.begin();
    cookie = page.resume;
  }
  Bytes reply(size, '\0');
  size_t used = 0;
  for (; next != page.entries.end(); ++next) {
    struct stat status{};
    status.st_ino = next->entry.id;
    status.st_mode = bitsOf(next->entry.type);
    const size_t needed =
        fuse_add_direntry(request, &reply[used], size - used, next->name.c_str(), &status, offsetOf(next->next_cookie));
    if (needed > size - used) break;
    used += needed;
  }
  fuse_reply_buf(request, reply.data(), used);
}

void Mount::releaseDirectory(fuse_req_t request, Node node, fuse_file_info* info) {
  const std::unique_ptr<OpenDirectory> opened(&directoryOf(info));
  nodes_.noteClosed(node);
  const Id id = nodes_.idOf(node);
  fuse_reply_err(request, isKernelsOwn(info) ? 0 : serverWith(id).call(Plain<Op::kClose>{id}));
}

}  // namespace sheaf::simfs
