#pragma once

#include <map>
#include <mutex>

#include "posix/dispatcher.h"
#include "posix/round_trips.h"
#include "posix/volume.h"
#include "target/posix/durability.h"
#include "target/target.h"

namespace sheaf::posix {

// What the objects of one target share.
class TargetMounts {
 public:
  struct Mounted {
    Volume volume;
    std::unique_ptr<Durability> durability;
  };

  // It blocks. `traits`, if any, are those of every mount.
  TargetMounts(TargetOptions options, const Node& root, const Traits* traits);

  // Before any other call: see Target::expectMounts().
  void expect(const std::set<Bytes>& points);
  size_t longestPoint() const { return longest_point_; }

  // These block, and may come from any thread.
  const Mounted& of(const Node& node, const Status& status);
  void syncAll();
  // Throws MountAway if `node` should be the top of a mount, by its path, and is not.
  void requireMounted(const Node& node, ByteView path) const;
  // As Node::openBeneath(). It goes on from the top of each expected mount, so none can leave unnoticed in between.
  Node follow(const Node& root, ByteView path, int flags) const;

  // Runs blocking calls that cost about so many requests. A Refusal becomes a TargetError.
  template <typename Call>
  void run(uint64_t requests, Call&& call, Load load = Load::kLight) {
    throttle.take(meterOfServer(0), requests);
    const auto perform = [&](auto&& own) { return dispatcher_.run(own, load); };
    Window& window = throttle.window(load == Load::kBulk ? kByteMeter : meterOfServer(0));
    const Outcome outcome =
        dispatcher_.local() ? perform(call) : window.run(perform, call, load == Load::kBulk ? 4 * kMiB : 0);
    if (!outcome.ok()) throw TargetError{outcome.error};
  }
  void discountRead(uint64_t bytes) { dispatcher_.discountRead(bytes); }
  bool isLocal() const { return dispatcher_.local(); }
  size_t width() const { return dispatcher_.width(); }

  const TargetOptions options;
  const uint32_t user = ::geteuid();
  Throttle throttle;

 private:
  const Traits* traits_;
  std::set<Bytes, std::less<>> points_;
  size_t longest_point_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, Mounted> mounted_;
  Dispatcher dispatcher_;
  MountServers servers_;
};

}  // namespace sheaf::posix
