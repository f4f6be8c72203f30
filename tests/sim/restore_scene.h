#pragma once

#include "restore/memory_target.h"
#include "restore/restore.h"
#include "sim/archive.h"

namespace sheaf::sim {

struct PowerCuts {
  uint64_t all = 0;
  uint64_t of_metadata = 0;
};

// One restore, to a target of a drawn kind with users at work, which loses power alone or with the rest of the site.
class RestoreScene {
 public:
  explicit RestoreScene(Simulation& simulation);

  // Throws unless the target ends as it should. Jobs may go on in `jobs`, which must end before this scene does.
  void play(const SnapshotInfo& snapshot, Archive& archive, bool is_cold, Group& jobs);

 private:
  RestoreParameters prepared(const RestoreParameters& asked);
  void drawPowerCuts();

  World& world_;
  Cluster& cluster_;
  Signal blackout_;
  MemoryTarget target_;
  PowerCuts power_cuts_;  // of the target alone
};

}  // namespace sheaf::sim
