#include "base/budget.h"
#include "base/codec.h"
#include "posix/dispatcher.h"
#include "posix/layouts.h"
#include "posix/listing.h"
#include "source/changes/fanotify.h"
#include "source/posix/posix.h"
#include "source/posix/reading.h"

namespace sheaf::posix {
namespace {

bool isStale(Outcome outcome) { return outcome.error == ESTALE || outcome.error == ENOENT; }

// Whatever else a directory has changes only with its ctime, unless it is shown the root's default layout.
bool isKnownDirectory(const Found& found, ObjectId id, const CaptureRequest& request) {
  if (request.known_directory == nullptr || request.known_id != id) return false;
  const LayoutFormat* layouts = found.volume->traits().layouts;
  if (layouts != nullptr && layouts->showsRootDefault()) return false;
  Attributes now = *request.known_directory;
  copyStatus(found.status, now);
  return now == *request.known_directory;
}

class PosixSource : public Source {
 public:
  PosixSource(const SourceOptions& options, const Traits* traits);

  const SourceInfo& info() const override { return info_; }
  ChangeLog* changeLog() override;
  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override;
  Outcome capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) override {
    return captureFrom([&] { return tree_.find(handle, openedAs(type, request)); }, request, capture);
  }
  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override;
  uint64_t operations() const override { return operations_; }
  Throttle& throttle() override { return throttle_; }

  const Tree& tree() const { return tree_; }
  // How to open an object of this type for a capture. A directory on a server is opened only for its project id.
  FileType openedAs(FileType type, const CaptureRequest& request) const {
    const Traits& traits = tree_.volume().traits();
    const bool asks_project = traits.projects && request.known_directory == nullptr;
    return type != FileType::kDirectory || traits.local || asks_project ? type : FileType::kUnknown;
  }
  // One operation: a capture, a lookup, a page or a range.
  template <typename Call>
  Outcome run(Call&& call) {
    throttle_.take(meterOfServer(0));
    ++operations_;
    const Outcome outcome = dispatcher_.run(call);
    // A server says this of a file that was deleted between two requests, and of a client in trouble.
    // Only looking for the file again tells which.
    return isStale(outcome) ? dispatcher_.run(call) : outcome;
  }
  template <typename Find>
  Outcome captureFrom(Find find, const CaptureRequest& request, Capture& capture);

 private:
  template <typename Find>
  uint64_t payForContents(Find& find, const CaptureRequest& request);
  Duration beginCapture(Found& found, Time now, const CaptureRequest& request, Capture& capture) const;
  bool readAttributes(Found& found, Attributes& attributes) const;

  Tree tree_;
  Mappings mappings_;
  Dispatcher dispatcher_;
  SourceInfo info_;
  std::optional<std::unique_ptr<ChangeLog>> log_;
  Throttle throttle_;
  uint64_t operations_ = 0;
};

class PosixDirectory : public Directory {
 public:
  PosixDirectory(PosixSource& source, Found found)
      : source_(source), found_(std::move(found)), listing_(found_.node, found_.status, found_.volume->traits()) {}

  Cookies cookies() const override { return listing_.cookies(); }

  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page) override {
    const Budget::Lease turn = listing_turn_.take();
    return source_.run([&] { listing_.list(cookie, most, page); });
  }

  Outcome lookUp(ByteView name, Handle& handle, FileType& type) override {
    return source_.run([&] {
      const Outcome outcome = Dispatcher::guarded([&] {
        Found found = source_.tree().find(found_, Bytes(name), FileType::kUnknown);
        handle = std::move(found.handle);
        type = typeOf(found.status.stx_mode);
      });
      if (source_.tree().opensById()) awaitChanges(found_.node);
      if (!outcome.ok()) throw Refusal{outcome};
    });
  }

