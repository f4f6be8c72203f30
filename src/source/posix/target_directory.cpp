#include "source/posix/target_directory.h"

#include <xxhash.h>

#include <cstdio>

#include "base/error.h"
#include "source/posix/layouts.h"

namespace sheaf::posix {
namespace {

constexpr uint32_t kSquashedRoot = 65534;
constexpr mode_t kPrivate = S_IRUSR | S_IWUSR;

Bytes plainName(ByteView name) {
  if (!isPlainName(name)) refuseErrno(EINVAL);
  return Bytes(name);
}

mode_t formatOf(FileType type) {
  for (const mode_t format : {S_IFREG, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK}) {
    if (typeOf(format) == type) return format;
  }
  refuseErrno(EINVAL);
}

void refuseIfInexact(int error) {
  if (error != 0) refuse(Outcome::kInexact, error);
}

// Removes a temporary name on the way out.
class Temporary {
 public:
  Temporary(const Node& directory, Bytes name) : directory_(directory), name_(std::move(name)) {}
  Temporary(const Temporary&) = delete;
  Temporary& operator=(const Temporary&) = delete;
  ~Temporary() {
    if (!name_.empty()) ::unlinkat(directory_.fd(), name_.c_str(), 0);
  }
  const Bytes& name() const { return name_; }
  void keep() { name_.clear(); }

 private:
  const Node& directory_;
  Bytes name_;
};

}  // namespace

PosixTargetDirectory::PosixTargetDirectory(TargetRoot& root, const Handle& handle)
    : root_(root), path_(handle.hint), node_(root.open(handle, O_RDONLY | O_DIRECTORY, status_)) {
  start_.may_have_acl = node_.xattr(kDefaultAcl).has_value();
  // Depending on the mount, a new file gets our group or the directory's.
  if (root.volume.traits().local && status_.stx_gid == root.gid) start_.owner = {root.uid, root.gid};
  if (!unfinished() || path_.empty()) root.volume.readLayout(node_, FileType::kDirectory, defaults_);
}

Bytes PosixTargetDirectory::temporaryName(ByteView name) const {
  const std::string& restore = root_.options.restore;
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(name.data(), name.size(), XXH3_64bits(restore.data(), restore.size()));
  return fmt::format(".sheaf-{:016x}{:016x}", hash.high64, hash.low64);
}

Handle PosixTargetDirectory::handleOf(const Node& object, ByteView name) const {
  return {root_.identify(object, object.status(AT_STATX_DONT_SYNC)), joinPath(path_, name)};
}

bool PosixTargetDirectory::mayReplace(const Status& existing, const Attributes& attributes) const {
  if (S_ISDIR(existing.stx_mode)) return false;
  const Overwrite overwrite = root_.options.overwrite;
  if (overwrite == Overwrite::kAlways || overwrite == Overwrite::kIfChanged) return true;
  // A power loss can leave our own file with its name and its time, but without its contents.
  if (unfinished() && timeOf(existing.stx_mtime) == attributes.mtime) return true;
  return overwrite == Overwrite::kIfNewer && attributes.mtime > timeOf(existing.stx_mtime);
}

PosixTargetDirectory::Holder PosixTargetDirectory::holderOf(const Bytes& name, const Attributes& attributes,
                                                            const Contents* contents, Handle& same) const {
  const Node existing = node_.open(name.c_str(), O_PATH);
  if (!existing && errno == ENOENT) return kNobody;
  if (!existing) refuseErrno();
  const Status status = existing.status();
  const bool regular = attributes.type == FileType::kRegular;
  bool equal = false;
  // What cannot be read is not known to be the same.
  std::ignore = Dispatcher::guarded([&] {
    if (!hasAttributes(existing, status, root_.volume, attributes)) return;
    if (!regular || contents == nullptr) {
      equal = !regular || root_.options.overwrite != Overwrite::kAlways;
      return;
    }
    const Node readable = checked(openQuietly(O_RDONLY, [&](int flags) { return existing.reopen(flags); }));
    equal = hasContents(readable, attributes.size, *contents);
  });
  if (equal) {
    same = handleOf(existing, name);
    refuseIfInexact(checkLayout(existing, root_.volume, attributes).error);
    return kSameFile;
  }
  if (!mayReplace(status, attributes)) refuse(Outcome::kExists);
  return kReplaceable;
}

// Empty, with errno set, if the name is taken.
Node PosixTargetDirectory::create(const Bytes& temporary, const Attributes& attributes) const {
  const bool regular = attributes.type == FileType::kRegular;
  if (regular && (attributes.layout.extents.empty() || root_.volume.traits().layouts == nullptr)) {
    return node_.open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL, kPrivate);
  }
  // Opening a file would give it a layout for good.
  const int made =
      attributes.type == FileType::kSymlink
          ? ::symlinkat(attributes.link_target.c_str(), node_.fd(), temporary.c_str())
          : ::mknodat(node_.fd(), temporary.c_str(), formatOf(attributes.type) | kPrivate, attributes.device);
  if (made != 0) return {};
  Node node = checked(openOwn(temporary, attributes));
  if (!regular) return node;
  requestLayout(node, root_.volume, attributes, root_.options.any_servers);
  return node.reopen(O_WRONLY);
}

