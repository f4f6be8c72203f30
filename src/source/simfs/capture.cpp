#include "source/simfs/capture.h"

namespace sheaf {
namespace {

using simfs::Batch;
using simfs::DataState;
using simfs::Errno;

// The most that is read before the size is known, which saves most files two round trips.
constexpr uint64_t kMostEagerBytes = kMiB;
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

class Capturer {
 public:
  Capturer(SimfsConnection& connection, const CaptureRequest& request, Capture& capture)
      : connection_(connection), request_(request), capture_(capture), batch_(connection) {}

  Outcome run(simfs::Id id, FileType type) {
    capture_.handle = {connection_.objectId(id)};
    capture_.version = 0;
    capture_.settled = true;
    capture_.needs_second_read = false;
    capture_.unchanged = false;
    capture_.contents.reset();
    // An open tells the attributes too, but needs a close: start with it only if a read is likely.
    const bool may_be_file = type == FileType::kRegular || type == FileType::kUnknown;
    open_ = may_be_file && request_.read_limit > 0 && !request_.known_version;
    Errno error = open_ ? connection_.open(id, simfs::Access::kRead, file_) : connection_.getAttributes(id, file_);
    if (error != 0) return outcomeOf(error);

    Attributes& attributes = file_.attributes;
    if (attributes.type == FileType::kDirectory) capture_.settled = !within(kLatelySeconds, attributes.ctime.seconds);
    if (file_.more_xattrs) batch_.getXattrs(id, attributes.xattrs);
    if (attributes.type == FileType::kSymlink) batch_.readLink(id, attributes.link_target);
    error = attributes.type == FileType::kRegular ? captureData() : batch_.wait();
    if (open_) closeInBackground(connection_, file_);
    connection_.throttle().settle(kByteMeter, paid_, capture_.contents ? capture_.contents->bytes.size() : 0);
    capture_.attributes = std::move(attributes);
    if (error != 0 || busy_) capture_.contents.reset();
    return error == 0 && busy_ ? Outcome{Outcome::kBusy} : outcomeOf(error);
  }

 private:
  Errno captureData() {
    const bool wanted = request_.read_limit > 0 && !(request_.skip_linked && file_.attributes.links > 1);
    const bool capped = wanted && connection_.throttle().caps(kByteMeter);
    if (const Errno error = capped ? payForContents() : 0) return error;
    const uint64_t eager_bytes = wanted && open_ && !capped ? eagerBytes() : 0;
    DataState before;
    DataState after;
    batch_.getData(file_, before);
    if (eager_bytes > 0) {
      batch_.read(file_, {0, eager_bytes}, capture_.contents.emplace());
      batch_.getData(file_, after);
    }
    Errno error = batch_.wait();
    simfs::merge(file_.attributes, before);
    capture_.version = before.version;
    capture_.settled = !within(kMayBeOpenSeconds, before.ctime);
    if (error != 0 || !wanted || request_.known_version == before.version) return error;

    bool look_again = false;
    if (before.size > request_.read_limit) {
      capture_.contents.reset();
      after = before;
    } else if (eager_bytes == 0 || before.size > eager_bytes) {
      error = readWhole(before.size);
      look_again = true;
    }
    // A write that spans stripes lands piece by piece. A smaller file has only one piece.
    if (error == 0 && within(kLatelySeconds, before.ctime) && before.size >= simfs::kStripeAlignment) {
      sleepFor(kStandStill);
      look_again = true;
    }
    if (error == 0 && look_again) error = connection_.getData(file_, after);
    busy_ = after.version != before.version;
    return error;
  }

  // With a look of its own, so that the wait does not lie between the two that prove the copy.
  Errno payForContents() {
    DataState state;
    batch_.getData(file_, state);
    if (const Errno error = batch_.wait()) return error;
    if (state.size <= request_.read_limit && request_.known_version != state.version) paid_ = state.size;
    connection_.throttle().take(kByteMeter, paid_);
    return 0;
  }

  // A read can travel between two looks at the version only if one data server runs all three, in
  // their order. Within the first stripe unit it is one operation, whatever the size turns out to be.
  uint64_t eagerBytes() const {
    const Layout& layout = file_.attributes.layout;
    if (simfs::objectCount(layout) != 1) return 0;
    return std::min({request_.read_limit, layout.extents.front().stripe_size, kMostEagerBytes});
  }

  Errno readWhole(uint64_t size) {
    Contents& contents = capture_.contents.emplace();
    if (size == 0) return 0;
    if (!open_) {
      simfs::File opened;
      if (const Errno error = connection_.open(file_.id, simfs::Access::kRead, opened)) return error;
      open_ = true;
    }
    return connection_.read(file_, {0, size}, contents);
  }

  SimfsConnection& connection_;
  const CaptureRequest& request_;
  Capture& capture_;
  simfs::File file_;
  bool open_ = false;
  bool busy_ = false;
  uint64_t paid_ = 0;
  Batch batch_;
};

}  // namespace

Outcome captureSimfsObject(SimfsConnection& connection, simfs::Id id, FileType type, const CaptureRequest& request,
                           Capture& capture) {
  return Capturer(connection, request, capture).run(id, type);
}

// The capture saw `version` before this began, and a version never comes back: one look suffices.
Outcome readSimfsRange(SimfsConnection& connection, simfs::Id id, uint64_t version, Span range, Contents& contents,
                       uint64_t& next_data) {
  simfs::File file;
  if (const Errno error = connection.open(id, simfs::Access::kRead, file)) return outcomeOf(error);
  contents.spans.clear();
  contents.bytes.clear();
  next_data = range.offset + range.size;
  DataState after;
  Batch batch(connection);
  connection.throttle().take(kByteMeter, range.size);
  batch.read(file, range, contents);
  Errno error = batch.wait();
  connection.throttle().settle(kByteMeter, range.size, contents.bytes.size());
  if (error == 0 && (contents.spans.empty() || contents.spans.back().offset + contents.spans.back().size < next_data)) {
    batch.seekData(file, next_data, next_data);
    error = batch.wait();
  }
  if (error == 0) error = connection.getData(file, after);
  closeInBackground(connection, file);
  return error == 0 && after.version != version ? Outcome{Outcome::kBusy} : outcomeOf(error);
}

}  // namespace sheaf
