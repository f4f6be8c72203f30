#pragma once

// A filesystem to restore into, which forgets in a power cut whatever was not synced.

#include "sim/world.h"
#include "source/target.h"
#include "support/oracle.h"

namespace sheaf::sim {

class SimTarget final : public Target {
 public:
  explicit SimTarget(World& world) : world_(world), width_(world.between(1, 64)) {}

  Handle root() const override { return {kRoot}; }
  size_t width() const override { return width_; }
  Outcome openDirectory(const Handle& handle, std::unique_ptr<TargetDirectory>& directory) override;
  Outcome write(const Handle& staged, const Contents& contents) override;
  void sync() override;
  uint64_t filesPlacedAnew() const override { return 0; }

  void losePower() { tree_ = synced_; }
  // Throws unless it holds exactly what the snapshot does.
  void compare(const SnapshotRows& snapshot) const;

 private:
  class Folder;
  struct Object {
    Attributes attributes;
    std::map<uint64_t, Bytes> spans;
  };
  struct Tree {
    std::map<ObjectId, Object> objects{{kRoot, {}}};
    std::map<Place, ObjectId> names;
  };
  static constexpr ObjectId kRoot{2, 1};

  World& world_;
  size_t width_;
  uint64_t last_id_ = kRoot.low;
  Tree tree_;
  Tree synced_;
};

}  // namespace sheaf::sim
