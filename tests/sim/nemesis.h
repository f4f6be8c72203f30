#pragma once

#include "sim/cluster.h"

namespace sheaf::sim {

constexpr Duration kLongestFault = 12s;

// Strikes the cluster with faults. Each seed has its own few kinds and its own pace, since a bug that
// needs one fault many times over is hidden by a mix of all.
class Nemesis {
 public:
  explicit Nemesis(Cluster& cluster);

  // Runs `work` under faults for a while. Then all heals, and `work` must end.
  void harass(const std::function<void()>& work);

  void cutPower(Node machine, Duration duration);

  // Called when all machines lose power at once.
  std::function<void()> blackout = [] {};

 private:
  using Strike = void (Nemesis::*)(Node machine, Duration duration);
  struct Kind {
    const char* name;
    Strike strike;
  };

  void strike(Node machine);
  std::vector<SimProcess*> processesOn(Node machine, std::string_view role = "") const;

  void killWalker(Node machine, Duration duration);
  void pauseWalker(Node machine, Duration duration);
  void killMachine(Node machine, Duration duration);
  void pauseMachine(Node machine, Duration duration);
  void cutAllPower(Node machine, Duration duration);
  void cutWire(Node machine, Duration duration);
  void isolate(Node machine, Duration duration);
  void split(Node machine, Duration duration);
  void slowDown(Node machine, Duration duration);
  void loseServer(Node machine, Duration duration);
  void fillDisk(Node machine, Duration duration);
  void jumpClock(Node machine, Duration duration);
  void interrupt(Node machine, Duration duration);

  Cluster& cluster_;
  World& world_;
  std::vector<Kind> kinds_;
  Duration gap_;
  // Of striking a machine at the very moment that its swap lands.
  double ambush_chance_;
  bool active_ = false;
};

}  // namespace sheaf::sim
