#pragma once

// A source that answers "later" once its run winds down. To the walk and the catch-up that is an error like any other,
// and an error is never a deletion: what was saved before stays, and the object or the name is listed. The seal calls
// those notes pending. So winding down is safe at any moment, and each walker may begin it at a moment of its own. It
// also fails the calls that a part of the source does not answer (backup/run/outages.h).

#include <array>

#include "backup/run/outages.h"
#include "base/fiber.h"
#include "engine/program.h"
#include "source/source.h"

namespace sheaf {

class WindDownSource final : public Source {
 public:
  // What still reaches the source.
  enum class Calls : uint8_t { kAll, kListings, kNames, kNone };

  // `real` must outlive this.
  explicit WindDownSource(Source& real) : real_(&real), info_(real.info()), outages_(real) {}
  // For a source that is gone.
  explicit WindDownSource(SourceInfo info) : info_(std::move(info)), calls_(Calls::kNone) {}

  // Calls that wait for a cap's credit, and are no longer allowed, end at once.
  void allow(Calls calls);
  bool allows(Calls calls) const { return calls_ <= calls; }
  // Whether a call is under way that is no longer allowed, or too many hang.
  bool isHeldUp() const;
  bool gone() const { return real_ == nullptr; }
  // Every call goes through these. Null if the source is gone.
  Outages* outages() { return outages_ ? &*outages_ : nullptr; }
  void expectHangs() override {
    if (!gone()) real_->expectHangs();
  }
  bool hasSilentServer() override { return !gone() && real_->hasSilentServer(); }
  void hideLog(bool hidden) { log_hidden_ = hidden; }

  const SourceInfo& info() const override { return info_; }
  SourceMatch source_match(ByteView identity) const override;
  void confirm() override {
    if (!gone()) real_->confirm();
  }
  std::vector<Bytes> poolPaths() const override { return gone() ? std::vector<Bytes>() : real_->poolPaths(); }
  Outcome askPool(const Handle& directory, ByteView path, ObjectId& found, Pool& pool) override;
  ChangeLog* changeLog() override { return gone() || log_hidden_ ? nullptr : real_->changeLog(); }
  bool isMountPoint(ObjectId id) const override { return !gone() && real_->isMountPoint(id); }
  uint64_t numberOf(ObjectId id) const override { return gone() ? 0 : real_->numberOf(id); }
  Handle handleAt(ObjectId id, const Place& place, const std::optional<Bytes>& above) const override;
  Outcome parentOf(const Handle& directory, ObjectId& parent) override;
  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override;
  Outcome capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) override;
  bool captureAll(std::span<ObjectCapture> objects) override;
  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override;
  Outcome readUncapped(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
                       uint64_t& next_data) override;
  std::optional<Meter> serverOf(ObjectId id) const override { return gone() ? std::nullopt : real_->serverOf(id); }
  uint64_t operations() const override { return gone() ? 0 : real_->operations(); }
  Throttle& throttle() override { return gone() ? no_throttle_ : real_->throttle(); }

 private:
  class WindDownDirectory;

  template <typename Call>
  Outcome ifAllowed(Calls kind, const Call& call);
  // Calls body(result, arguments...), which returns the outcome.
  template <typename Body, typename Result, typename... Arguments>
  Outcome ask(Calls kind, Outages::Wait wait, const Body& body, Result& result, const Arguments&... arguments);
  Outcome readBy(decltype(&Source::read) how, const Handle& handle, std::optional<uint64_t> version, Span range,
                 Contents& contents, uint64_t& next_data);
  template <typename Call>
  Outcome captureIfAllowed(const CaptureRequest& request, Capture& capture, const Call& call);

  Source* real_ = nullptr;
  SourceInfo info_;
  Calls calls_ = Calls::kAll;
  std::array<size_t, static_cast<size_t>(Calls::kNone) + 1> under_way_{};
  bool log_hidden_ = false;
  Signal narrowed_;
  Throttle no_throttle_;
  std::optional<Outages> outages_;
};

}  // namespace sheaf
