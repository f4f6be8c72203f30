#pragma once

// A filesystem to restore into, which forgets in a power cut whatever was not synced. Like a real
// one it cannot tell a late walker from any other: a file is refused only once its workshop is gone.

#include <set>

#include "sim/world.h"
#include "support/oracle.h"
#include "target/target.h"

namespace sheaf::sim {

class SimTarget final : public Target {
 public:
  explicit SimTarget(World& world) : world_(world), width_(world.between(1, 64)), overwrites_(world.chance(0.3)) {}

  Handle root() const override { return {kRoot}; }
  size_t width() const override { return width_; }
  std::string begin() override { return "attempt"; }
  void keepOnly(const std::string& /*attempt*/) override {}
  bool cleared(Workshop workshop) override { return !tree_.workshops.contains(workshop); }
  void clear(Workshop workshop) override;
  Outcome openDirectory(const Handle& handle, Workshop workshop, std::unique_ptr<TargetDirectory>& directory) override;
  Outcome write(const Handle& staged, const Contents& contents, Time mtime) override;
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
    std::map<Workshop, std::set<ObjectId>> workshops{{Workshop::kFiles, {}}, {Workshop::kLinks, {}}};
  };
  static constexpr ObjectId kRoot{2, 1};

  World& world_;
  size_t width_;
  bool overwrites_;
  uint64_t last_id_ = kRoot.low;
  Tree tree_;
  Tree synced_;
};

}  // namespace sheaf::sim
