#include "support/mounted_source.h"

#include <ranges>

namespace sheaf {
namespace {

class MountedSource : public Source {
 public:
  MountedSource(MemoryFilesystem& filesystem, Trust::Ids ids, const MountQuirks& quirks)
      : filesystem(filesystem), inner(makeMemorySource(filesystem)), ids(ids), quirks_(quirks), info_(inner->info()) {
    if (quirks.frozen) info_.trust.versions = Trust::Versions::kFrozen;
    info_.trust.ids = ids;
    info_.lists_ids = false;
  }

  const SourceInfo& info() const override { return info_; }
  ChangeLog* changeLog() override { return nullptr; }
  std::vector<Bytes> poolPaths() const override { return inner->poolPaths(); }
  Outcome askPool(const Handle& directory, ByteView path, ObjectId& found, Pool& pool) override {
    return inner->askPool(directory, path, found, pool);
  }
  uint64_t numberOf(ObjectId id) const override { return ids == Trust::Ids::kByPath ? 0 : id.low; }
  uint64_t operations() const override { return inner->operations(); }
  Throttle& throttle() override { return inner->throttle(); }

  Outcome parentOf(const Handle& directory, ObjectId& parent) override {
    filesystem.before_call("parentOf");
    if (directory.id == MemoryFilesystem::kTop) return {Outcome::kMountPoint};
    const MemoryFilesystem::Object* object = filesystem.find(directory.id);
    if (object == nullptr) return {Outcome::kDeleted};
    parent = object->places.begin()->parent;
    return {};
  }

  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override;

  Outcome capture(const Handle& handle, FileType /*type*/, const CaptureRequest& request, Capture& capture) override {
    const ObjectId id = open(handle);
    return id ? captureOpen(id, handle, request, capture) : missing();
  }

  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override {
    const ObjectId id = open(handle);
    if (!id) return missing();
    if (version && *version >> 32 != id.low) return {Outcome::kBusy};
    if (version) *version &= UINT32_MAX;
    return inner->read({id}, version, range, contents, next_data);
  }

  Handle handleOf(ObjectId id, const Bytes& path) const {
    if (ids == Trust::Ids::kOpenable) return {id};
    if (ids == Trust::Ids::kStable || path.empty()) return {id, path};
    return {{static_cast<uint64_t>(filesystem.find(id)->attributes.type), std::hash<Bytes>()(path)}, path};
  }

  // As on a mount, a version also tells files apart.
  Outcome captureOpen(ObjectId id, const Handle& handle, CaptureRequest request, Capture& capture) const {
    if (request.known_version) *request.known_version ^= id.low << 32;
    const Outcome outcome = inner->capture({id}, FileType::kUnknown, request, capture);
    if (outcome.gone()) return missing();
    capture.handle = handle;
    capture.clock_lag = std::max(capture.clock_lag, quirks_.clock_lag);
    capture.version |= id.low << 32;
    if (Attributes& attributes = capture.attributes; quirks_.coarse && attributes.type == FileType::kDirectory)
      attributes.ctime = attributes.mtime = {attributes.mtime.seconds};
    return outcome;
  }

  Outcome missing() const { return {ids == Trust::Ids::kOpenable ? Outcome::kDeleted : Outcome::kAbsent}; }

  MemoryFilesystem& filesystem;
  const std::unique_ptr<Source> inner;
  const Trust::Ids ids;

 private:
  ObjectId open(const Handle& handle) const {
    filesystem.before_call("open");
    quirks_.before_open(handle.hint);
    if (ids == Trust::Ids::kOpenable) return filesystem.find(handle.id) != nullptr ? handle.id : ObjectId{};
    ObjectId id = MemoryFilesystem::kRoot;
    for (const auto name : std::views::split(handle.hint, '/') | std::views::drop(1)) {
      id = filesystem.at({id, Bytes(name.begin(), name.end())});
    }
    return id && handleOf(id, handle.hint).id == handle.id ? id : ObjectId{};
  }

  MountQuirks quirks_;
  SourceInfo info_;
};

class MountedDirectory : public Directory {
 public:
  MountedDirectory(MountedSource& source, Bytes path, std::unique_ptr<Directory> inner)
      : source_(source), path_(std::move(path)), inner_(std::move(inner)) {}

  Cookies cookies() const override { return inner_->cookies(); }

  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page) override {
    const Outcome outcome = inner_->list(cookie, most, page);
    for (DirectoryEntry& entry : page.entries) {
      entry.number = source_.numberOf(entry.id);
      entry.id = {};
    }
    return outcome.gone() ? source_.missing() : outcome;
  }

  Outcome lookUp(ByteView name, Handle& handle, FileType& type) override {
    const Outcome outcome = inner_->lookUp(name, handle, type);
    if (outcome.ok()) handle = source_.handleOf(handle.id, path_ + '/' + Bytes(name));
    return outcome.gone() ? Outcome{Outcome::kAbsent} : outcome;
  }

  Outcome capture(const DirectoryEntry& entry, const CaptureRequest& request, Capture& capture) override {
    Handle found;
    FileType type = FileType::kUnknown;
    const Outcome outcome = inner_->lookUp(entry.name, found, type);
    if (!outcome.ok()) return outcome.gone() ? Outcome{Outcome::kAbsent} : outcome;
    const Handle handle = source_.handleOf(found.id, path_ + '/' + entry.name);
    if (entry.id && entry.id != handle.id) return {Outcome::kAbsent};
    const Outcome captured = source_.captureOpen(found.id, handle, request, capture);
    if (captured.ok() && source_.filesystem.covered.contains(found.id)) return {Outcome::kHidden};
    return captured.gone() ? Outcome{Outcome::kAbsent} : captured;
  }

 private:
  MountedSource& source_;
  Bytes path_;
  std::unique_ptr<Directory> inner_;
};

Outcome MountedSource::openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) {
  const ObjectId id = open(handle);
  if (!id) return missing();
  std::unique_ptr<Directory> opened;
  const Outcome outcome = inner->openDirectory({id}, opened);
  if (outcome.ok()) directory = std::make_unique<MountedDirectory>(*this, handle.hint, std::move(opened));
  return outcome;
}

}  // namespace

std::unique_ptr<Source> makeMountedSource(MemoryFilesystem& filesystem, Trust::Ids ids, const MountQuirks& quirks) {
  return std::make_unique<MountedSource>(filesystem, ids, quirks);
}

}  // namespace sheaf