// Whoever can write to the directory could have swapped the temporary for something that they want
// written to, or given an owner and a mode.
Node PosixTargetDirectory::openOwn(const Bytes& temporary, const Attributes& attributes) const {
  Node node = node_.open(temporary.c_str(), O_PATH);
  if (!node) return node;
  const Status status = node.status(AT_STATX_DONT_SYNC);
  // Some mounts show new files as another user's. Only root can give a file away, and so be misled.
  const bool owned = root_.uid != 0 || status.stx_uid == 0 || status.stx_uid == attributes.uid ||
                     status.stx_uid == kSquashedRoot || root_.volume.traits().type == "fuse";
  if (typeOf(status.stx_mode) != attributes.type || status.stx_nlink > 1 || !owned) refuseErrno(EPERM);
  return node;
}

// Gives a filled temporary its attributes, and closes it.
int PosixTargetDirectory::complete(Node node, const Bytes& name, const Attributes& attributes, const Start& start,
                                   Handle& made) const {
  const LayoutCheck layout = checkLayout(node, root_.volume, attributes);
  root_.placed_anew += layout.placed_anew ? 1 : 0;
  if (!node.pathOnly() && !root_.volume.traits().syncs_as_whole) checked(::fsync(node.fd()));
  const int error = applyAttributes(node, root_.volume, attributes, start);
  made = handleOf(node, name);
  node.close();
  return layout.error != 0 ? layout.error : error;
}

// False if the name is taken, or if another process that does the same has moved the temporary.
bool PosixTargetDirectory::moveIn(const Bytes& temporary, const Bytes& name, bool replace) const {
  const int directory = node_.fd();
  int result = ::renameat2(directory, temporary.c_str(), directory, name.c_str(), replace ? 0 : RENAME_NOREPLACE);
  // Most network filesystems take no flags.
  if (result != 0 && errno == EINVAL && !replace) {
    result = ::linkat(directory, temporary.c_str(), directory, name.c_str(), 0);
    if (result == 0) result = ::unlinkat(directory, temporary.c_str(), 0);
  }
  if (result != 0 && errno != EEXIST && errno != ENOENT) refuseErrno();
  return result == 0;
}

Outcome PosixTargetDirectory::makeFile(ByteView name, const Attributes& attributes, const Contents& contents,
                                       Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    // In a directory of our own the name is nearly always free, and asking would cost a request.
    Holder holder = unfinished() ? kNobody : holderOf(real, attributes, &contents, made);
    if (holder == kSameFile) return;

    Temporary temporary(node_, temporaryName(name));
    Node node = create(temporary.name(), attributes);
    if (!node && errno == EEXIST) {
      ::unlinkat(node_.fd(), temporary.name().c_str(), 0);
      node = create(temporary.name(), attributes);
    }
    if (!node) refuseErrno();
    if (attributes.type == FileType::kRegular) {
      node.write(contents);
      if (endOf(contents) != attributes.size) checked(::ftruncate(node.fd(), static_cast<off_t>(attributes.size)));
    }
    const int error = complete(std::move(node), real, attributes, start_, made);
    if (!moveIn(temporary.name(), real, holder == kReplaceable)) {
      if (holderOf(real, attributes, &contents, made) == kSameFile) return;
      if (!moveIn(temporary.name(), real, true)) refuseErrno();
    }
    temporary.keep();
    refuseIfInexact(error);
  });
}

