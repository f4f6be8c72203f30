#include "sim/simulation.h"

#include <absl/cleanup/cleanup.h>

#include "store/traffic.h"

namespace sheaf::sim {

Trial simulate(Workload workload, uint64_t seed, Plant plant, bool tracing) {
  oldRelease();
  takeTraffic();  // What the last seed has left would change the sizes of this one's records.
  World world(seed, plant, tracing);
  const absl::Cleanup reset = [usual = tableShape()] { tableShape() = usual; };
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
