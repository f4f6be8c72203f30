#include "target/posix/target_directory.h"

#include <cstdio>

#include "base/error.h"
#include "posix/layouts.h"

namespace sheaf::posix {
namespace {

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

PosixTargetDirectory::PosixTargetDirectory(TargetRoot& root, const Handle& handle, Workshop workshop)
    : root_(root),
      workshop_(workshop),
      annexed_(handle.hint.starts_with('/') || root.options.attempt.empty()),
      path_(pathOf(handle)),
      node_(root.open(handle, O_RDONLY | O_DIRECTORY, status_)) {
  if (!unfinished() || path_.empty()) root.volume.readLayout(node_, FileType::kDirectory, defaults_);
}

const Workshops::Bench& PosixTargetDirectory::bench() {
  if (!bench_) bench_ = annexed_ ? root_.workshops.annex(workshop_, node_, path_) : root_.workshops.bench(workshop_);
  return *bench_;
}

Handle PosixTargetDirectory::handleOf(const Node& object, ByteView name) const {
  return {root_.identify(object, object.status(AT_STATX_DONT_SYNC)), joinPath(path_, name)};
}

bool PosixTargetDirectory::mayReplace(const Status& existing, const Attributes& attributes) const {
  if (S_ISDIR(existing.stx_mode)) return false;
  // A power loss can leave our own file with its name and its time, but without its contents.
  if (unfinished() && timeOf(existing.stx_mtime) == attributes.mtime) return true;
  return replaces(root_.options.overwrite, {attributes.mtime, timeOf(existing.stx_mtime)});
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
      equal = !regular || !replaces(root_.options.overwrite, {.alike = true});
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

Node PosixTargetDirectory::create(const Bytes& temporary, const Attributes& attributes) {
  const Node& in = bench().node;
  const bool regular = attributes.type == FileType::kRegular;
  if (regular && (attributes.layout.extents.empty() || root_.volume.traits().layouts == nullptr)) {
    return checked(in.open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL, kPrivate));
  }
  // Opening a file would give it a layout for good.
  checked(attributes.type == FileType::kSymlink
              ? ::symlinkat(attributes.link_target.c_str(), in.fd(), temporary.c_str())
              : ::mknodat(in.fd(), temporary.c_str(), formatOf(attributes.type) | kPrivate, attributes.device));
  Node node = checked(in.open(temporary.c_str(), O_PATH));
  if (!regular) return node;
  requestLayout(node, root_.volume, attributes, root_.options.any_servers);
  return checked(node.reopen(O_WRONLY));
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

// False if the name is taken, or the temporary is gone.
bool PosixTargetDirectory::moveIn(const Node& from, const Bytes& temporary, const Bytes& name, bool replace) const {
  // An annex outlasts its workshop.
  if (annexed_ && replace) root_.workshops.refuseIfCleared(workshop_);
  // A rename between two directories takes a lock on the whole filesystem, and a link does not.
  int result = replace ? ::renameat(from.fd(), temporary.c_str(), node_.fd(), name.c_str())
                       : ::linkat(from.fd(), temporary.c_str(), node_.fd(), name.c_str(), 0);
  if (result == 0 && !replace) ::unlinkat(from.fd(), temporary.c_str(), 0);
  // Some filesystems have no links, or no more for this file, and others take no flags for a rename.
  if (result != 0 && !replace && (errno == EPERM || errno == EMLINK || errno == ENOTSUP || errno == ENOSYS)) {
    result = ::renameat2(from.fd(), temporary.c_str(), node_.fd(), name.c_str(), RENAME_NOREPLACE);
  }
  if (result != 0 && errno != EEXIST && errno != ENOENT) refuseErrno();
  return result == 0;
}

Outcome PosixTargetDirectory::makeFile(ByteView name, const Attributes& attributes, const Contents& contents,
                                       Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    // In a directory of our own the name is nearly always free, and asking would cost a request.
    const Holder holder = unfinished() && !annexed_ ? kNobody : holderOf(real, attributes, &contents, made);
    if (holder == kSameFile) return;

    const Node& from = bench().node;
    Temporary temporary(from, root_.workshops.freshName());
    Node node = create(temporary.name(), attributes);
    if (attributes.type == FileType::kRegular) {
      node.write(contents);
      if (endOf(contents) != attributes.size) checked(::ftruncate(node.fd(), static_cast<off_t>(attributes.size)));
    }
    const int error = complete(std::move(node), real, attributes, start(), made);
    if (!moveIn(from, temporary.name(), real, holder == kReplaceable)) {
      if (holderOf(real, attributes, &contents, made) == kSameFile) return;
      if (!moveIn(from, temporary.name(), real, true)) refuseErrno();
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
    Temporary temporary(bench().node, root_.workshops.freshName());
    const Node node = create(temporary.name(), attributes);
    checked(::ftruncate(node.fd(), static_cast<off_t>(attributes.size)));
    staged = {root_.identify(node, node.status(AT_STATX_DONT_SYNC)), joinPath(bench().path, temporary.name())};
    temporary.keep();
  });
  // publish() will tell of the layout.
  return outcome.code == Outcome::kInexact ? Outcome{} : outcome;
}

void PosixTargetDirectory::findPublished(const Bytes& name, const Attributes& attributes, const Handle& staged,
                                         Handle& made) const {
  const Node published = checked(node_.open(name.c_str(), O_PATH));
  made = handleOf(published, name);
  // A late write may have come between its attributes and its name.
  if (made.id == staged.id) setTime(published, attributes.mtime);
  const Status status = published.status();
  if (typeOf(status.stx_mode) != attributes.type || status.stx_size != attributes.size) refuse(Outcome::kExists);
  refuseIfInexact(checkLayout(published, root_.volume, attributes).error);
  refuseIfInexact(hasAttributes(published, status, root_.volume, attributes) ? 0 : EPERM);
}

Outcome PosixTargetDirectory::publish(ByteView name, const Attributes& attributes, const Handle& staged, Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    Node file;
    Status status;
    const Outcome opened = Dispatcher::guarded([&] {
      if (staged.id) file = root_.open(staged, O_PATH, status);
    });
    if (opened.code == Outcome::kFailed) refuseErrno(opened.error);
    // With two names it was moved in by way of a link.
    if (!file || status.stx_nlink > 1) return findPublished(real, attributes, staged, made);

    const Holder holder = holderOf(real, attributes, nullptr, made);
    if (holder == kSameFile) return;
    // An earlier call may have got as far as the mode.
    if (root_.uid != 0) file.setMode(kPrivate);
    const int error =
        complete(checked(file.reopen(O_RDONLY)), real, attributes,
                 {.owner = std::pair(status.stx_uid, status.stx_gid), .may_have_acl = start().may_have_acl}, made);
    const size_t slash = staged.hint.rfind('/');
    const Node from = checked(root_.node.openBeneath(staged.hint.substr(0, slash), O_PATH | O_DIRECTORY));
    if (!moveIn(from, staged.hint.substr(slash + 1), real, holder == kReplaceable)) {
      if (errno == EEXIST && holderOf(real, attributes, nullptr, made) != kSameFile) refuse(Outcome::kExists);
      return findPublished(real, attributes, staged, made);
    }
    setTime(file, attributes.mtime);  // as in findPublished()
    refuseIfInexact(error);
  });
}

