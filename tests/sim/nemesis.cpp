#include "sim/nemesis.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestStorm = 30s;
// Far more than any healthy run of a simulation's size takes.
constexpr Duration kTimeToFinish = 300s;
constexpr Node kServers[] = {kStore, kLedger, kSource};

}  // namespace

Nemesis::Nemesis(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world),
      gap_(world_.spread(200ms, 4s)),
      ambush_chance_(world_.pick(std::array{0.0, 0.03, 0.15})) {
  const Kind all[] = {{"kill a walker", &Nemesis::killWalker},
                      {"pause a walker", &Nemesis::pauseWalker},
                      {"kill all processes", &Nemesis::killMachine},
                      {"pause a machine", &Nemesis::pauseMachine},
                      {"cut a machine's power", &Nemesis::cutPower},
                      {"cut all power", &Nemesis::cutAllPower},
                      {"cut a wire", &Nemesis::cutWire},
                      {"isolate a machine", &Nemesis::isolate},
                      {"split the machines", &Nemesis::split},
                      {"slow a machine", &Nemesis::slowDown},
                      {"lose a server", &Nemesis::loseServer},
                      {"fill the disk", &Nemesis::fillDisk},
                      {"set a clock", &Nemesis::jumpClock},
                      {"interrupt a job", &Nemesis::interrupt}};
  for (uint64_t left = world_.between(1, 8); left > 0; --left) kinds_.push_back(world_.pick(all));
  for (SimLedger* ledger : {&cluster.ledger, &cluster.mirror.ledger}) {
    ledger->watchers.emplace_back([this](const std::string& key, Node sender) {
      if (active_ && !key.starts_with("leads/") && world_.chance(ambush_chance_)) strike(sender);
    });
  }
}

void Nemesis::harass(const std::function<void()>& work) {
  race({work, [this] {
          active_ = true;
          world_.timeout_share = world_.pick(std::array{0.0, 0.0, 0.01, 0.05});
          for (const Instant calm = now() + world_.spread(2s, kLongestStorm); now() < calm;) {
            sleepFor(Duration(world_.below(2 * gap_.count())));
            strike(static_cast<Node>(world_.below(cluster_.machines)));
          }
          active_ = false;
          world_.timeout_share = 0;
          world_.trace("no more faults");
          sleepFor(kLongestFault + kTimeToFinish);
          world_.complain("the work does not end, though all has healed");
        }});
  active_ = false;
  world_.timeout_share = 0;
}

void Nemesis::strike(Node machine) {
  const Kind kind = world_.pick(kinds_);
  const Duration duration = world_.spread(100ms, kLongestFault);
  world_.trace("FAULT {}: machine {}, {:.1f} s", kind.name, machine, toSeconds(duration));
  ++world_.seen[kind.name];
  (this->*kind.strike)(machine, duration);
}

std::vector<SimProcess*> Nemesis::processesOn(Node machine, std::string_view role) const {
  std::vector<SimProcess*> found;
  for (SimProcess* process : world_.processes) {
    if (process->machine == machine && process->name.starts_with(role)) found.push_back(process);
  }
  return found;
}

void Nemesis::killWalker(Node machine, Duration /*duration*/) {
  if (const auto walkers = processesOn(machine, "walker"); !walkers.empty()) world_.pick(walkers)->kill();
}

void Nemesis::pauseWalker(Node machine, Duration duration) {
  if (const auto walkers = processesOn(machine, "walker"); !walkers.empty()) world_.pick(walkers)->pause(duration);
}

void Nemesis::killMachine(Node machine, Duration /*duration*/) {
  for (SimProcess* process : processesOn(machine)) process->kill();
}

void Nemesis::pauseMachine(Node machine, Duration duration) {
  for (SimProcess* process : processesOn(machine)) process->pause(duration);
}

void Nemesis::cutPower(Node machine, Duration duration) {
  for (SimProcess* process : processesOn(machine)) process->kill(true);
  cluster_.takeDown(machine, duration);
  for (Node other = 0; other < cluster_.machines; ++other) world_.cut(other, machine, duration);
}

void Nemesis::cutAllPower(Node /*machine*/, Duration duration) {
  for (Node machine = 0; machine < cluster_.machines; ++machine) cutPower(machine, duration);
  cluster_.losePowerOfStores();
  blackout();
}

void Nemesis::cutWire(Node machine, Duration duration) {
  const Node other = static_cast<Node>(world_.below(cluster_.machines + std::size(kServers))) + kSource;
  const uint64_t ways = world_.between(1, 3);
  world_.trace("  to {}, ways {}", other, ways);
  if ((ways & 1) != 0) world_.cut(machine, other, duration);
  if ((ways & 2) != 0) world_.cut(other, machine, duration);
}

void Nemesis::isolate(Node machine, Duration duration) {
  for (Node other = kSource; other < cluster_.machines; ++other) {
    world_.cut(machine, other, duration);
    world_.cut(other, machine, duration);
  }
}

// Both sides still reach the servers.
void Nemesis::split(Node machine, Duration duration) {
  for (Node near = 0; near <= machine; ++near) {
    for (Node far = machine + 1; far < cluster_.machines; ++far) {
      world_.cut(near, far, duration);
      world_.cut(far, near, duration);
    }
  }
}

void Nemesis::slowDown(Node machine, Duration duration) {
  world_.slow_until[world_.chance(0.3) ? world_.pick(kServers) : machine] = now() + duration;
}

void Nemesis::loseServer(Node /*machine*/, Duration duration) {
  const Node server = world_.pick(kServers);
  world_.trace("  server {}", server);
  if (server == kStore) cluster_.losePowerOfStores();
  for (Node machine = 0; machine < cluster_.machines; ++machine) world_.cut(machine, server, duration);
}

void Nemesis::fillDisk(Node /*machine*/, Duration duration) {
  cluster_.store.fillDisk(duration);
  cluster_.mirror.store.fillDisk(duration);
}

void Nemesis::jumpClock(Node machine, Duration /*duration*/) {
  world_.skew_seconds[machine] += static_cast<int64_t>(world_.below(7200)) - 3600;
}

void Nemesis::interrupt(Node /*machine*/, Duration /*duration*/) { cluster_.interrupt(); }

}  // namespace sheaf::sim
