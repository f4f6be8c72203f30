#include <algorithm>

#include "base/error.h"
#include "simfs/client/protocol.h"
#include "source/simfs/connection.h"
#include "target/simfs/simfs.h"
#include "target/simfs/workshops.h"

namespace sheaf {
namespace {

using simfs::Access;
using simfs::Batch;
using simfs::Errno;
using simfs::Id;

// Far more than the servers have slots for: requests that wait together share a system call.
constexpr size_t kCallsInFlight = 2048;
// The hint of a directory that may have been there before. Its names are likely to be taken, so they
// are looked up before anything is made for them.
constexpr const char* kMayBeInUse = "in use";

bool sameShape(const LayoutExtent& a, const LayoutExtent& b) {
  return a.end == b.end && a.stripe_size == b.stripe_size && a.stripe_count == b.stripe_count && a.pool == b.pool;
}

// Whether `made` is the saved layout but for its servers. Where nothing was saved, anything is.
bool takesLayout(const Layout& saved, const Layout& made) {
  return saved.native.empty() && saved.directory_stripes == made.directory_stripes &&
         saved.default_directory_stripes == made.default_directory_stripes &&
         (saved.extents.empty() || std::ranges::equal(saved.extents, made.extents, sameShape));
}

Outcome exactIf(bool exact) { return exact ? Outcome{} : Outcome{Outcome::kInexact, EINVAL}; }

// Whether `found` is what a restore of `saved` leaves, as far as a stat can tell. simfs keeps whole seconds.
bool looksRestored(const Attributes& saved, const Attributes& found) {
  const auto facts = [](const Attributes& a) {
    return std::tie(a.type, a.mode, a.uid, a.gid, a.project, a.size, a.device, a.mtime.seconds, a.link_target,
                    a.xattrs);
  };
  return facts(saved) == facts(found);
}

class SimfsTarget final : public Target {
 public:
  SimfsTarget(const TargetOptions& options, const simfs::Url& url, Network& network)
      : options_(options), connection_(url.address, {.network = &network}), workshops_(connection_, options_, root_) {
    if (const Errno error = makeRoot(url.path)) failSystem("cannot open the target " + options.location, error);
  }

  Handle root() const override { return {connection_.objectId(root_), kMayBeInUse}; }
  size_t width() const override { return kCallsInFlight; }
  Outcome openDirectory(const Handle& handle, Workshop workshop, std::unique_ptr<TargetDirectory>& directory) override;
  void keepOnly(const std::string& attempt) override { workshops_.keepOnly(attempt); }
  bool cleared(Workshop workshop) override { return workshops_.find(workshop) == 0; }
  void clear(Workshop workshop) override { workshops_.clear(workshop); }
  void sync() override { connection_.sync(); }
  uint64_t filesPlacedAnew() const override { return placed_anew_; }

  std::string begin() override {
    simfs::Page page;
    Errno error = connection_.list(root_, 0, kEntriesToTellEmpty, page);
    const bool empty = countsAsEmpty(page.entries) && page.resume == simfs::kEndCookie;
    if (error == 0 && empty) error = connection_.setAttributes(root_, {.mode = kUnfinishedMode});
    if (error != 0) failSystem("cannot prepare the target " + options_.location, error);
    options_.attempt = randomName();
    workshops_.make();
    sync();
    return options_.attempt;
  }

  // No write moves the mtime.
  Outcome write(const Handle& staged, const Contents& contents, Time /*mtime*/) override {
    simfs::File file;
    const Errno error = connection_.open(connection_.localId(staged.id), Access::kWrite, file);
    return outcomeOf(error != 0 ? error : fillAndClose(file, contents, 0));
  }

 private:
  friend class SimfsTargetDirectory;

