#include "sim/restore_scene.h"

#include "sim/target.h"

namespace sheaf::sim {
namespace {

// What one process has of the target. As on simfs, it makes no change once the metadata server has lost power. It may
// not meet a data server's new life until it syncs.
class TargetClient final : public Target {
 public:
  TargetClient(MemoryTarget& target, const PowerCuts& power_cuts)
      : target_(target), power_cuts_(power_cuts), earlier_cuts_(power_cuts) {}

  Habits habits() const override { return target_.habits(); }
  Handle root() const override { return target_.root(); }
  Throttle& throttle() override { return target_.throttle(); }
  std::unique_ptr<TargetObject> open(const Handle& handle, FileType /*type*/) override {
    return target_.openFor(handle.id, [&cuts = power_cuts_, earlier = earlier_cuts_.of_metadata] {
      return cuts.of_metadata == earlier ? 0 : EIO;
    });
  }
  void sync() override {
    target_.sync();
    if (power_cuts_.all != earlier_cuts_.all) fail(Fault::kUnavailable, "a server of the target has lost power");
  }

 private:
  MemoryTarget& target_;
  const PowerCuts& power_cuts_;
  PowerCuts earlier_cuts_;
};

}  // namespace

RestoreScene::RestoreScene(Simulation& simulation) : world_(simulation.world), cluster_(simulation.cluster) {
  simulation.nemesis.blackout = [this] {
    target_.losePower();
    blackout_.notifyAll();
  };
}

// A blackout ends the command too, which is then given again.
RestoreParameters RestoreScene::prepared(const RestoreParameters& asked) {
  std::optional<RestoreParameters> done;
  const auto prepare = [&] {
    RestoreParameters parameters = asked;
    prepareTarget(cluster_.truth, target_, parameters);
    done = parameters;
  };
  while (!done) race({prepare, [this] { blackout_.wait(); }});
  return *done;
}

// Before any call, its data server or all its servers lose what was not synced, and the machines go on.
void RestoreScene::drawPowerCuts() {
  const uint64_t calls_between = uint64_t{4} << world_.below(9);
  target_.before_call = [this, calls_between, most = world_.below(4)] {
    visit(world_, kSource);
    if (power_cuts_.all == most || world_.below(calls_between) > 0) return;
    ++power_cuts_.all;
    const bool only_data = world_.chance(0.5);
    if (!only_data) ++power_cuts_.of_metadata;
    only_data ? target_.loseData() : target_.losePower();
    const char* event = only_data ? "power cut of the target's data" : "power cut of the target";
    world_.trace("FAULT {}", event);
    ++world_.seen[event];
  };
}

void RestoreScene::play(const SnapshotInfo& snapshot, Archive& archive, bool is_cold, Group& jobs) {
  RestoreParameters parameters{
      .snapshot = snapshot,
      .overwrite = world_.pick(std::array{Overwrite::kNever, Overwrite::kIfChanged, Overwrite::kAlways})};
  parameters.places.top = archive.rowsOf(snapshot).root;
  parameters.holder = kRestoreKind;
  target_.how = {.width = world_.between(1, 64), .shared_directory_stripes = world_.chance(0.5) ? 1U : 0U};
  target_.how.checks_fences = target_.how.shared_directory_stripes > 0;
  target_.how.veils = world_.chance(0.6);
  if (world_.chance(0.5)) target_.how.huge_names = world_.between(1, 8);
  target_.how.makes_files_in_veil = world_.chance(0.7);
  target_.before_call = [] {};
  const SnapshotRows rows = archive.rowsOf(snapshot);
  TargetUsers users(world_, target_, rows);
  if (!is_cold && world_.chance(0.3)) users.askForOrder(parameters);
  if (parameters.overwrite != Overwrite::kNever && world_.chance(0.6)) {
    // With borders, directories that were there stage locally, where a late walker may leave an empty directory.
    target_.how.has_borders = false;
    users.ruin();
  }
  parameters = prepared(parameters);
  Group recalls;
  if (is_cold) {
    parameters.recall_window = (200 * kKiB) << world_.below(6);
    cluster_.store.tape().expires = world_.chance(0.4);
    archive.allowRecalls(parameters, target_);
    recalls.spawn([&] { archive.recall(parameters); });
  }
  drawPowerCuts();
  Group at_work;
  if (world_.chance(0.5)) at_work.spawn([&] { users.work(); });
  const Run run = cluster_.drive(
      jobs, kRestoreKind, encode(parameters), [this, parameters](auto& repository, ByteView, auto& services) {
        return makeRestoreProgram(repository, parameters, services,
                                  [this] { return std::make_shared<TargetClient>(target_, power_cuts_); });
      });
  at_work.wait();
  target_.losePower();
  users.judge(counter(run.counters, remarkName(RestoreRemark::kKept)));
  users.removeFiles();
  // Paused walkers wake.
  sleepFor(kLongestFault);
  users.judge(counter(run.counters, remarkName(RestoreRemark::kKept)));
  ++world_.seen["restore"];
}

}  // namespace sheaf::sim
