#include "backup/run/wind_down_source.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "backup/run/tables.h"
#include "base/retry.h"

namespace sheaf {
namespace {

using Wait = Outages::Wait;

// Only a file whose id is known can be taken up again by itself.
Wait waitFor(ObjectId id, FileType type, const CaptureRequest& request) {
  return request.may_defer && id && type == FileType::kRegular ? Wait::kBriefly : Wait::kElsewhere;
}

}  // namespace

template <typename Call>
Outcome WindDownSource::ifAllowed(Calls kind, const Call& call) {
  if (!allows(kind)) return kPostponed;
  size_t& under_way = ++under_way_[static_cast<size_t>(kind)];
  const absl::Cleanup ended = [&] { --under_way; };
  if (!throttle().caps(kByteMeter) && !throttle().caps(meterOfServer(0))) return call();
  // Under a cap a walker has far more calls waiting than it could pay for before the deadline.
  Outcome outcome = kPostponed;
  race({[&] { outcome = call(); }, [&] { narrowed_.await([&] { return !allows(kind); }); }});
  return outcome;
}

template <typename Body, typename Result, typename... Arguments>
Outcome WindDownSource::ask(Calls kind, Wait wait, const Body& body, Result& result, const Arguments&... arguments) {
  return ifAllowed(kind, [&] {
    std::pair<Outcome, Result> answer;
    const auto run = [body](auto& own, const auto&... copies) { own.first = body(own.second, copies...); };
    if (!outages_->call(wait, run, answer, arguments...)) answer = {kSilent, Result{}};
    result = std::move(answer.second);
    return answer.first;
  });
}

// While only names are allowed, a file whose contents are wanted gives its attributes, and "later".
template <typename Call>
Outcome WindDownSource::captureIfAllowed(const CaptureRequest& request, Capture& capture, const Call& call) {
  if (allows(Calls::kAll)) {
    const Outcome outcome = call(Calls::kAll, request);
    if (!isPostponed(outcome)) return outcome;
  }
  CaptureRequest without_contents = request;
  without_contents.read_limit = 0;
  capture = {};
  const Outcome outcome = call(Calls::kNames, without_contents);
  if (isPostponed(outcome)) capture = {};
  const bool wanted = request.read_limit > 0 && capture.attributes.type == FileType::kRegular &&
                      capture.attributes.size > 0 && request.known_version != capture.version;
  return outcome.ok() && wanted ? kPostponed : outcome;
}

class WindDownSource::WindDownDirectory final : public Directory {
 public:
  WindDownDirectory(WindDownSource& source, std::shared_ptr<Directory> real)
      : source_(source), real_(std::move(real)) {}

  Cookies cookies() const override { return real_->cookies(); }

  std::optional<Attributes> status() const override { return real_->status(); }

  bool provesAbsence() const override { return real_->provesAbsence(); }

  void setUrgent(bool urgent) override { real_->setUrgent(urgent); }

  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page) override {
    const auto list = [=, real = real_](DirectoryPage& own) { return real->list(cookie, most, own); };
    const Outcome outcome = source_.ask(Calls::kListings, Wait::kElsewhere, list, page);
    if (isPostponed(outcome)) page = {};
    return outcome;
  }

  Outcome lookUp(ByteView name, Handle& handle, FileType& type) override {
    std::tuple found{handle, type};
    const auto look = [real = real_](auto& own, ByteView name) {
      return real->lookUp(name, std::get<0>(own), std::get<1>(own));
    };
    const Outcome outcome = source_.ask(Calls::kNames, Wait::kElsewhere, look, found, name);
    if (std::get<0>(found).id || outcome.ok()) std::tie(handle, type) = std::move(found);
    return outcome;
  }

  Outcome askIfRemoved(ByteView name, bool& is_removed) override {
    const auto ask = [real = real_](bool& own, ByteView name) { return real->askIfRemoved(name, own); };
    return source_.ask(Calls::kNames, Wait::kElsewhere, ask, is_removed, name);
  }

  Outcome capture(const DirectoryEntry& entry, const CaptureRequest& request, Capture& capture) override {
    const auto take = [real = real_](Capture& own, const DirectoryEntry& entry, const CaptureRequest& request) {
      return real->capture(entry, request, own);
    };
    return source_.captureIfAllowed(request, capture, [&](Calls kind, const CaptureRequest& asked) {
      return source_.ask(kind, waitFor(entry.id, entry.type, asked), take, capture, entry, asked);
    });
  }

  Runs runs() const override { return real_->runs(); }

  void confirm(std::span<KnownFile> files) override {
    if (!source_.real_->mayHang()) {
      std::ignore = source_.ifAllowed(Calls::kNames, [&] { return real_->confirm(files), Outcome{}; });
      return;
    }
    if (source_.outages_->isWary()) files = files.first(1);
    auto asked = std::make_shared<std::vector<std::pair<Bytes, KnownFile>>>();
    for (const KnownFile& file : files) asked->emplace_back(file.name, file);
    const auto ask = [real = real_, asked](std::vector<KnownFile>& own) {
      for (const auto& [name, file] : *asked) own.emplace_back(file).name = name.c_str();
      real->confirm(own);
      return Outcome{};
    };
    std::vector<KnownFile> answers;
    if (source_.ask(Calls::kNames, Wait::kBriefly, ask, answers).error == kSilent.error) files[0].unchanged = false;
    for (size_t i = 0; i < answers.size(); ++i) files[i].unchanged = answers[i].unchanged;
  }