  Errno makeRoot(ByteView path) {
    root_ = connection_.cluster().root;
    while (!path.empty()) {
      path.remove_prefix(1);
      const ByteView name = path.substr(0, path.find('/'));
      path.remove_prefix(name.size());
      if (name.empty()) continue;
      simfs::File made;
      Attributes attributes{.type = FileType::kDirectory, .mode = 0755};
      if (path.find_first_not_of('/') == ByteView::npos) attributes.layout = options_.root_layout;
      Errno error = connection_.create(root_, name, attributes, false, Access::kRead, made);
      // Finishing the directory reports what it lacks.
      if (error == EINVAL) {
        attributes.layout = {};
        error = connection_.create(root_, name, attributes, false, Access::kRead, made);
      }
      if (error != 0 && error != EEXIST) return error;
      simfs::Entry entry;
      if (error = connection_.lookUp(root_, name, entry); error != 0) return error;
      if (entry.type != FileType::kDirectory) return ENOTDIR;
      root_ = entry.id;
    }
    return 0;
  }

  // Writes the contents, and makes the file at least `size` long.
  Errno fillAndClose(const simfs::File& file, const Contents& contents, uint64_t size) {
    Batch batch(connection_);
    ByteView rest = contents.bytes;
    uint64_t end = 0;
    for (const Span& span : contents.spans) {
      batch.write(file, span.offset, rest.substr(0, span.size), true);
      rest.remove_prefix(span.size);
      if (span.size > 0) end = span.offset + span.size;
    }
    if (end < size) batch.truncate(file, size, true);
    const Errno error = batch.wait();
    // The close is what the change log shows of the writes, so it must follow them.
    batch.close(file);
    const Errno closed = batch.wait();
    return error != 0 ? error : closed;
  }

  TargetOptions options_;
  SimfsConnection connection_;
  Id root_ = 0;
  SimfsWorkshops workshops_;
  uint64_t placed_anew_ = 0;
};

class SimfsTargetDirectory final : public TargetDirectory {
 public:
  SimfsTargetDirectory(SimfsTarget& target, const Handle& handle, Id workshop)
      : target_(target),
        connection_(target.connection_),
        id_(connection_.localId(handle.id)),
        workshop_(workshop),
        in_use_(!handle.hint.empty()) {}

  Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) override {
    const Attributes unfinished{.type = FileType::kDirectory, .mode = kUnfinishedMode, .layout = attributes.layout};
    simfs::File directory;
    Errno error = create(id_, name, unfinished, directory);
    // The second look is for another process that replaces the same file.
    for (int look = 0; error == EEXIST && look < 2; ++look) {
      const Occupant occupant = inspect(name, attributes);
      made = {connection_.objectId(occupant.entry.id), kMayBeInUse};
      if (occupant.error == 0 && occupant.entry.type == FileType::kDirectory) return {};
      if (occupant.error == 0 && !occupant.replace) return {Outcome::kExists};
      error = occupant.error != 0 ? occupant.error : removeFile(name);
      if (error == 0 || error == ENOENT || error == ENOTDIR) error = create(id_, name, unfinished, directory);
    }
    made = {connection_.objectId(directory.id)};
    return outcomeOf(error);
  }

  Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override {
    if (in_use_) {
      const Occupant occupant = inspect(name, attributes);
      if (occupant.error != ENOENT && !occupant.replace) return accept(occupant, attributes, made);
    }
    simfs::File file;
    const Bytes temporary = temporaryName(name);
    Errno error = prepare(temporary, attributes, contents, file);
    if (error == 0) return giveName(temporary, name, attributes, file, made);
    connection_.unlink(workshop_, temporary);
    return outcomeOf(error);
  }

  Outcome stage(ByteView name, const Attributes& attributes, Handle& staged) override {
    staged = {};
    const Occupant occupant = inspect(name, attributes);
    if (occupant.error != ENOENT && !occupant.replace) return occupant.outcome();
    simfs::File file;
    const Bytes temporary = temporaryName(name);
    const Errno error = prepare(temporary, attributes, {}, file);
    staged = {connection_.objectId(file.id), temporary};
    return outcomeOf(error);
  }

  Outcome publish(ByteView name, const Attributes& attributes, const Handle& staged, Handle& made) override {
    simfs::Inode file;
    const Errno error = staged.id ? connection_.getAttributes(connection_.localId(staged.id), file) : ENOENT;
    if (error == ENOENT) return accept(inspect(name, attributes), attributes, made);
    return error == 0 ? giveName(staged.hint, name, attributes, file, made) : outcomeOf(error);
  }

