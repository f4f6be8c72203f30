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
};

struct Assignment {
  uint64_t ticket = 0;
  std::string stage_object;
  ShardState shard;
  Stint::Origin origin = Stint::kDealt;
};

struct LeadOrder {
  uint32_t thieves = 0;          // how many idle jobs this one should feed
  std::optional<Limits> limits;  // once the lead has read them
  bool stop = false;
  std::optional<Run> ended;
  bool raced = false;  // another job works on its shard too
  // These are said once.
  std::optional<Assignment> assignment;
  std::string drop;  // a shard that is no longer this job's
  std::vector<Notice> notices;
  Credit credit;
  bool start_stand_in = false;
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