Outcome PosixTargetDirectory::link(ByteView name, const Handle& existing, const Attributes& attributes) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    // From there a late walker could replace the file by a copy, which would lack this name.
    if (workshop_ == Workshop::kLinks) root_.workshops.removeAnnexBeside(Workshop::kFiles, pathOf(existing));
    Status status;
    const Node file = root_.open(existing, O_PATH, status);
    const auto look = [&] {
      const Node holder = node_.open(real.c_str(), O_PATH);
      if (!holder && errno == ENOENT) return kNobody;
      if (!holder) refuseErrno();
      const Status held = holder.status();
      if (root_.identify(holder, held) == existing.id) return kSameFile;
      if (!mayReplace(held, attributes)) refuse(Outcome::kExists);
      return kReplaceable;
    };
    // As in makeFile().
    const Holder holder = unfinished() && !annexed_ ? kNobody : look();
    if (holder == kSameFile) return;

    const Node& from = bench().node;
    Temporary temporary(from, root_.workshops.freshName());
    if (::linkat(AT_FDCWD, file.procPath().c_str(), from.fd(), temporary.name().c_str(), AT_SYMLINK_FOLLOW) != 0) {
      if (const int error = errno; look() != kSameFile) refuseErrno(error);
    } else if (moveIn(from, temporary.name(), real, holder == kReplaceable)) {
      // A rename onto another name of the same file does nothing.
      if (holder != kReplaceable) temporary.keep();
    } else if (look() != kSameFile && !moveIn(from, temporary.name(), real, true)) {
      refuseErrno();
    }
  });
}

