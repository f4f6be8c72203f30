#include "support/memory_source.h"

#include "base/error.h"

namespace sheaf {
namespace {

constexpr uint64_t kCookieEnd = uint64_t{1} << 48;
// So that reading a stretch takes several calls.
constexpr uint64_t kRecordsPerRead = 64;

uint64_t cookieOf(ObjectId directory, const Bytes& name) {
  return 1 + (std::hash<Bytes>()(name) + directory.low * 0x9e3779b97f4a7c15) % (kCookieEnd - 1);
}

class MemoryLog : public ChangeLog {
 public:
  explicit MemoryLog(MemoryFilesystem& filesystem) : filesystem_(filesystem) {}

  std::vector<Bytes> logs() override {
    std::vector<Bytes> names(filesystem_.logs.size());
    for (size_t log = 0; log < names.size(); ++log) names[log] = std::to_string(log);
    return names;
  }
  bool persistent() const override { return filesystem_.options.persistent; }
  LogTraits traits() const override {
    const MemoryFilesystem::Options& options = filesystem_.options;
    return {.names_victims = !options.hides_victims,
            .logs_opens = !options.misses_opens,
            .seeks_cheaply = options.most_unread == 0,
            .most_unread = options.most_unread};
  }
  std::optional<bool> showsOpens(size_t /*log*/, uint64_t /*from*/) override {
    return !filesystem_.options.logs_only_closes;
  }
  std::optional<LogPosition> positionAt(size_t log, uint64_t index) override {
    const std::vector<uint64_t>& hashes = filesystem_.logs.at(log).hashes;
    return index < hashes.size() ? std::optional(LogPosition{index, hashes[index]}) : std::nullopt;
  }

  uint64_t life(size_t log) override {
    filesystem_.requireServer(log);
    return filesystem_.logs.at(log).life;
  }

  std::optional<std::string> enroll(const std::string& reader) override {
    for (MemoryFilesystem::Log& log : filesystem_.logs) {
      filesystem_.before_call("enroll");
      filesystem_.requireServer(&log - filesystem_.logs.data());
      log.readers.try_emplace(reader, log.records.size());
    }
    return std::nullopt;
  }
  bool tellsOpenFiles() const override { return filesystem_.options.tells_open_files; }
  void logOpenFiles(const std::string& /*reader*/, size_t log) override {
    filesystem_.requireServer(log);
    if (filesystem_.options.tells_open_files) filesystem_.logOpenFiles(log);
  }
  void withdraw(const std::string& reader) override {
    for (MemoryFilesystem::Log& log : filesystem_.logs) log.readers.erase(reader);
  }

  std::optional<LogPosition> end(const std::string& reader, size_t log) override {
    const MemoryFilesystem::Log* kept = reach("end", reader, log, UINT64_MAX);
    return kept != nullptr ? std::optional(LogPosition{kept->records.size(), kept->hashes.back()}) : std::nullopt;
  }

  std::optional<uint64_t> read(const std::string& reader, size_t log, uint64_t from, uint64_t to,
                               std::vector<Change>& changes) override {
    const MemoryFilesystem::Log* kept = reach("records", reader, log, from);
    if (kept == nullptr || to > kept->records.size()) return std::nullopt;
    to = std::min(to, from + kRecordsPerRead);
    changes.insert(changes.end(), kept->records.begin() + from, kept->records.begin() + to);
    return to;
  }

  std::optional<uint64_t> firstKept(const std::string& reader, size_t log, uint64_t from) override {
    filesystem_.requireServer(log);
    const auto& readers = filesystem_.logs.at(log).readers;
    return readers.contains(reader) ? std::optional(std::max<uint64_t>(from, readers.at(reader))) : std::nullopt;
  }

  bool continues(const std::string& reader, size_t log, LogPosition position) override {
    const MemoryFilesystem::Log* kept = reach("continues", reader, log, position.index);
    return kept != nullptr && position.index < kept->hashes.size() && kept->hashes[position.index] == position.hash;
  }