Outcome PosixTargetDirectory::stage(ByteView name, const Attributes& attributes, Handle& staged) {
  staged = {};
  const Outcome outcome = root_.dispatcher.run([&] {
    Handle same;
    if (holderOf(plainName(name), attributes, nullptr, same) == kSameFile) return;
    const Bytes temporary = temporaryName(name);
    Node node = create(temporary, attributes);
    if (!node && errno == EEXIST) {
      const Node earlier = checked(openOwn(temporary, attributes));
      earlier.setMode(kPrivate);
      if (earlier.status().stx_size == 0) requestLayout(earlier, root_.volume, attributes, root_.options.any_servers);
      node = earlier.reopen(O_WRONLY);
    }
    if (!node || ::ftruncate(node.fd(), static_cast<off_t>(attributes.size)) != 0) {
      const int error = errno;
      ::unlinkat(node_.fd(), temporary.c_str(), 0);
      refuseErrno(error);
    }
    staged = handleOf(node, temporary);
  });
  // publish() will tell of the layout.
  return outcome.code == Outcome::kInexact ? Outcome{} : outcome;
}

Outcome PosixTargetDirectory::publish(ByteView name, const Attributes& attributes, Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    const Bytes temporary = temporaryName(name);
    const Node staged = openOwn(temporary, attributes);
    if (!staged && errno != ENOENT) refuseErrno();
    if (!staged) {
      const Node published = checked(node_.open(real.c_str(), O_PATH));
      const Status status = published.status();
      if (typeOf(status.stx_mode) != attributes.type || status.stx_size != attributes.size) refuse(Outcome::kExists);
      made = handleOf(published, real);
      refuseIfInexact(checkLayout(published, root_.volume, attributes).error);
      return refuseIfInexact(hasAttributes(published, status, root_.volume, attributes) ? 0 : EPERM);
    }
    const Holder holder = holderOf(real, attributes, nullptr, made);
    if (holder == kSameFile) return void(::unlinkat(node_.fd(), temporary.c_str(), 0));
    staged.setMode(kPrivate);
    const int error =
        complete(checked(staged.reopen(O_RDONLY)), real, attributes, {.may_have_acl = start_.may_have_acl}, made);
    if (!moveIn(temporary, real, holder == kReplaceable) && holderOf(real, attributes, nullptr, made) != kSameFile) {
      refuse(Outcome::kExists);
    }
    refuseIfInexact(error);
  });
}

void PosixTargetDirectory::discard(ByteView name) {
  std::ignore = root_.dispatcher.run([&] { ::unlinkat(node_.fd(), temporaryName(name).c_str(), 0); });
}

Outcome PosixTargetDirectory::link(ByteView name, const Handle& existing, const Attributes& attributes) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    Status status;
    const Node file = root_.open(existing, O_PATH, status);
    const auto link_as = [&](const Bytes& as) {
      return ::linkat(AT_FDCWD, file.procPath().c_str(), node_.fd(), as.c_str(), AT_SYMLINK_FOLLOW);
    };
    if (link_as(real) == 0) return;
    if (errno != EEXIST) refuseErrno();
    const Node holder = checked(node_.open(real.c_str(), O_PATH));
    const Status held = holder.status();
    if (root_.identify(holder, held) == existing.id) return;
    if (!mayReplace(held, attributes)) refuse(Outcome::kExists);
    const Temporary temporary(node_, temporaryName(name));
    ::unlinkat(node_.fd(), temporary.name().c_str(), 0);
    checked(link_as(temporary.name()));
    if (!moveIn(temporary.name(), real, true)) refuseErrno();
  });
}

