#include "sim/simulation.h"

#include <absl/cleanup/cleanup.h>

namespace sheaf::sim {

Trial simulate(Workload workload, uint64_t seed, Plant plant, bool tracing) {
  oldRelease();
  World world(seed, plant, tracing);
  std::string failure;
  try {
    world.run([&] {
      Simulation simulation(world);
      const absl::Cleanup stop = [&] { world.dropActions(); };
      workload(simulation);
    });
  } catch (const std::exception& error) {
    failure = error.what();
  }
  return {failure, world.fingerprint(), world.seen};
}

}  // namespace sheaf::sim
