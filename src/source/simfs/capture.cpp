#include "source/simfs/capture.h"

#include "base/prefetch.h"
#include "simfs/client/layout.h"

namespace sheaf {
namespace {

using simfs::Batch;
using simfs::DataState;
using simfs::Errno;

// The most that is read before the size is known, which saves most files two round trips.
constexpr uint64_t kMostEagerBytes = kMiB;
constexpr uint64_t kLargestKeptHead = 64 * kKiB;
// Covers whole-second times and ordinary skew. The proof of a copy does not depend on it.
constexpr int64_t kLatelySeconds = 30;
// No log mentions a handle that is older than the registration, so only its file's time can betray it.
// This outlasts a nightly writer's pause, and a clock that is set to the wrong zone.
constexpr int64_t kMayBeOpenSeconds = 2 * 86'400;
// Long enough for the other stripes of a write to arrive.
constexpr Duration kStandStill = 50ms;

bool within(int64_t seconds, std::optional<int64_t> ctime) { return ctime && *ctime >= wallClock().seconds - seconds; }

// Closes without waiting for the reply: closing after reading cannot fail in a way that matters.
void closeInBackground(SimfsConnection& connection, const simfs::File& file) { Batch(connection).close(file); }

// One capture, as steps that each send requests and name the step that takes the replies. So one
// fiber can lead many, whose state then lies together and not on as many cold stacks.
class Capturer {
 public:
  Capturer(SimfsConnection& connection, simfs::Id id, FileType type, const CaptureRequest& request, Capture& capture,
           Outcome& outcome)
      : connection_(connection), request_(request), capture_(capture), outcome_(outcome), batch_(connection) {
    capture_.handle = {connection_.objectId(id)};
    capture_.version = 0;
    capture_.settled = true;
    capture_.needs_second_read = false;
    capture_.contents.reset();
    // An open tells the attributes too, but needs a close: start with it only if a read is likely.
    const bool may_be_file = type == FileType::kRegular || type == FileType::kUnknown;
    open_ = may_be_file && request_.read_limit > 0 && !request_.known_version;
    open_ ? batch_.open(id, file_) : batch_.getAttributes(id, file_);
  }

  // Takes the next step, if there is one. True if another follows.
  bool advance() {
    if (next_ != nullptr) (this->*std::exchange(next_, nullptr))(batch_.wait());
    return next_ != nullptr;
  }

 private:
  bool wanted() const { return request_.read_limit > 0 && !(request_.skip_linked && file_.attributes.links > 1); }

  void takeInode(Errno error) {
    if (error != 0) {
      outcome_ = outcomeById(error);
      return;
    }
    Attributes& attributes = file_.attributes;
    if (attributes.type == FileType::kDirectory) {
      capture_.settled = !within(kLatelySeconds, attributes.ctime.seconds);
      capture_.clock_lag = connection_.clockLag(simfs::serverOf(file_.id), attributes.ctime);
    }
    if (file_.more_xattrs) batch_.getXattrs(file_.id, attributes.xattrs);
    if (attributes.type == FileType::kSymlink) batch_.readLink(file_.id, attributes.link_target);
    next_ = &Capturer::finish;
    if (attributes.type != FileType::kRegular) return;
    const bool capped = wanted() && connection_.throttle().caps(kByteMeter);
    eager_bytes_ = wanted() && open_ && !capped ? eagerBytes() : 0;
    batch_.getData(file_, before_);
    if (eager_bytes_ > 0) {
      if (eager_bytes_ > kLargestKeptHead) head_ = connection_.takeHead(file_.id);
      batch_.read(file_, {head_.end, eager_bytes_ - head_.end}, capture_.contents.emplace());
      batch_.getData(file_, after_);
    }
    next_ = capped ? &Capturer::payForContents : &Capturer::takeFirstLook;
  }

  // After a look of its own, so that the wait does not lie between the two that prove the copy.
  void payForContents(Errno error) {
    if (error != 0) return finish(error);
    if (before_.size <= request_.read_limit && request_.known_version != before_.version) paid_ = before_.size;
    connection_.throttle().take(kByteMeter, paid_);
    batch_.getData(file_, before_);
    next_ = &Capturer::takeFirstLook;
  }