  Outcome capture(const DirectoryEntry& entry, const CaptureRequest& request, Capture& capture) override {
    if (entry.id && request.known_version && request.known_attributes) {
      bool same = false;
      if (source_.run([&] { same = hasVersion(entry.name, *request.known_version); }).ok() && same) {
        capture = {.handle = source_.tree().handleAt(found_, entry.name, entry.id),
                   .version = *request.known_version,
                   .unchanged = true};
        return {};
      }
    }
    return source_.captureFrom([&] { return find(entry, request); }, request, capture);
  }

 private:
  // A new file with the old one's inode number would have a later ctime.
  bool hasVersion(const Bytes& name, uint64_t version) const {
    const int sync = found_.volume->traits().fresh_lookups ? AT_STATX_DONT_SYNC : AT_STATX_FORCE_SYNC;
    Status status;
    checked(::statx(found_.node.fd(), name.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | sync, STATX_BASIC_STATS,
                    &status));
    return versionOf(status) == version;
  }

  Found find(const DirectoryEntry& entry, const CaptureRequest& request) const {
    const Tree& tree = source_.tree();
    const FileType type = source_.openedAs(entry.type, request);
    if (entry.id && tree.opensById() && !isForeign(entry.id)) return tree.find(Handle{entry.id}, type);
    Found found = tree.find(found_, entry.name, type);
    if (entry.id && found.handle.id != entry.id) refuse(Outcome::kAbsent);
    return found;
  }

  PosixSource& source_;
  Found found_;
  Listing listing_;
  Budget listing_turn_{1};
};

PosixSource::PosixSource(const SourceOptions& options, const Traits* traits)
    : tree_(options, traits), dispatcher_(tree_.volume().traits().local && !options.cross_mounts) {
  info_ = {.root = tree_.root().handle,
           .trust = {.ids = tree_.opensById() ? Trust::Ids::kOpenable : Trust::Ids::kStable},
           .width = dispatcher_.width()};
  const Outcome outcome = Dispatcher::guarded([&] { info_.identity = tree_.volume().identity(tree_.root().node); });
  if (!outcome.ok()) failSystem("cannot examine the source " + options.location, outcome.error);
  Encoder(info_.identity).put(info_.root.id);
}

ChangeLog* PosixSource::changeLog() {
  if (!log_) log_ = tree_.opensById() ? openFanotifyLog(tree_.root().node, tree_.volume()) : nullptr;
  return log_->get();
}

Outcome PosixSource::openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) {
  return run([&] {
    Found found = tree_.find(handle, FileType::kDirectory);
    if (found.volume == nullptr) refuse(Outcome::kMountPoint);
    if (!S_ISDIR(found.status.stx_mode)) refuse(Outcome::kAbsent);
    Tree::makeReadable(found);
    if (found.unreadable != 0) refuseErrno(found.unreadable);
    directory = std::make_unique<PosixDirectory>(*this, std::move(found));
  });
}

// Under a cap on bytes, a look of its own tells the size. The capture itself meets whatever goes wrong here.
template <typename Find>
uint64_t PosixSource::payForContents(Find& find, const CaptureRequest& request) {
  if (request.read_limit == 0 || !throttle_.caps(kByteMeter)) return 0;
  uint64_t size = 0;
  const Outcome outcome = run([&] {
    const auto status = find().status;
    const bool wanted = request.known_version != versionOf(status) && !(request.skip_linked && status.stx_nlink > 1);
    if (wanted && S_ISREG(status.stx_mode) && status.stx_size <= request.read_limit) size = status.stx_size;
  });
  if (!outcome.ok()) return 0;
  throttle_.take(kByteMeter, size);
  return size;
}