  void clear(const std::string& reader, size_t log, uint64_t index) override {
    if (MemoryFilesystem::Log* kept = reach("clear", reader, log, index)) {
      kept->readers[reader] = std::min<uint64_t>(index, kept->records.size());
    }
  }

 private:
  // Null unless the log still keeps what follows `index` for the reader.
  MemoryFilesystem::Log* reach(std::string_view call, const std::string& reader, size_t log, uint64_t index) {
    filesystem_.before_call(call);
    filesystem_.requireServer(log);
    MemoryFilesystem::Log& kept = filesystem_.logs.at(log);
    const auto cleared = kept.readers.find(reader);
    return cleared != kept.readers.end() && cleared->second <= index ? &kept : nullptr;
  }

  MemoryFilesystem& filesystem_;
};

class MemorySource : public Source {
 public:
  explicit MemorySource(MemoryFilesystem& filesystem)
      : filesystem(filesystem),
        info_{.identity = Bytes(filesystem.options.identity),
              .root = {MemoryFilesystem::kRoot},
              .trust = {Trust::Ids::kOpenable,
                        filesystem.options.all_recent ? Trust::Versions::kExact : Trust::Versions::kTimes},
              .lists_ids = filesystem.options.lists_ids,
              .listings_may_be_short = filesystem.options.stale_for > 0s || filesystem.options.dates_names,
              .width = filesystem.options.width},
        log_(filesystem.open_other_log ? filesystem.open_other_log() : std::make_unique<MemoryLog>(filesystem)) {}

  const SourceInfo& info() const override { return info_; }
  ChangeLog* changeLog() override { return filesystem.options.logged ? log_.get() : nullptr; }
  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override;

  std::vector<Bytes> poolPaths() const override { return std::vector<Bytes>(filesystem.options.capacity > 0 ? 1 : 0); }
  Outcome askPool(const Handle& directory, ByteView /*path*/, ObjectId& found, Pool& pool) override {
    found = directory.id;
    pool = {.members = filesystem.members, .tells_disks = true, .size = filesystem.options.capacity};
    return {};
  }

  // Every real source with a log tells it, and the guard follows it from a directory that the catalog lacks.
  Outcome parentOf(const Handle& directory, ObjectId& parent) override {
    if (!filesystem.options.logged) return Source::parentOf(directory, parent);
    const MemoryFilesystem::Object* object = filesystem.find(MemoryFilesystem::firstId(directory.id));
    if (object == nullptr) return {Outcome::kDeleted};
    if (object->places.empty()) return {Outcome::kMountPoint};
    parent = filesystem.currentId(object->places.begin()->parent);
    return {};
  }

