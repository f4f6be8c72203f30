#pragma once

#include <array>
#include <list>
#include <set>

#include "engine/allowance.h"
#include "engine/distance.h"
#include "engine/link.h"
#include "engine/run_clock.h"
#include "engine/timing.h"

namespace sheaf {

struct Member;

// The lead's view of one of a job's slots.
class MemberSlot {
 public:
  MemberSlot(Member& job, SlotIndex index) : job_(job), index_(index) {}

  Member& job() const { return job_; }
  // What the job has said, or will say once it has its assignment.
  const SlotStatus& status() const;
  SlotOrder& order() const;
  bool idle() const { return status().shard.empty(); }

  void assign(Assignment assignment, uint64_t quota = 0);
  void setQuota(uint64_t quota) const;
  // Tells the job that the shard is no longer its own.
  void drop();

 private:
  Member& job_;
  SlotIndex index_;
  SlotStatus assigned_;  // by the last assignment
  std::optional<uint64_t> dropped_ticket_;
};

// The slot that works on each shard.
using Holders = std::map<std::string, MemberSlot*>;

// A job that is connected to the lead.
struct Member {
  JobStatus status;
  std::vector<Distance> distances;   // by meter
  std::vector<WindowShare> windows;  // as it was last told
  LeadOrder order;
  Account account;
  std::vector<WindowShare> background_windows;
  Account background_account;
  std::array<MemberSlot, kSlots> slots{MemberSlot(*this, kMainSlot), MemberSlot(*this, 1),
                                       MemberSlot(*this, 2),         MemberSlot(*this, 3),
                                       MemberSlot(*this, 4),         MemberSlot(*this, kBackgroundSlot)};
  std::optional<CacheHome> home;
  std::optional<Instant> stalled_since;
  // Its `sent_ns` as the reading of the next resume point began, and that of the last.
  std::optional<int64_t> before_next_point;
  std::optional<int64_t> before_last_point;
  bool impaired = false;  // see Reachability
  bool on_hung_machine = false;
  bool is_witness = false;  // its machine has lately found the source silent
  bool order_due = false;
  Signal wake;

  bool healthy() const { return !impaired && !status.stopping && !on_hung_machine && !order.is_cut_off; }
  // Sends `order` soon.
  void post() {
    order_due = true;
    wake.notifyAll();
  }
};

// The lead's connections. A job is a member from its first authentic message until its link breaks.
class Membership {
 public:
  // `heard` is called after each message, and with null when a member has left.
  Membership(Listener& listener, Sealer& link_sealer, std::string run, RunClock& clock,
             std::function<void(Member*)> heard);

  // Never ends.
  void serve();
  const std::list<Member*>& members() const { return members_; }
  Instant began() const { return began_; }
  // The run's, as the jobs are told it.
  Time time() const { return clock_.read(); }
  // Those that may be given work. Impaired ones may if none is healthy, and those that back off if they are most.
  std::vector<Member*> available() const;
  // Whether `job` is slow, and another is not. As the lead it would hold all up at every steal, and between stages.
  // `ledger` and `store` are how long each has last taken to answer it.
  bool isSlow(const std::string& job, uint64_t machine, Duration ledger, Duration store) const;

  // From a server of the source that another machine may reach. It keeps its shards, and gets no more.
  bool isCutOff(uint64_t machine) const;
  // To the jobs that watch.
  void announce(Notice notice);
  // Tells every job how the run has ended, and waits a moment for them to leave.
  void dismiss(const Run& run);
  // Before the ledger is read for a resume point, and once that is stored.
  void beginPoint();
  void endPoint();
  // The jobs are told with their next orders.
  void setDeadline(std::optional<Instant> deadline) { deadline_ = deadline; }
  void setPatience(std::optional<uint64_t> patience_ms) { patience_ms_ = patience_ms; }

 private:
  void converse(Link& link);
  // Tells a new member and the others of each other's caches.
  void introduce(Member& member);
  void hear(Member& member);
  void hearOfOutages(Member& member);
  bool othersMayReach(uint64_t machine) const;
  // Once a server has answered one machine that it had failed, the trouble is over for all that do not meet it again.
  bool isOver(Instant trouble) const { return trouble < answered_at_ + kRetryPause; }

  Listener& listener_;
  Sealer& link_sealer_;
  std::string run_;
  RunClock& clock_;
  std::optional<Instant> deadline_;
  std::function<void(Member*)> heard_;
  std::list<Member*> members_;
  std::map<uint64_t, Instant> hang_heard_at_;   // by machine
  std::map<uint64_t, Instant> silence_met_at_;  // likewise
  Instant newest_witness_at_ = Instant::min();  // when the last of those was added
  Instant answered_at_ = Instant::min();        // see OutageClock::noteAnswer()
  Instant recovered_at_ = Instant::min();       // and noteRecovery()
  OutageClock outages_;
  Instant began_ = now();
  std::optional<uint64_t> patience_ms_;
  bool stop_all_ = false;
  std::optional<Run> ended_;
  Signal left_;
  uint64_t lead_ = randomNumber();
  uint64_t notices_ = 0;
  Counters announced_;
};

// Whether slow jobs, given by their machines, wait for a server. They do if they are most, unless they share one
// machine and there is another.
bool hasSharedCause(const std::multiset<uint64_t>& machines, size_t jobs, bool has_other_machine);

}  // namespace sheaf