  // A read can travel between two looks at the version only if one data server runs all three, in
  // their order. Within the first stripe unit it is one operation, whatever the size turns out to be.
  uint64_t eagerBytes() const {
    const Layout& layout = file_.attributes.layout;
    if (simfs::objectCount(layout) != 1) return 0;
    return std::min({request_.read_limit, layout.extents.front().stripe_size, kMostEagerBytes});
  }

  void takeFirstLook(Errno error) {
    simfs::merge(file_.attributes, before_);
    capture_.version = before_.version;
    capture_.settled = !within(kMayBeOpenSeconds, before_.ctime);
    if (error != 0 || !wanted() || request_.known_version == before_.version) return finish(error);
    if (head_.end > 0 && head_.version != before_.version) {
      head_ = {};
      eager_bytes_ = 0;
    }
    if (before_.size > request_.read_limit) {
      if (eager_bytes_ > 0 && eager_bytes_ <= kLargestKeptHead && after_.version == before_.version) {
        connection_.keepHead(file_.id, {before_.version, eager_bytes_, std::move(*capture_.contents)});
      }
      capture_.contents.reset();
      after_ = before_;
    } else if (eager_bytes_ == 0 || before_.size > eager_bytes_) {
      if (eager_bytes_ > 0) {
        prependHead();
        head_ = {before_.version, eager_bytes_, std::move(*capture_.contents)};
      }
      capture_.contents.emplace();
      look_again_ = true;
      if (before_.size > 0) return open_ ? readWhole(0) : openLate();
    }
    takeContents(0);
  }

  void prependHead() {
    if (head_.end == 0 || !capture_.contents) return;
    for (const Span& span : capture_.contents->spans) simfs::appendSpan(head_.contents.spans, span);
    head_.contents.bytes += capture_.contents->bytes;
    capture_.contents = std::exchange(head_, {}).contents;
  }

  void openLate() {
    batch_.open(file_.id, *(opened_late_ = std::make_unique<simfs::File>()));
    next_ = &Capturer::readWhole;
  }

  void readWhole(Errno error) {
    if (error != 0) return finish(error);
    open_ = true;
    batch_.read(file_, {head_.end, before_.size - head_.end}, *capture_.contents);
    next_ = &Capturer::takeContents;
  }

  void takeContents(Errno error) {
    if (error != 0) return finish(error);
    prependHead();
    // A write that spans stripes lands piece by piece. A smaller file has only one piece.
    if (before_.size >= simfs::kStripeAlignment && within(kLatelySeconds, before_.ctime)) {
      still_until_ = now() + kStandStill;
      next_ = &Capturer::lookAgain;
    } else {
      look_again_ ? lookAgain(0) : compare(0);
    }
  }

  void lookAgain(Errno /*none*/) {
    if (still_until_ && *still_until_ > now()) sleepFor(*still_until_ - now());
    batch_.getData(file_, after_);
    next_ = &Capturer::compare;
  }

  void compare(Errno error) {
    finish(error);
    if (error != 0 || after_.version == before_.version) return;
    capture_.contents.reset();
    outcome_ = {Outcome::kBusy};
  }

  void finish(Errno error) {
    if (open_) closeInBackground(connection_, file_);
    connection_.throttle().settle(kByteMeter, paid_, capture_.contents ? capture_.contents->bytes.size() : 0);
    capture_.attributes = std::move(file_.attributes);
    if (error != 0) capture_.contents.reset();
    outcome_ = outcomeById(error);
  }