  Outcome capture(const Handle& handle, FileType /*type*/, const CaptureRequest& request, Capture& capture) override {
    const MemoryFilesystem::Object* object = nullptr;
    const Outcome outcome = reach("capture", handle.id, object);
    if (object == nullptr) return outcome;
    capture = {.handle = handle, .attributes = object->attributes, .version = object->version};
    if (request.status_will_do && filesystem.options.misses_opens) {
      capture.version = 0;
      capture.is_status = true;
      return outcome;
    }
    const Attributes& attributes = capture.attributes;
    const auto [first, is_new] = filesystem.captured.try_emplace({handle.id, object->version}, attributes);
    if (first->second != attributes) first->second.reset();
    // With a true clock it is like a local disk. Of any other, a stamp shows only that it has got that far.
    if (const int64_t age = wallClock().seconds - attributes.ctime.seconds;
        age >= 0 && filesystem.options.clock_lag > 0)
      capture.clock_lag = shown_lag_ = std::min<Duration>(shown_lag_, std::chrono::seconds(age));
    if (const auto shown = filesystem.shown_times.find(handle.id); shown != filesystem.shown_times.end())
      capture.attributes.ctime = capture.attributes.mtime = shown->second;
    capture.dates_names = filesystem.options.dates_names;
    capture.stale_for = filesystem.options.stale_for;
    capture.settled = !filesystem.options.all_recent || attributes.type != FileType::kRegular;
    if (const int64_t young = filesystem.options.young_seconds; young > 0 && attributes.type == FileType::kDirectory) {
      capture.settled = wallClock().seconds - attributes.ctime.seconds > young;
    }
    if (filesystem.on_tape.contains(handle.id) && request.known_version != object->version) return {Outcome::kOffline};
    if (filesystem.leased.contains(handle.id) && request.read_limit > 0 && request.known_version != object->version)
      return {Outcome::kBusy, EWOULDBLOCK};
    if (outcome.ok() && attributes.type == FileType::kRegular && attributes.size <= request.read_limit &&
        request.known_version != object->version && !(request.skip_linked && attributes.links > 1)) {
      capture.contents = contentsOf(handle.id, *object);
    }
    return outcome;
  }

  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override {
    const MemoryFilesystem::Object* object = nullptr;
    if (const Outcome outcome = reach("read", handle.id, object); !outcome.ok()) return outcome;
    if (version ? object->version != *version : object->attributes.size < range.offset + range.size)
      return {Outcome::kBusy};
    const Contents whole = contentsOf(handle.id, *object);
    contents = {};
    next_data = range.offset + range.size;
    size_t at = 0;
    for (const Span& span : whole.spans) {
      const uint64_t from = std::max(span.offset, range.offset);
      const uint64_t to = std::min(span.offset + span.size, next_data);
      if (from < to) {
        contents.spans.push_back({from, to - from});
        contents.bytes += whole.bytes.view().substr(at + from - span.offset, to - from);
      }
      at += span.size;
    }
    return {};
  }

  bool answersInPart() override {
    if (!filesystem.isOutOfReach(MemoryFilesystem::kRoot)) return false;
    filesystem.before_call("capture");
    return true;
  }

  bool hasSilentServer() override {
    return (filesystem.metadata_server_down || filesystem.data_server_down) && filesystem.is_down_for_caller();
  }

  uint64_t operations() const override { return operations_; }
  Throttle& throttle() override { return throttle_; }

  Contents contentsOf(ObjectId id, const MemoryFilesystem::Object& file) const {
    if (filesystem.options.all_alike) return MemoryFilesystem::contents({}, 0, file.attributes.size);
    return MemoryFilesystem::contents(id, file.version, file.attributes.size);
  }

  // As a status would tell it. Unlike a mount's, these versions do not cover the attributes.
  bool hasVersion(ObjectId id, uint64_t version) {
    const MemoryFilesystem::Object* object = nullptr;
    if (!reach("capture", id, object).ok() || object->version != version) return false;
    const auto known = filesystem.captured.find({id, version});
    return known != filesystem.captured.end() && known->second == object->attributes;
  }

  // The start of every call on an object, which is set unless it is gone.
  Outcome reach(std::string_view call, ObjectId id, const MemoryFilesystem::Object*& object) {
    ++operations_;
    filesystem.before_call(call);
    const ObjectId first = MemoryFilesystem::firstId(id);
    if (filesystem.isOutOfReach(first)) {
      ++filesystem.failures;
      fail(Fault::kUnavailable, "a server of object {} is down", first.low);
    }
    if (filesystem.withheld.contains(first)) return {Outcome::kAbsent};
    object = filesystem.currentId(first) == id ? filesystem.find(first) : nullptr;
    if (object == nullptr) return {filesystem.open_other_log ? Outcome::kAbsent : Outcome::kDeleted};
    if (!filesystem.failing(first)) return {};
    ++filesystem.failures;
    return {Outcome::kFailed, EIO};
  }

  MemoryFilesystem& filesystem;

 private:
  SourceInfo info_;
  Duration shown_lag_ = Duration::max();
  std::unique_ptr<ChangeLog> log_;
  uint64_t operations_ = 0;
  Throttle throttle_;
};

class MemoryDirectory : public Directory {
 public:
  MemoryDirectory(MemorySource& source, ObjectId id) : source_(source), id_(id) {}