template <typename Find>
Outcome PosixSource::captureFrom(Find find, const CaptureRequest& request, Capture& capture) {
  const uint64_t paid = payForContents(find, request);
  const Time now = wallClock();
  Found held;
  Duration pause{};
  Outcome outcome = run([&] {
    capture = {};
    Found found = find();
    pause = beginCapture(found, now, request, capture);
    if (pause > 0s) held = std::move(found);
  });
  if (outcome.ok() && pause > 0s) {
    sleepFor(pause);
    outcome = dispatcher_.run([&] {
      const Found found = std::move(held);
      if (capture.contents) requireSameContents(found, *capture.contents);
      requireSameVersion(found);
    });
    if (isStale(outcome)) outcome = {Outcome::kBusy};
  }
  throttle_.settle(kByteMeter, paid, capture.contents ? capture.contents->bytes.size() : 0);
  if (!outcome.ok()) capture.contents.reset();
  return outcome;
}

// Returns how long the file must yet stand still, if at all.
Duration PosixSource::beginCapture(Found& found, Time now, const CaptureRequest& request, Capture& capture) const {
  capture.handle = std::move(found.handle);
  capture.version = versionOf(found.status);
  Attributes& attributes = capture.attributes;
  copyStatus(found.status, attributes);
  if (found.volume == nullptr) refuse(Outcome::kMountPoint);
  capture.settled = cautionByAge(found, now).settled;
  if (isKnownDirectory(found, capture.handle.id, request)) {
    attributes = *request.known_directory;
    return {};
  }
  const bool online = readAttributes(found, attributes);
  if (attributes.type != FileType::kRegular || request.known_version == capture.version) return {};
  if (!online) refuse(Outcome::kOffline);
  // Another program holds a lease, which our attempt has asked it to give up.
  if (found.unreadable == EWOULDBLOCK) refuse(Outcome::kBusy);
  if (found.unreadable != 0) refuseErrno(found.unreadable);
  if (request.skip_linked && attributes.links > 1) return {};

  const Caution caution = cautionForReading(found, now, mappings_);
  capture.settled = caution.settled;
  if (request.read_limit == 0 || attributes.size > request.read_limit) {
    capture.needs_second_read = caution.second_read;
    return request.read_limit == 0 ? Duration{} : caution.pause;
  }
  uint64_t next_data = 0;
  capture.contents = readRange(found, {0, attributes.size}, next_data);
  if (attributes.size == 0) return {};
  if (caution.pause > 0s) return caution.pause;
  if (caution.second_read) requireSameContents(found, *capture.contents);
  requireSameVersion(found);
  return {};
}

bool PosixSource::readAttributes(Found& found, Attributes& attributes) const {
  const bool has_project = attributes.type == FileType::kDirectory && found.volume->traits().projects;
  if (attributes.type == FileType::kRegular || has_project) Tree::makeReadable(found);
  if (attributes.type == FileType::kSymlink) {
    if (Node quiet = tree_.quietSymlink(found)) found.node = std::move(quiet);
  }
  return found.volume->readExtras(found.node, attributes);
}

Outcome PosixSource::read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
                          uint64_t& next_data) {
  throttle_.take(kByteMeter, range.size);
  const Outcome outcome = run([&] {
    Found found = tree_.find(handle, FileType::kRegular);
    if (found.volume == nullptr || (version && versionOf(found.status) != *version)) refuse(Outcome::kBusy);
    if (!version && found.status.stx_size < range.offset + range.size) refuse(Outcome::kBusy);
    Tree::makeReadable(found);
    if (found.unreadable != 0)
      refuse(found.unreadable == EWOULDBLOCK ? Outcome::kBusy : Outcome::kFailed, found.unreadable);
    // It may have gone to tape since the capture, which moves no timestamp.
    Layout layout;
    if (!found.volume->readLayout(found.node, FileType::kRegular, layout)) refuse(Outcome::kOffline);
    contents = readRange(found, range, next_data);
    if (version) requireSameVersion(found);
  });
  throttle_.settle(kByteMeter, range.size, outcome.ok() ? contents.bytes.size() : 0);
  return outcome;
}

}  // namespace
}  // namespace sheaf::posix

namespace sheaf {

std::unique_ptr<Source> openPosixSource(const SourceOptions& options, const posix::Traits* traits) {
  return std::make_unique<posix::PosixSource>(options, traits);
}

}  // namespace sheaf
