#pragma once

// The connection between a job and the lead, and what they say on it. Nothing said here is truth:
// it only tells each side where to look in the ledger.

#include "engine/frame.h"
#include "engine/host.h"
#include "engine/records.h"

namespace sheaf {

struct JobStatus {
  std::string job;
  bool watches = false;
  uint64_t ticket = 0;  // of the last assignment that it received
  std::string shard;    // empty while it is idle
  uint32_t walkers = 0;
  uint32_t busy_walkers = 0;
  uint64_t spare_tasks = 0;
  bool troubled = false;
  bool stalled = false;
  bool stopping = false;
  bool stop_all = false;
  std::vector<ShardState> committed;  // since the last message
  CreditRequest credit;
  uint32_t commit_ms = 0;  // how long its slower checkpoints have lately taken
  bool stand_in = false;
  bool has_stand_in = false;
  uint64_t uncommitted_tasks = 0;  // that it has run, and its shard's checkpoint does not show
  uint32_t ledger_ms = 0;          // like commit_ms, for one request to the ledger
  uint32_t committing_ms = 0;      // how long its present checkpoint has taken so far
  bool resting = false;            // it has proved slow
};

struct Assignment {
  uint64_t ticket = 0;
  std::string stage_object;
  ShardState shard;
  Stint::Origin origin = Stint::kDealt;
};

// How a job stands against another that works on the same shard (engine/races.h).
enum class Race : uint8_t {
  kNone,
  kOpen,     // a checkpoint would decide the race, so it waits until there is progress
  kHeld,     // only the end of the shard is committed
  kChasing,  // the same for a rival, which also gives the holder a moment to reach the end first
  kAhead,    // commit now
};

struct LeadOrder {
  uint32_t thieves = 0;          // how many idle jobs this one should feed
  std::optional<Limits> limits;  // once the lead has read them
  bool stop = false;
  std::optional<Run> ended;
  Race race = Race::kNone;
  // These are said once.
  std::optional<Assignment> assignment;
  std::string drop;  // a shard that is no longer this job's
  std::vector<Notice> notices;
  Credit credit;
  bool start_stand_in = false;
  // Until the job says that it rests.
  bool rest = false;

  LeadOrder lasting() const {
    return {.thieves = thieves, .limits = limits, .stop = stop, .ended = ended, .race = race, .rest = rest};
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

MasterKey linkKey(const Sealer& repository);

}  // namespace sheaf