  Outcome link(ByteView name, const Handle& existing, const Attributes& attributes) override {
    const Id file = connection_.localId(existing.id);
    const Bytes temporary = temporaryName(name);
    if (const Errno error = connection_.link(file, workshop_, temporary)) return outcomeOf(error);
    const Errno error = connection_.rename(workshop_, temporary, id_, name, false);
    if (error == 0) return {};
    const Outcome outcome = error == EEXIST ? linkOver(temporary, name, file, attributes) : outcomeOf(error);
    connection_.unlink(workshop_, temporary);
    return outcome;
  }

  Outcome finish(const Attributes& attributes, bool only_if_made) override {
    simfs::Inode before;
    Errno error = connection_.getAttributes(id_, before);
    if (error == 0 && before.more_xattrs) error = connection_.getXattrs(id_, before.attributes.xattrs);
    if (error != 0) return outcomeOf(error);
    if (only_if_made && before.attributes.mode != kUnfinishedMode && !looksRestored(attributes, before.attributes)) {
      return {Outcome::kExists};
    }
    Layout layout = before.attributes.layout;
    if (layout != attributes.layout) {
      simfs::Inode after;
      error = connection_.setAttributes(id_, {.layout = attributes.layout});
      if (error == 0 || error == EINVAL) error = connection_.getAttributes(id_, after);
      layout = after.attributes.layout;
    }
    if (error == 0) error = setAttributes(before, attributes);
    return error == 0 ? exactIf(takesLayout(attributes.layout, layout)) : outcomeOf(error);
  }

 private:
  // What holds a name that the restore wants.
  struct Occupant {
    Errno error = 0;
    simfs::Entry entry;
    Layout layout;
    Time mtime;
    bool restored = false;
    bool replace = false;

    // Of leaving it as it is.
    Outcome outcome() const { return error == 0 && !restored ? Outcome{Outcome::kExists} : outcomeOf(error); }
  };

  Occupant inspect(ByteView name, const Attributes& saved) {
    Occupant occupant;
    Attributes found;
    occupant.error = connection_.lookUp(id_, name, occupant.entry);
    if (occupant.error != 0 || occupant.entry.type == FileType::kDirectory) return occupant;
    occupant.error = connection_.stat(occupant.entry.id, found);
    if (occupant.error != 0) return occupant;
    occupant.restored = looksRestored(saved, found);
    occupant.layout = std::move(found.layout);
    occupant.mtime = found.mtime;
    occupant.replace = mayReplace(saved, found.mtime, occupant.restored);
    return occupant;
  }

  Outcome linkOver(ByteView temporary, ByteView name, Id file, const Attributes& saved) {
    const Occupant occupant = inspect(name, saved);
    if (occupant.error != 0 || occupant.entry.id == file) return outcomeOf(occupant.error);
    // A separate copy is not what was saved, however alike it looks.
    if (occupant.entry.type == FileType::kDirectory || !mayReplace(saved, occupant.mtime, false)) {
      return {Outcome::kExists};
    }
    return outcomeOf(connection_.rename(workshop_, temporary, id_, name));
  }

  bool mayReplace(const Attributes& saved, Time found, bool alike) const {
    return replaces(target_.options_.overwrite, {{saved.mtime.seconds}, found, alike});
  }

  Bytes temporaryName(ByteView name) { return target_.workshops_.freshName(workshop_, id_, name); }

  // An unlink that came late would remove the directory that has taken the name. A rename onto a file cannot.
  Errno removeFile(ByteView name) {
    const Bytes temporary = temporaryName(name);
    simfs::File unused;
    Errno error = create(workshop_, temporary, {.type = FileType::kFifo}, unused);
    if (error == 0) error = connection_.rename(id_, name, workshop_, temporary);
    connection_.unlink(workshop_, temporary);
    return error;
  }