// A directory's striping is fixed when it is made, from its parent's default. Others may be making
// directories here too, so it is made in a nursery of its own and then moved.
void PosixTargetDirectory::createDirectory(const Bytes& name, const Attributes& attributes) {
  const LayoutFormat* format = root_.volume.traits().layouts;
  const uint32_t stripes = attributes.layout.directory_stripes;
  const auto make = [](const Node& parent, const Bytes& child) {
    if (::mkdirat(parent.fd(), child.c_str(), kUnfinishedMode) != 0 && errno != EEXIST) refuseErrno();
  };
  if (format == nullptr || stripes == defaults_.default_directory_stripes) return make(node_, name);
  if (node_.open(name.c_str(), O_PATH)) return;
  const Node& in = bench().node;
  const Bytes temporary = root_.workshops.freshName();
  make(in, temporary);
  const Node nursery = checked(in.open(temporary.c_str(), O_RDONLY | O_DIRECTORY));
  format->write(nursery, FileType::kDirectory, {.default_directory_stripes = stripes});
  make(nursery, name);
  // Its own subdirectories are not to inherit that.
  format->write(checked(nursery.open(name.c_str(), O_RDONLY | O_DIRECTORY)), FileType::kDirectory, {});
  int moved = ::renameat2(nursery.fd(), name.c_str(), node_.fd(), name.c_str(), RENAME_NOREPLACE);
  if (moved != 0 && errno == EINVAL) moved = ::renameat(nursery.fd(), name.c_str(), node_.fd(), name.c_str());
  if (moved != 0 && errno != EEXIST && errno != ENOTEMPTY) refuseErrno();
  ::unlinkat(in.fd(), temporary.c_str(), AT_REMOVEDIR);
}

Outcome PosixTargetDirectory::makeDirectory(ByteView name, const Attributes& attributes, Handle& made) {
  return root_.dispatcher.run([&] {
    const Bytes real = plainName(name);
    createDirectory(real, attributes);
    Node child = checked(node_.open(real.c_str(), O_PATH));
    Status status = child.status(AT_STATX_DONT_SYNC);
    if (!S_ISDIR(status.stx_mode)) {
      if (!mayReplace(status, attributes)) refuse(Outcome::kExists);
      // Another process may have put the directory there by now, which this leaves alone.
      if (::unlinkat(node_.fd(), real.c_str(), 0) != 0 && errno != EISDIR && errno != ENOENT) refuseErrno();
      createDirectory(real, attributes);
      child = checked(node_.open(real.c_str(), O_PATH | O_DIRECTORY));
      status = child.status(AT_STATX_DONT_SYNC);
    }
    // One that an earlier restore closed to its own user is opened again, until it is finished anew.
    const uint32_t mode = status.stx_mode & ALLPERMS;
    if (root_.uid != 0 && mode == attributes.mode && (mode & S_IRWXU) != S_IRWXU) {
      root_.workshops.refuseIfCleared(workshop_);
      child.setMode(kUnfinishedMode);
    }
    const bool annexed = annexed_ || (mode & ~S_ISGID) != kUnfinishedMode;
    made = {root_.identify(child, status), (annexed ? "/" : "") + joinPath(path_, real)};
  });
}

Outcome PosixTargetDirectory::finish(const Attributes& attributes, bool only_if_made) {
  return root_.dispatcher.run([&] {
    if (annexed_) root_.workshops.removeAnnexes(node_);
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