  void captureAll(const CaptureRequest& request, std::span<EntryCapture> entries) override {
    // One silent call fails a whole batch.
    if (source_.allows(Calls::kAll) && !source_.outages_->isWary() && captureTogether(request, entries).ok()) return;
    parallelFor(entries.size(), entries.size(),
                [&](size_t i) { entries[i].outcome = capture(*entries[i].entry, request, entries[i].capture); });
  }

 private:
  Outcome captureTogether(const CaptureRequest& request, std::span<EntryCapture> entries) {
    if (!source_.real_->mayHang()) {
      return source_.ifAllowed(Calls::kAll, [&] {
        return tolerate(Fault::kUnavailable, [&] { real_->captureAll(request, entries); }) ? Outcome{} : kSilent;
      });
    }
    auto listed = std::make_shared<std::vector<DirectoryEntry>>();
    for (const EntryCapture& each : entries) listed->push_back(*each.entry);
    const auto take = [real = real_, listed](std::vector<EntryCapture>& own, const CaptureRequest& request) {
      for (const DirectoryEntry& entry : *listed) own.push_back({&entry});
      real->captureAll(request, own);
      return Outcome{};
    };
    std::vector<EntryCapture> taken;
    const Outcome outcome = source_.ask(Calls::kAll, Wait::kBriefly, take, taken, request);
    for (size_t i = 0; i < taken.size(); ++i)
      entries[i] = {entries[i].entry, taken[i].outcome, std::move(taken[i].capture)};
    return outcome;
  }

  WindDownSource& source_;
  std::shared_ptr<Directory> real_;  // also of the calls that are left behind
};

void WindDownSource::allow(Calls calls) {
  if (!gone()) calls_ = calls;
  narrowed_.notifyAll();
}

bool WindDownSource::isHeldUp() const {
  if (outages_ && outages_->isClogged()) return true;
  return std::ranges::any_of(std::span(under_way_).first(static_cast<size_t>(calls_)), std::identity());
}

SourceMatch WindDownSource::source_match(ByteView identity) const {
  return gone() ? Source::source_match(identity) : real_->source_match(identity);
}

Handle WindDownSource::handleAt(ObjectId id, const Place& place, const std::optional<Bytes>& above) const {
  return gone() ? Handle{id} : real_->handleAt(id, place, above);
}

// A pool may hang like any other part of the source. No name counts as deleted without its answer.
Outcome WindDownSource::askPool(const Handle& directory, ByteView path, ObjectId& found, Pool& pool) {
  std::pair<ObjectId, Pool> got;
  const auto call = [real = real_](auto& own, const Handle& directory, ByteView path) {
    return real->askPool(directory, path, own.first, own.second);
  };
  const Outcome outcome = ask(Calls::kNames, Wait::kElsewhere, call, got, directory, path);
  std::tie(found, pool) = std::move(got);
  return outcome;
}

Outcome WindDownSource::parentOf(const Handle& directory, ObjectId& parent) {
  const auto find = [real = real_](ObjectId& own, const Handle& directory) { return real->parentOf(directory, own); };
  return ask(Calls::kNames, Wait::kElsewhere, find, parent, directory);
}

Outcome WindDownSource::openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) {
  std::unique_ptr<Directory> opened;
  const auto open = [real = real_](auto& own, const Handle& handle) { return real->openDirectory(handle, own); };
  const Outcome outcome = ask(Calls::kNames, Wait::kElsewhere, open, opened, handle);
  if (outcome.ok()) directory = std::make_unique<WindDownDirectory>(*this, std::move(opened));
  return outcome;
}

Outcome WindDownSource::capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) {
  const auto take = [real = real_, type](Capture& own, const Handle& handle, const CaptureRequest& request) {
    return real->capture(handle, type, request, own);
  };
  const Outcome outcome = captureIfAllowed(request, capture, [&](Calls kind, const CaptureRequest& asked) {
    return ask(kind, waitFor(handle.id, type, asked), take, capture, handle, asked);
  });
  if (!isPostponed(outcome) || type != FileType::kUnknown || capture.attributes.type != FileType::kUnknown || gone()) {
    return outcome;
  }
  // An object's names hold its type, so one that turns up by its id alone cannot wait without it.
  const Outcome typed = ask(Calls::kNone, Wait::kElsewhere, take, capture, handle, CaptureRequest{});
  return typed.ok() ? kPostponed : typed;
}

bool WindDownSource::captureAll(std::span<ObjectCapture> objects) {
  // One silent call fails a whole batch.
  if (!allows(Calls::kAll) || real_->mayHang() || outages_->isWary()) return false;
  bool has_all = false;
  const auto take = [&] {
    tolerate(Fault::kUnavailable, [&] { has_all = real_->captureAll(objects); });
    return Outcome{};
  };
  return ifAllowed(Calls::kAll, take).ok() && has_all;
}

Outcome WindDownSource::readBy(decltype(&Source::read) how, const Handle& handle, std::optional<uint64_t> version,
                               Span range, Contents& contents, uint64_t& next_data) {
  std::pair<Contents, uint64_t> got;
  const auto read = [=, real = real_](auto& own, const Handle& handle) {
    return (real->*how)(handle, version, range, own.first, own.second);
  };
  const Outcome outcome = ask(Calls::kAll, Wait::kElsewhere, read, got, handle);
  if (outcome.ok()) std::tie(contents, next_data) = std::move(got);
  return outcome;
}

Outcome WindDownSource::read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
                             uint64_t& next_data) {
  return readBy(&Source::read, handle, version, range, contents, next_data);
}

Outcome WindDownSource::readUncapped(const Handle& handle, std::optional<uint64_t> version, Span range,
                                     Contents& contents, uint64_t& next_data) {
  return readBy(&Source::readUncapped, handle, version, range, contents, next_data);
}

}  // namespace sheaf