  // A layout that simfs refuses is left out, which the comparison afterwards notices.
  Errno create(Id parent, ByteView name, const Attributes& attributes, simfs::File& made,
               Access access = Access::kRead) {
    const bool any_servers = target_.options_.any_servers;
    Errno error = any_servers ? EINVAL : connection_.create(parent, name, attributes, true, access, made);
    if (error != EINVAL) return error;
    Attributes looser = attributes;
    for (LayoutExtent& extent : looser.layout.extents) extent.servers.clear();
    error = connection_.create(parent, name, looser, true, access, made);
    looser.layout = {};
    return error != EINVAL ? error : connection_.create(parent, name, looser, true, access, made);
  }

  Errno prepare(ByteView temporary, const Attributes& attributes, const Contents& contents, simfs::File& file) {
    if (attributes.type != FileType::kRegular) return create(workshop_, temporary, attributes, file);
    std::optional<Attributes> inheriting;
    if (attributes.layout.extents.empty() && in_use_) {
      simfs::Inode directory;
      if (const Errno error = connection_.getAttributes(id_, directory)) return error;
      inheriting.emplace(attributes).layout.extents = directory.attributes.layout.extents;
    }
    const bool empty = attributes.size == 0;
    const Errno error = create(workshop_, temporary, inheriting ? *inheriting : attributes, file,
                               empty ? Access::kRead : Access::kWrite);
    return error == 0 && !empty ? target_.fillAndClose(file, contents, attributes.size) : error;
  }

  // The mode comes last, since it ends a directory's time as unfinished.
  Errno setAttributes(const simfs::Inode& inode, const Attributes& saved) {
    const std::vector<Xattr>& present = inode.attributes.xattrs;
    for (const Xattr& xattr : present) {
      if (std::ranges::binary_search(saved.xattrs, xattr.name, {}, &Xattr::name)) continue;
      const Errno error = connection_.setXattr(inode.id, xattr.name, std::nullopt);
      if (error != 0 && error != ENODATA) return error;
    }
    for (const Xattr& xattr : saved.xattrs) {
      if (std::ranges::binary_search(present, xattr)) continue;
      if (const Errno error = connection_.setXattr(inode.id, xattr.name, xattr.value)) return error;
    }
    return connection_.setAttributes(inode.id, {saved.mode, saved.uid, saved.gid, saved.project, saved.mtime.seconds});
  }

  Outcome giveName(ByteView temporary, ByteView name, const Attributes& saved, const simfs::Inode& file, Handle& made) {
    Errno error = connection_.rename(workshop_, temporary, id_, name, false);
    if (error == EEXIST || error == ENOENT) {
      const Occupant occupant = inspect(name, saved);
      if (error == ENOENT || !occupant.replace) {
        connection_.unlink(workshop_, temporary);
        return accept(occupant, saved, made);
      }
      error = connection_.rename(workshop_, temporary, id_, name);
    }
    if (error == 0) return report(saved, file, made);
    connection_.unlink(workshop_, temporary);
    return outcomeOf(error);
  }

  Outcome accept(const Occupant& occupant, const Attributes& saved, Handle& made) {
    if (!occupant.outcome().ok()) return occupant.outcome();
    return report(saved, {occupant.entry.id, {.layout = occupant.layout}}, made);
  }

  // `file` is what a server told of the object, so its layout has been read back.
  Outcome report(const Attributes& saved, const simfs::Inode& file, Handle& made) {
    made = {connection_.objectId(file.id)};
    const Layout& layout = file.attributes.layout;
    if (!takesLayout(saved.layout, layout)) return exactIf(false);
    if (!saved.layout.extents.empty() && saved.layout.extents != layout.extents) ++target_.placed_anew_;
    return {};
  }

  SimfsTarget& target_;
  SimfsConnection& connection_;
  Id id_;
  Id workshop_;  // zero if it has been cleared
  bool in_use_;
};

Outcome SimfsTarget::openDirectory(const Handle& handle, Workshop workshop,
                                   std::unique_ptr<TargetDirectory>& directory) {
  directory = std::make_unique<SimfsTargetDirectory>(*this, handle, workshops_.recall(workshop));
  return {};
}

}  // namespace

std::unique_ptr<Target> openSimfsTarget(const TargetOptions& options, Network& network) {
  return std::make_unique<SimfsTarget>(options, simfs::parseUrl(options.location), network);
}

}  // namespace sheaf
