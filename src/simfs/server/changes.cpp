// What each change of the namespace means.

#include <algorithm>

#include "simfs/generator/mix.h"
#include "simfs/server/plan.h"

namespace sheaf::simfs {
namespace {

constexpr uint32_t kModeBits = 07777;
constexpr uint32_t kMaxLinks = 65'000;
constexpr uint64_t kDefaultStripeBytes = 1 * kMiB;
constexpr uint64_t kMaxStripeBytes = 4 * kGiB;

Errno checkExtents(const std::vector<LayoutExtent>& extents) {
  if (extents.size() > kMaxExtents || (!extents.empty() && extents.back().end != UINT64_MAX)) return EINVAL;
  uint64_t start = 0;
  for (const LayoutExtent& extent : extents) {
    const bool aligned =
        extent.stripe_size % kStripeAlignment == 0 && (extent.end == UINT64_MAX || extent.end % kStripeAlignment == 0);
    const bool bounded = extent.stripe_size - 1 < kMaxStripeBytes && extent.pool.size() <= kMaxNameBytes &&
                         extent.servers.size() <= kMaxServers;
    if (!aligned || !bounded || extent.end <= start) return EINVAL;
    start = extent.end;
  }
  return 0;
}

Errno checkXattrs(std::vector<Xattr>& xattrs) {
  std::ranges::sort(xattrs);
  if (std::ranges::adjacent_find(xattrs, {}, &Xattr::name) != xattrs.end()) return EINVAL;
  size_t total = 0;
  for (const Xattr& xattr : xattrs) {
    if (xattr.name.empty() || xattr.name.size() > kMaxNameBytes) return ERANGE;
    if (xattr.value.size() > kMaxXattrBytes) return E2BIG;
    total += xattr.name.size() + xattr.value.size();
  }
  return total > kMaxXattrTotalBytes ? ENOSPC : 0;
}

void place(LayoutExtent& extent, uint32_t servers, uint32_t& next_server) {
  extent.stripe_count = std::clamp(extent.stripe_count, 1U, servers);
  const bool exist = std::ranges::all_of(extent.servers, [servers](uint32_t server) { return server < servers; });
  if (exist && extent.servers.size() == extent.stripe_count) return;
  extent.servers.resize(extent.stripe_count);
  for (uint32_t& server : extent.servers) server = next_server++ % servers;
}

Record recordOf(const Rename& request, int64_t time, Id moved, Id victim) {
  return {Record::kRename,         time,  moved, request.directory, Bytes(request.name), request.old_directory,
          Bytes(request.old_name), victim};
}

}  // namespace

Errno Plan::openForWriting(Id id) {
  Sight file;
  if (const Errno error = getInode(id, file)) return error;
  const FileType type = file.inode.attributes.type;
  if (type != FileType::kRegular) return type == FileType::kDirectory ? EISDIR : EINVAL;
  subject = id;
  records.push_back({Record::kOpen, time_, id});
  return 0;
}

Errno Plan::layOut(const Create& request, Attributes& attributes) {
  Layout& layout = attributes.layout;
  const bool is_directory = attributes.type == FileType::kDirectory;
  if (!is_directory && attributes.type != FileType::kRegular) {
    layout = {};
    return 0;
  }
  layout.native.clear();
  if (is_directory ? !request.set_mtime : layout.extents.empty()) {
    Sight parent;
    if (const Errno error = see(home_.server, request.directory, {}, parent, false)) return error;
    const Layout& defaults = parent.inode.attributes.layout;
    if (layout.extents.empty()) layout.extents = defaults.extents;
    if (layout.directory_stripes == 0) layout.directory_stripes = defaults.default_directory_stripes;
    if (layout.default_directory_stripes == 0) layout.default_directory_stripes = defaults.default_directory_stripes;
  }
  if (const Errno error = checkExtents(layout.extents)) return error;
  layout.directory_stripes = std::min(layout.directory_stripes, home_.shape.metadata_servers);
  if (layout.directory_stripes == 1) layout.directory_stripes = 0;
  if (is_directory) return 0;
  layout.directory_stripes = layout.default_directory_stripes = 0;
  if (layout.extents.empty()) layout.extents.push_back({UINT64_MAX, kDefaultStripeBytes, 1});
  for (LayoutExtent& extent : layout.extents) place(extent, home_.shape.data_servers, home_.counters.data_server);
  return 0;
}

Errno Plan::create(const Create& request) {
  InodeEvent made{.attributes = decode<Attributes>(request.attributes)};
  Attributes& attributes = made.attributes;
  const FileType type = attributes.type;
  if (type == FileType::kUnknown || type > FileType::kBlock) return EINVAL;
  if (type != FileType::kSymlink) attributes.link_target.clear();
  if (attributes.link_target.size() > kMaxLinkTargetBytes) return ENAMETOOLONG;
  if (const Errno error = checkXattrs(attributes.xattrs)) return error;
  if (const Errno error = checkFence(request.fence)) return error;
  Id replaced = 0;
  if (const Errno error = getFreeName(request.directory, request.name, replaced)) return error;
  const bool stays_here = attributes.layout.native == kOnParentsServer;
  if (const Errno error = layOut(request, attributes)) return error;
  attributes.mode &= kModeBits;
  attributes.links = 1;
  attributes.size = 0;
  attributes.mtime = {request.set_mtime ? attributes.mtime.seconds : time_};
  extra_operations = attributes.xattrs.size();

  if (!serial_) serial_ = uint64_t{home_.server} << kCounterBits | home_.counters.objects++;
  if (type == FileType::kDirectory) {
    const uint32_t stripes = std::max(1U, attributes.layout.directory_stripes);
    const uint32_t server = stays_here ? home_.server : below(mix(*serial_ + 1), home_.shape.metadata_servers);
    made.id = makeId(*serial_, true, server, stripes);
    made.parent = request.directory;
  } else {
    made.id = makeId(*serial_, true, home_.server);
  }
  subject = made.id;
  putName(request.directory, request.name, {made.id, type}, replaced);
  records.push_back({Record::kCreate, time_, made.id, request.directory, Bytes(request.name)});
  if (request.open) records.push_back({Record::kOpen, time_, made.id});
  putInode(std::move(made));
  return 0;
}

Errno Plan::link(const Link& request) {
  Id replaced = 0;
  if (const Errno error = getFreeName(request.directory, request.name, replaced)) return error;
  Sight file;
  if (const Errno error = getInode(request.id, file)) return error;
  if (file.inode.attributes.type == FileType::kDirectory) return EPERM;
  if (++file.inode.attributes.links > kMaxLinks) return EMLINK;
  putName(request.directory, request.name, {request.id, file.inode.attributes.type}, replaced);
  putInode(std::move(file.inode));
  records.push_back({Record::kLink, time_, request.id, request.directory, Bytes(request.name)});
  return 0;
}

Errno Plan::dropLink(Id id) {
  Sight object;
  // A name that a loss of power has left without its object can still be removed.
  if (const Errno error = getInode(id, object)) return error == ENOENT ? 0 : error;
  if (object.inode.attributes.type == FileType::kDirectory && !object.empty) return ENOTEMPTY;
  --object.inode.attributes.links;
  putInode(std::move(object.inode));
  return 0;
}

Errno Plan::unlink(const Unlink& request) {
  const auto [directory, name, fence] = request;
  if (const Errno error = checkFence(fence)) return error;
  Entry entry;
  if (const Errno error = getName(directory, name, entry)) return error;
  if (entry.id == 0) return ENOENT;
  if (const Errno error = dropLink(entry.id)) return error;
  putName(directory, name, {}, entry.id);
  records.push_back({Record::kUnlink, time_, entry.id, 0, {}, directory, Bytes(name)});
  return 0;
}

// Parents change only under the rename lock, so the ancestors need no locks of their own.
Errno Plan::refuseLoop(Id moved, Id parent) {
  Sight sight;
  if (const Errno error = see(0, kRenameLock, {}, sight)) return error;
  for (Id ancestor = parent; ancestor != 0; ancestor = sight.inode.parent) {
    if (ancestor == moved) return EINVAL;
    if (const Errno error = see(serverOfStripe(ancestor, 0), ancestor, {}, sight, false)) return error;
  }
  return 0;
}

Errno Plan::rename(const Rename& request) {
  Entry victim;
  Entry moved;
  if (const Errno error = getName(request.directory, request.name, victim)) return error;
  if (const Errno error = getName(request.old_directory, request.old_name, moved)) return error;
  if (moved.id == 0) return ENOENT;
  if (const Errno error = request.if_taken == Rename::kFail ? checkFree(victim.id) : 0) return error;
  if (victim.id == moved.id) return 0;
  if (request.if_taken == Rename::kExchange) return exchange(request, moved, victim);
  const bool is_directory = moved.type == FileType::kDirectory;
  const bool changes_parent = is_directory && request.directory != request.old_directory;
  if (changes_parent) {
    if (const Errno error = refuseLoop(moved.id, request.directory)) return error;
  }
  if (victim.id != 0) {
    const Errno mismatch = is_directory != (victim.type == FileType::kDirectory) ? checkFree(victim.id) : 0;
    if (mismatch != 0) return mismatch != EEXIST ? mismatch : is_directory ? ENOTDIR : EISDIR;
    if (const Errno error = dropLink(victim.id)) return error;
  }
  Sight object;
  if (const Errno error = getInode(moved.id, object)) return error;
  if (is_directory) object.inode.parent = request.directory;
  putInode(std::move(object.inode));
  putName(request.old_directory, request.old_name, {}, moved.id);
  putName(request.directory, request.name, moved, victim.id);
  records.push_back(recordOf(request, time_, moved.id, victim.id));
  return 0;
}

Errno Plan::exchange(const Rename& request, Entry moved, Entry other) {
  if (other.id == 0) return ENOENT;
  for (const Entry entry : {moved, other}) {
    if (entry.type == FileType::kDirectory) return EINVAL;
    Sight object;
    if (const Errno error = getInode(entry.id, object)) return error;
    putInode(std::move(object.inode));
  }
  putName(request.old_directory, request.old_name, other, moved.id);
  putName(request.directory, request.name, moved, other.id);
  records.push_back(recordOf(request, time_, moved.id, other.id));
  records.push_back({Record::kLink, time_, other.id, request.old_directory, Bytes(request.old_name)});
  return 0;
}

Errno Plan::setAttributes(const SetAttributes& request) {
  Sight object;
  if (const Errno error = getInode(request.id, object)) return error;
  const AttributeChange& change = request.change;
  Attributes& attributes = object.inode.attributes;
  attributes.mode = change.mode.value_or(attributes.mode) & kModeBits;
  attributes.uid = change.uid.value_or(attributes.uid);
  attributes.gid = change.gid.value_or(attributes.gid);
  attributes.project = change.project.value_or(attributes.project);
  attributes.mtime.seconds = change.mtime.value_or(attributes.mtime.seconds);
  if (change.layout && attributes.type == FileType::kDirectory) {
    if (const Errno error = checkExtents(change.layout->extents)) return error;
    attributes.layout.extents = change.layout->extents;
    attributes.layout.default_directory_stripes = change.layout->default_directory_stripes;
  }
  putInode(std::move(object.inode));
  records.push_back({Record::kAttributes, time_, request.id});
  return 0;
}

Errno Plan::setXattr(const SetXattr& request) {
  Sight object;
  if (const Errno error = getInode(request.id, object)) return error;
  std::vector<Xattr>& xattrs = object.inode.attributes.xattrs;
  const bool existed = std::erase_if(xattrs, [&](const Xattr& xattr) { return xattr.name == request.name; }) > 0;
  if (!request.value && !existed) return ENODATA;
  if (request.value) xattrs.push_back({Bytes(request.name), Bytes(*request.value)});
  if (const Errno error = checkXattrs(xattrs)) return error;
  putInode(std::move(object.inode));
  records.push_back({Record::kAttributes, time_, request.id});
  return 0;
}

}  // namespace sheaf::simfs
