#include "backup/run/closing_source.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "backup/run/tables.h"

namespace sheaf {

template <typename Call>
Outcome ClosingSource::ifAllowed(Calls kind, const Call& call) {
  if (!allows(kind)) return kPostponed;
  size_t& under_way = ++under_way_[static_cast<size_t>(kind)];
  const absl::Cleanup ended = [&] { --under_way; };
  if (!throttle().caps(kByteMeter) && !throttle().caps(meterOfServer(0))) return call();
  // Under a cap a walker has far more calls waiting than it could pay for before the deadline.
  Outcome outcome = kPostponed;
  race({[&] { outcome = call(); }, [&] { narrowed_.await([&] { return !allows(kind); }); }});
  return outcome;
}

// While only names are allowed, a file whose contents are wanted gives its attributes, and "later".
template <typename Call>
Outcome ClosingSource::captureIfAllowed(const CaptureRequest& request, Capture& capture, const Call& call) {
  if (allows(Calls::kAll)) {
    const Outcome outcome = ifAllowed(Calls::kAll, [&] { return call(request); });
    if (!isPostponed(outcome)) return outcome;
  }
  CaptureRequest without_contents = request;
  without_contents.read_limit = 0;
  capture = {};
  const Outcome outcome = ifAllowed(Calls::kNames, [&] { return call(without_contents); });
  if (isPostponed(outcome)) capture = {};
  const bool wanted = request.read_limit > 0 && capture.attributes.type == FileType::kRegular &&
                      capture.attributes.size > 0 && request.known_version != capture.version;
  return outcome.ok() && wanted ? kPostponed : outcome;
}

class ClosingSource::ClosingDirectory final : public Directory {
 public:
  ClosingDirectory(ClosingSource& source, std::unique_ptr<Directory> real) : source_(source), real_(std::move(real)) {}

  Cookies cookies() const override { return real_->cookies(); }

  void setUrgent(bool urgent) override { real_->setUrgent(urgent); }

  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page) override {
    const Outcome outcome = source_.ifAllowed(Calls::kListings, [&] { return real_->list(cookie, most, page); });
    if (isPostponed(outcome)) page = {};
    return outcome;
  }

  Outcome lookUp(ByteView name, Handle& handle, FileType& type) override {
    return source_.ifAllowed(Calls::kNames, [&] { return real_->lookUp(name, handle, type); });
  }

  Outcome capture(const DirectoryEntry& entry, const CaptureRequest& request, Capture& capture) override {
    return source_.captureIfAllowed(request, capture,
                                    [&](const CaptureRequest& asked) { return real_->capture(entry, asked, capture); });
  }

  Runs runs() const override { return real_->runs(); }

  void confirm(std::span<KnownFile> files) override {
    std::ignore = source_.ifAllowed(Calls::kNames, [&] {
      real_->confirm(files);
      return Outcome{};
    });
  }

  void captureAll(const CaptureRequest& request, std::span<EntryCapture> entries) override {
    const Outcome outcome = source_.ifAllowed(Calls::kAll, [&] {
      real_->captureAll(request, entries);
      return Outcome{};
    });
    if (isPostponed(outcome)) Directory::captureAll(request, entries);
  }

 private:
  ClosingSource& source_;
  std::unique_ptr<Directory> real_;
};

void ClosingSource::allow(Calls calls) {
  if (!gone()) calls_ = calls;
  narrowed_.notifyAll();
}

bool ClosingSource::isHeldUp() const {
  return std::ranges::any_of(std::span(under_way_).first(static_cast<size_t>(calls_)), std::identity());
}

Kinship ClosingSource::kinship(ByteView identity) const {
  return gone() ? Source::kinship(identity) : real_->kinship(identity);
}

Handle ClosingSource::handleAt(ObjectId id, const Place& place, const std::optional<Bytes>& above) const {
  return gone() ? Handle{id} : real_->handleAt(id, place, above);
}

Outcome ClosingSource::parentOf(const Handle& directory, ObjectId& parent) {
  return ifAllowed(Calls::kNames, [&] { return real_->parentOf(directory, parent); });
}

Outcome ClosingSource::openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) {
  std::unique_ptr<Directory> opened;
  const Outcome outcome = ifAllowed(Calls::kNames, [&] { return real_->openDirectory(handle, opened); });
  if (outcome.ok()) directory = std::make_unique<ClosingDirectory>(*this, std::move(opened));
  return outcome;
}

Outcome ClosingSource::capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) {
  const Outcome outcome = captureIfAllowed(
      request, capture, [&](const CaptureRequest& asked) { return real_->capture(handle, type, asked, capture); });
  if (!isPostponed(outcome) || type != FileType::kUnknown || capture.attributes.type != FileType::kUnknown || gone()) {
    return outcome;
  }
  // An object's names hold its type, so one that turns up by its id alone cannot wait without it.
  const Outcome typed = real_->capture(handle, type, {}, capture);
  return typed.ok() ? kPostponed : typed;
}

Outcome ClosingSource::read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
                            uint64_t& next_data) {
  return ifAllowed(Calls::kAll, [&] { return real_->read(handle, version, range, contents, next_data); });
}

Outcome ClosingSource::readUncapped(const Handle& handle, std::optional<uint64_t> version, Span range,
                                    Contents& contents, uint64_t& next_data) {
  return ifAllowed(Calls::kAll, [&] { return real_->readUncapped(handle, version, range, contents, next_data); });
}

}  // namespace sheaf
