#pragma once

// The connection between a job and the lead, and what they say on it. Nothing said here is truth:
// it only tells each side where to look in the ledger.

#include "engine/allowance.h"
#include "engine/frame.h"
#include "engine/host.h"
#include "engine/records.h"

namespace sheaf {

// A job holds one shard on its walkers. While no job is idle, it holds lost jobs' shards too, each on one extra walker.
// One more slot, with as many walkers as the first, is for background tasks.
using SlotIndex = size_t;
constexpr SlotIndex kMainSlot = 0;
constexpr SlotIndex kBackgroundSlot = 5;
constexpr size_t kSlots = 6;

struct SlotStatus {
  uint64_t ticket = 0;       // of the last assignment that it received
  std::string shard;         // empty while it is idle
  uint64_t generation = 0;   // of the shard's record that it builds on
  bool speculative = false;  // it is a copy, and has not committed yet (engine/speculation.h)
  bool met_quota = false;    // its last commit came after it had run its quota
  uint64_t spare_tasks = 0;
  uint64_t running_tasks = 0;
  uint64_t tasks_run = 0;  // over all shards
};

// It outlives a lead, since a silent source may cost several in a row their role.
struct RunOutage {
  uint64_t length_ms = 0;  // up to its last silent call
  uint64_t ago_ms = 0;
};

// A job that serves a part of the run's cache (engine/cache/run_cache.h).
struct CacheHome {
  uint64_t id = 0;
  uint64_t machine = 0;
  std::string addresses;
};

struct JobStatus {
  std::string job;
  bool watches = false;
  std::vector<SlotStatus> slots = std::vector<SlotStatus>(kSlots);
  uint32_t walkers = 0;
  uint32_t busy_walkers = 0;
  std::optional<uint64_t> failed_ago_ms;  // see Reachability
  bool stalled = false;
  bool hung = false;
  uint64_t machine = 0;
  bool backing_off = false;  // it has proved slow
  bool stopping = false;
  bool stop_all = false;
  std::vector<ShardState> committed;  // since the last message
  CreditRequest credit;
  std::vector<Delays> delays;  // by meter, since the last message
  uint32_t commit_ms = 0;      // how long its slower checkpoints have lately taken
  uint32_t ledger_ms = 0;      // likewise, for one request to the ledger
  Time time;                   // by the run's clock
  bool is_true_time = false;   // see RunClock::isTrue()
  OutageNews outages;
  std::optional<uint64_t> silent_ago_ms;
  std::optional<uint64_t> answered_ago_ms;
  std::optional<uint64_t> recovered_ago_ms;
  std::optional<RunOutage> last_outage;  // only in its first message: as the last lead had it
  int64_t sent_ns = 0;                   // by the job's own steady clock
  // As above, of the background task slot.
  std::vector<ShardState> background_tasks_committed;
  CreditRequest background_credit;
  std::vector<Delays> background_delays;
  std::optional<CacheHome> home;  // only in its first message

  std::vector<ShardState>& committedIn(Lane lane) {
    return lane == Lane::kStage ? committed : background_tasks_committed;
  }
  const std::vector<ShardState>& committedIn(Lane lane) const {
    return lane == Lane::kStage ? committed : background_tasks_committed;
  }
};

struct Assignment {
  uint64_t ticket = 0;
  std::string stage_object;
  ShardState shard;
  WorkPeriod::Origin origin = WorkPeriod::kDealt;
  bool speculative = false;
  Bytes plan;  // all that a job needs of `stage_object`, if that is little
};

struct SlotOrder {
  uint32_t thieves = 0;   // how many idle jobs it should feed
  uint64_t quota = 0;     // while two jobs run the shard: the tasks to run before a commit
  bool is_early = false;  // the lead has yet to commit the shard's stage
  // These are said once.
  std::optional<Assignment> assignment;
  std::string drop;  // a shard that is no longer its own
};

struct LeadOrder {
  std::vector<SlotOrder> slots = std::vector<SlotOrder>(kSlots);
  std::optional<Limits> limits;  // once the lead has read them
  uint64_t jobs = 0;
  bool stop = false;
  std::optional<Run> ended;
  // These are said once.
  std::vector<Notice> notices;
  Credit credit;
  std::vector<WindowShare> windows;
  Time time;  // by the run's clock
  bool is_true_time = false;
  std::optional<int64_t> left_ms;  // until the deadline
  OutageOrder outages;
  bool is_cut_off = false;  // see Membership::isCutOff()
  bool has_tried = false;   // its machine has found the source silent, and another has yet to
  std::optional<RunOutage> last_outage;
  // The `sent_ns` of a status. No resume point needs what the job had replaced by then.
  std::optional<int64_t> released_ns;
  // As above, for the background task slot.
  Credit background_credit;
  std::vector<WindowShare> background_windows;
  std::vector<CacheHome> homes;  // each is said once
  bool is_to_try = false;        // many machines have just found the source silent, and its own has not

  // What is left to say after this has been sent.
  LeadOrder lasting() const {
    LeadOrder next{.limits = limits,
                   .jobs = jobs,
                   .stop = stop,
                   .ended = ended,
                   .outages = outages,
                   .is_cut_off = is_cut_off,
                   .has_tried = has_tried,
                   .is_to_try = is_to_try};
    for (size_t i = 0; i < kSlots; ++i) next.slots[i] = {slots[i].thieves, slots[i].quota, slots[i].is_early};
    return next;
  }
};

// Encrypts and authenticates each message, bound to this connection, its direction and its place in
// line. Any failure, silence and a stranger at the other end included, throws Error(kUnavailable).
class Link {
 public:
  // `sealer` must hold linkKey().
  Link(std::unique_ptr<Stream> stream, Sealer& sealer, const std::string& run, bool is_lead);

  void send(ByteView message);
  Bytes receive();

 private:
  std::unique_ptr<Stream> stream_;
  FrameStream frames_;
  Sealer& sealer_;
  Bytes outbound_;
  Bytes inbound_;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
};

// Calls `converse` for each caller, side by side, and `broken` after each link that ends in an Error. Never ends.
void serveLinks(Listener& listener, Sealer& sealer, const std::string& run, const std::function<void(Link&)>& converse,
                const std::function<void()>& broken);

// What the links of a run are bound to. Jobs of different epochs do not understand each other.
inline std::string linkName(const Run& run) { return fmt::format("{}.{}", run.id, run.epoch); }

MasterKey linkKey(const Sealer& repository);

}  // namespace sheaf