  Cookies cookies() const override { return {source_.filesystem.options.cookies, 0, kCookieEnd}; }

  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page) override {
    const MemoryFilesystem::Object* directory = nullptr;
    if (const Outcome outcome = source_.reach("list", id_, directory); !outcome.ok()) return outcome;
    std::map<uint64_t, DirectoryEntry> rest;
    for (const auto& [name, id] : directory->children) {
      const uint64_t own = cookieOf(id_, name + source_.filesystem.options.cookie_salt);
      if (own >= cookie && !source_.filesystem.withheld.contains(id))
        rest[own] = {name, source_.filesystem.find(id)->attributes.type, source_.filesystem.currentId(id), kCookieEnd};
    }
    page = {};
    int& left = source_.filesystem.options.empty_listing;
    if (std::exchange(left, std::max(left - 1, 0)) == 1) return {};
    for (auto& [own, entry] : rest) {
      if (!page.entries.empty()) page.entries.back().next_cookie = own;
      if (page.entries.size() == std::min(most, source_.filesystem.options.page_entries)) {
        page.resume = own;
        break;
      }
      if (source_.filesystem.options.hides_ids) entry.id = {};
      if (source_.filesystem.options.hides_types) entry.type = FileType::kUnknown;
      page.entries.push_back(std::move(entry));
    }
    return {};
  }

  Outcome lookUp(ByteView name, Handle& handle, FileType& type) override {
    const MemoryFilesystem::Object* directory = nullptr;
    if (const Outcome outcome = source_.reach("lookUp", id_, directory); !outcome.ok())
      return outcome.gone() ? Outcome{Outcome::kAbsent} : outcome;
    handle = {source_.filesystem.at({MemoryFilesystem::firstId(id_), Bytes(name)})};
    if (!handle.id || source_.filesystem.withheld.contains(handle.id)) return {Outcome::kAbsent};
    type = source_.filesystem.find(handle.id)->attributes.type;
    handle.id = source_.filesystem.currentId(handle.id);
    return {};
  }

  Outcome capture(const DirectoryEntry& entry, const CaptureRequest& request, Capture& capture) override {
    Handle handle{entry.id};
    FileType type = entry.type;
    if (const Outcome outcome = entry.id ? Outcome{} : lookUp(entry.name, handle, type); !outcome.ok()) return outcome;
    const Outcome outcome = source_.capture(handle, type, request, capture);
    return outcome.ok() && source_.filesystem.covered.contains(handle.id) ? Outcome{Outcome::kHidden} : outcome;
  }

  // As on a local mount. Where calls are made one at a time, tests can cut a night between any two entries.
  Runs runs() const override {
    const MemoryFilesystem::Options& options = source_.filesystem.options;
    if (!options.hides_ids) return {};
    const size_t length = options.width > 1 ? 3 : 1;
    return {.captures = length, .statuses = options.all_recent ? 0 : length};
  }

  void confirm(std::span<KnownFile> files) override {
    for (KnownFile& file : files.first(std::min<size_t>(files.size(), 2))) {
      Handle handle;
      FileType type = FileType::kUnknown;
      file.unchanged =
          lookUp(file.name, handle, type).ok() && handle.id == file.id && source_.hasVersion(file.id, file.version);
    }
  }

 private:
  MemorySource& source_;
  ObjectId id_;
};

Outcome MemorySource::openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) {
  const MemoryFilesystem::Object* object = nullptr;
  const Outcome outcome = filesystem.options.opening_is_a_call ? reach("open", handle.id, object) : Outcome{};
  if (outcome.code == Outcome::kFailed) return outcome;
  directory = std::make_unique<MemoryDirectory>(*this, handle.id);
  return {};
}

}  // namespace

std::unique_ptr<Source> makeMemorySource(MemoryFilesystem& filesystem) {
  return std::make_unique<MemorySource>(filesystem);
}

}  // namespace sheaf