  SimfsConnection& connection_;
  FileHead head_;  // what precedes the bytes that are being read
  const CaptureRequest& request_;
  Capture& capture_;
  Outcome& outcome_;
  void (Capturer::*next_)(Errno) = &Capturer::takeInode;
  bool open_ = false;
  bool look_again_ = false;
  uint64_t eager_bytes_ = 0;
  uint64_t paid_ = 0;
  std::optional<Instant> still_until_;
  simfs::File file_;
  std::unique_ptr<simfs::File> opened_late_;
  DataState before_;
  DataState after_;
  Batch batch_;
};

// Each piece counts against the server of its first byte.
Errno readInWindows(SimfsConnection& connection, const simfs::File& file, Span range, Contents& contents) {
  if (file.attributes.type != FileType::kRegular) return EINVAL;
  Errno error = 0;
  for (Span rest = range; rest.size > 0 && error == 0;) {
    uint32_t server = 0;
    simfs::forEachPart(file.attributes.layout, {rest.offset, 1}, [&](uint32_t, uint32_t own, Span) { server = own; });
    const uint64_t size = connection.readWindow(server).run(rest.size, [&](uint64_t bytes) {
      Contents piece;
      error = connection.read(file, {rest.offset, bytes}, bytes == range.size ? contents : piece);
      for (const Span& span : piece.spans) simfs::appendSpan(contents.spans, span);
      if (!piece.bytes.empty()) contents.bytes += piece.bytes.view();
    });
    rest = {rest.offset + size, rest.size - size};
  }
  return error;
}

// `askOf` gives the id, the type and the request of each.
template <typename Each>
void captureTogether(SimfsConnection& connection, std::span<Each> all, const auto& askOf) {
  if (connection.throttle().caps(kByteMeter)) {
    // On one fiber, each wait for credit would lie between the looks of the other captures.
    return parallelFor(all.size(), all.size(), [&](size_t i) {
      const auto& [id, type, request] = askOf(all[i]);
      all[i].outcome = captureSimfsObject(connection, connection.localId(id), type, request, all[i].capture);
    });
  }
  std::vector<std::optional<Capturer>> capturers(all.size());
  for (size_t i = 0; i < all.size(); ++i) {
    const auto& [id, type, request] = askOf(all[i]);
    capturers[i].emplace(connection, connection.localId(id), type, request, all[i].capture, all[i].outcome);
  }
  for (bool more = true; std::exchange(more, false);) {
    for (size_t i = 0; i < all.size(); ++i) {
      if (i + 1 < all.size()) {
        prefetch(&capturers[i + 1]);
        prefetch(&all[i + 1]);
      }
      more |= capturers[i]->advance();
    }
  }
}

}  // namespace

Outcome captureSimfsObject(SimfsConnection& connection, simfs::Id id, FileType type, const CaptureRequest& request,
                           Capture& capture) {
  Outcome outcome;
  Capturer capturer(connection, id, type, request, capture, outcome);
  while (capturer.advance()) {
  }
  return outcome;
}

void captureSimfsEntries(SimfsConnection& connection, const CaptureRequest& request, std::span<EntryCapture> entries) {
  captureTogether(connection, entries,
                  [&](const EntryCapture& each) { return std::tie(each.entry->id, each.entry->type, request); });
}

void captureSimfsObjects(SimfsConnection& connection, std::span<ObjectCapture> objects) {
  captureTogether(connection, objects,
                  [](const ObjectCapture& each) { return std::tie(each.id, each.type, each.request); });
}

// The capture saw `version` before this began, and a version never comes back: one look suffices.
Outcome readSimfsRange(SimfsConnection& connection, simfs::Id id, std::optional<uint64_t> version, Span range,
                       Contents& contents, uint64_t& next_data) {
  simfs::File file;
  if (const Errno error = connection.open(id, simfs::Access::kRead, file)) return outcomeById(error);
  contents.spans.clear();
  contents.bytes.clear();
  next_data = range.offset + range.size;
  DataState after;
  Batch batch(connection);
  connection.throttle().take(kByteMeter, range.size);
  Errno error = readInWindows(connection, file, range, contents);
  connection.throttle().settle(kByteMeter, range.size, contents.bytes.size());
  if (error == 0 && (contents.spans.empty() || contents.spans.back().offset + contents.spans.back().size < next_data)) {
    batch.seekData(file, next_data, next_data);
    error = batch.wait();
  }
  if (error == 0) error = connection.getData(file, after);
  closeInBackground(connection, file);
  if (error != 0) return outcomeById(error);
  const bool holds = version ? after.version == *version : after.size >= range.offset + range.size;
  return {holds ? Outcome::kOk : Outcome::kBusy};
}

}  // namespace sheaf
