// How a plan sees and changes things.

#include "simfs/server/plan.h"

namespace sheaf::simfs {

Errno Plan::run(Op op, ByteView request) {
  local = {};
  remote.clear();
  records.clear();
  switch (op) {
    case Op::kOpenForWriting:
      return openForWriting(valueOf(request));
    case Op::kCloseAfterWriting:
      records.push_back({Record::kClose, time_, valueOf(request)});
      return 0;
    case Op::kCreate:
      return create(decode<Create>(request));
    case Op::kLink:
      return link(decode<Link>(request));
    case Op::kUnlink:
      return unlink(decode<Unlink>(request));
    case Op::kRename:
      return rename(decode<Rename>(request));
    case Op::kSetAttributes:
      return setAttributes(decode<SetAttributes>(request));
    case Op::kSetXattr:
      return setXattr(decode<SetXattr>(request));
    default:
      return ENOSYS;
  }
}

uint32_t Plan::serverOfStripe(Id id, uint32_t stripe) const {
  return (serverOf(id) + stripe) % home_.shape.metadata_servers;
}

Errno Plan::see(uint32_t server, Id id, ByteView name, Sight& sight, bool lock) {
  if (server == home_.server && id != kRenameLock) {
    if (lock ? home_.locks.blocks(id, name) : home_.locks.hides(id, name)) return EAGAIN;
    inspect(home_.names, id, name, sight);
    return sight.error;
  }
  question = {server, id, Bytes(name), lock};
  const auto seen = sights.find(question);
  if (seen == sights.end()) return kNeedsPeer;
  sight = seen->second;
  return sight.error;
}

// Each server has a stripe of it, and so asks no other.
Errno Plan::checkFence(Id fence) const {
  if (fence == 0) return 0;
  if (stripesOf(fence) != home_.shape.metadata_servers) return EINVAL;
  return home_.locks.hides(fence) ? EAGAIN : home_.names.checkDirectory(fence);
}

Errno Plan::getName(Id directory, ByteView name, Entry& entry) {
  if (name.size() > kMaxNameBytes) return ENAMETOOLONG;
  if (name.empty() || name == "." || name == ".." || name.find_first_of(ByteView("/\0", 2)) != ByteView::npos) {
    return EINVAL;
  }
  Sight sight;
  const Errno error = see(serverOfName(directory, name, home_.shape.metadata_servers), directory, name, sight);
  entry = sight.entry;
  return error;
}

Errno Plan::getFreeName(Id directory, ByteView name, Id& dangling) {
  Entry entry;
  if (const Errno error = getName(directory, name, entry)) return error;
  dangling = entry.id;
  return checkFree(entry.id);
}

Errno Plan::checkFree(Id holder) {
  if (holder == 0) return 0;
  if (!wasCreated(holder)) return EEXIST;
  Sight sight;
  const Errno error = getInode(holder, sight);
  return error == ENOENT ? 0 : error == 0 ? EEXIST : error;
}

Errno Plan::getInode(Id id, Sight& sight) {
  if (id == kRenameLock) return ENOENT;
  if (const Errno error = see(serverOfStripe(id, 0), id, {}, sight)) return error;
  Attributes& whole = sight.inode.attributes;
  for (uint32_t stripe = 1; stripe < stripesOf(id); ++stripe) {
    Sight other;
    if (const Errno error = see(serverOfStripe(id, stripe), id, {}, other)) return error;
    whole.mtime = std::max(whole.mtime, other.inode.attributes.mtime);
    whole.ctime = std::max(whole.ctime, other.inode.attributes.ctime);
    sight.empty = sight.empty && other.empty;
  }
  return 0;
}

void Plan::putName(Id directory, ByteView name, Entry entry, Id previous) {
  Effects& effects = effectsOn(serverOfName(directory, name, home_.shape.metadata_servers));
  effects.names.push_back({directory, Bytes(name), entry, previous, time_});
}

void Plan::putInode(InodeEvent inode) {
  inode.attributes.ctime = {time_};
  for (uint32_t stripe = 1; stripe < stripesOf(inode.id); ++stripe) {
    effectsOn(serverOfStripe(inode.id, stripe)).inodes.push_back(inode);
  }
  Effects& first = effectsOn(serverOfStripe(inode.id, 0));
  first.inodes.push_back(std::move(inode));
}

}  // namespace sheaf::simfs