// A directory's striping is fixed when it is made, from its parent's default. Others may be making
// directories here too, so it is made in a nursery of its own and then moved.
void PosixTargetDirectory::createDirectory(const Bytes& name, const Attributes& attributes) const {
  const LayoutFormat* format = root_.volume.traits().layouts;
  const uint32_t stripes = attributes.layout.directory_stripes;
  const auto make = [](const Node& parent, const Bytes& child) {
    if (::mkdirat(parent.fd(), child.c_str(), kUnfinishedMode) != 0 && errno != EEXIST) refuseErrno();
  };
  if (format == nullptr || stripes == defaults_.default_directory_stripes) return make(node_, name);
  const Bytes temporary = temporaryName(name);
  if (!node_.open(name.c_str(), O_PATH)) {
    make(node_, temporary);
    const Node nursery = checked(node_.open(temporary.c_str(), O_RDONLY | O_DIRECTORY));
    format->write(nursery, FileType::kDirectory, {.default_directory_stripes = stripes});
    make(nursery, name);
    // Its own subdirectories are not to inherit that.
    format->write(checked(nursery.open(name.c_str(), O_RDONLY | O_DIRECTORY)), FileType::kDirectory, {});
    checked(::renameat(nursery.fd(), name.c_str(), node_.fd(), name.c_str()));
  }
  ::unlinkat(node_.fd(), temporary.c_str(), AT_REMOVEDIR);
}

Outcome PosixTargetDirectory::makeDirectory(ByteView name, const Attributes& attributes, Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    createDirectory(real, attributes);
    Node child = checked(node_.open(real.c_str(), O_PATH));
    Status status = child.status(AT_STATX_DONT_SYNC);
    if (!S_ISDIR(status.stx_mode)) {
      if (!mayReplace(status, attributes)) refuse(Outcome::kExists);
      checked(::unlinkat(node_.fd(), real.c_str(), 0));
      createDirectory(real, attributes);
      child = checked(node_.open(real.c_str(), O_PATH | O_DIRECTORY));
      status = child.status(AT_STATX_DONT_SYNC);
    }
    // One that an earlier restore closed to its own user is opened again, until it is finished anew.
    const uint32_t mode = status.stx_mode & ALLPERMS;
    if (root_.uid != 0 && mode == attributes.mode && (mode & S_IRWXU) != S_IRWXU) child.setMode(kUnfinishedMode);
    made = {root_.identify(child, status), joinPath(path_, real)};
  });
}

Outcome PosixTargetDirectory::finish(const Attributes& attributes, bool only_if_made) {
  return root_.dispatcher.run([&] {
    const Status status = node_.status();
    const uint32_t mode = status.stx_mode & ALLPERMS & ~S_ISGID;
    // An earlier call may have got as far as the ACL, which sets the mode but for the mark.
    const bool made = mode == kUnfinishedMode || (mode == ((attributes.mode & ACCESSPERMS) | S_ISVTX) &&
                                                  timeOf(status.stx_mtime) == attributes.mtime);
    if (only_if_made && !made) {
      if (!hasAttributes(node_, status, root_.volume, attributes)) refuse(Outcome::kExists);
      return refuseIfInexact(checkLayout(node_, root_.volume, attributes).error);
    }
    Layout layout;
    root_.volume.readLayout(node_, FileType::kDirectory, layout);
    if (layout != attributes.layout) requestLayout(node_, root_.volume, attributes, root_.options.any_servers);
    const int layout_error = checkLayout(node_, root_.volume, attributes).error;
    const int error = applyAttributes(node_, root_.volume, attributes,
                                      {.owner = std::pair(status.stx_uid, status.stx_gid), .may_have_xattrs = !made});
    if (!root_.volume.traits().syncs_as_whole) ::fsync(node_.fd());
    refuseIfInexact(layout_error != 0 ? layout_error : error);
  });
}

}  // namespace sheaf::posix
