#pragma once

// The stage of a simulation: machines and servers, the wires between them, processes, and chance.

#include <map>
#include <memory>
#include <random>
#include <set>

#include "base/driver.h"
#include "base/error.h"

namespace sheaf::sim {

// A machine's number, or one of the servers.
using Node = int;
constexpr Node kStore = -1;
constexpr Node kLedger = -2;
constexpr Node kSource = -3;

// A bug put in on purpose, to show that the simulator finds its kind.
enum class Plant : uint8_t {
  kNone,
  kAckBeforeSync,
  kNoFencing,
  kStealDropsTask,
  kPhaseEndsEarly,
  kListLosesSegment,
  kTwinGoesMissing,
  kBundleWithoutRowsGoes,
  kPruneOverlooksBackup,
  kPruneOverlooksCopy,
  kPruneOverlooksRestore,
  kErasureBesideBackup,
  kPruneOverlooksErasure,
  kSweepForgetsFindings,
  kCutSweepCounts
};

class World;

// A process on a machine. Destroying it kills it, and waits until its fibers have unwound.
class SimProcess {
 public:
  SimProcess(World& world, Node machine, std::string name);
  SimProcess(const SimProcess&) = delete;
  ~SimProcess();

  // The process of the running fiber; null for the simulator's own fibers.
  static SimProcess* current();

  void start(std::function<void()> main);
  // Until its main function has returned or it has been killed.
  void wait() { fibers_.wait(); }
  // `silently`: with its machine, so that its connections are not closed.
  void kill(bool silently = false);
  void pause(Duration duration);
  // A killed fiber may run on up to its next wait. Whatever has an effect outside calls this first.
  void checkAlive() const;
  bool vanished() const { return vanished_; }

  World& world;
  const Node machine;
  const std::string name;

 private:
  struct Threads : Domain {
    SimProcess* process = nullptr;
  };

  std::shared_ptr<Threads> threads_ = std::make_shared<Threads>();
  bool dead_ = false;
  bool vanished_ = false;
  Group fibers_;
};

class World {
 public:
  World(uint64_t seed, Plant plant, bool tracing);

  // Runs `main` on the virtual clock, with each machine's calendar off by its skew. Throws
  // what the first call of complain() said.
  void run(const std::function<void()>& main);
  void complain(const std::string& what);

  uint64_t below(uint64_t bound) { return random_() % bound; }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool chance(double probability) { return static_cast<double>(random_() >> 11) < probability * 0x1p53; }
  // As likely in one order of magnitude as in another.
  Duration spread(Duration low, Duration high);
  template <typename Items>
  auto pick(const Items& items) {
    return *std::next(std::begin(items), below(std::size(items)));
  }

  // Calls `action` outside any process. It must not wait.
  void later(Duration delay, std::function<void()> action);
  // For when what they refer to is about to go.
  void dropActions() { actions_.clear(); }

  // One way. Cuts may overlap.
  void cut(Node from, Node to, Duration duration);
  bool reaches(Node from, Node to) const;
  // The time of one message.
  Duration latency(Node from, Node to);

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    record(fmt::format(format, std::forward<Args>(args)...));
  }
  // Of all that was traced, and when: equal for two runs that went the same way.
  uint64_t fingerprint() const { return fingerprint_; }

  // As on S3. Merges and readers then work in other ways.
  bool hasDearRequests() const { return seed_ % 4 == 1; }

  const Plant plant;
  std::vector<SimProcess*> processes;  // the living ones, oldest first
  std::map<Node, int64_t> skew_seconds;
  std::map<Node, Instant> slow_until;
  std::map<std::pair<Node, Node>, Duration> lag;  // added to each message, by sender and receiver
  std::map<std::pair<Node, Node>, Duration> gap;  // between two messages on a narrow wire
  std::set<Node> firewalled;                      // these take no connections from other machines
  Duration usual_latency = 1ms;
  // The share of requests to the store and the ledger that time out, and may still take effect.
  double timeout_share = 0;
  bool keeps_twins = false;  // see SimStore::keepsTwin()
  // How often each rare thing has happened, so that tests can require it.
  std::map<std::string, uint64_t> seen;

 private:
  void record(const std::string& line);
  void runActions();

  uint64_t seed_;
  bool tracing_;
  std::mt19937_64 random_;
  Instant started_;
  uint64_t fingerprint_ = 0;
  std::string complaint_;
  Signal complained_;
  std::multimap<Instant, std::function<void()>> actions_;
  Signal scheduled_;
  std::map<std::pair<Node, Node>, Instant> cut_until_;
  std::map<std::pair<Node, Node>, Instant> busy_until_;
};

}  // namespace sheaf::sim
