#pragma once

#include "engine/job_port.h"
#include "engine/reachability.h"
#include "engine/run_clock.h"
#include "table/shared_reads.h"

namespace sheaf {

// Thrown at a job whose run has gone back to a resume point.
struct NewEpoch : std::exception {
  explicit NewEpoch(uint64_t epoch) : epoch(epoch) {}
  uint64_t epoch;
};

// Finds a job its lead, and takes the role when nobody has it. Two leads at once are harmless.
class Election {
 public:
  Election(Workspace& workspace, const Run& run, const JobOptions& options, JobPort& port, SharedReads* cache,
           Reachability& reachability, RunClock& clock, const ProgramFactory& factory);

  // Waits for a link to a lead, which may be this job. If the run ends first, sets `ended` instead.
  // Throws NewEpoch.
  std::unique_ptr<Link> connect(std::optional<Run>& ended);
  // Leaves the role to others, if they take it soon.
  void abstain() { abstain_until_ = now() + 2 * kLeadLapse; }
  // For a job that stops, once serve() has ended: spares the next lead its wait. It tries for a moment.
  void resign();
  // Does the lead's work whenever this job has the role. Ends only by a lasting error.
  void serve();

 private:
  enum class Claim : uint8_t { kNone, kVacant, kLapsed, kOusting };
  Claim claimTo(const Versioned<LeadRecord>& lead, Instant searching_since);
  // Returns this job's record if it has won, and otherwise one without an address.
  LeadRecord stand(const Versioned<LeadRecord>& last, Claim claim);
  // Tries one of a LeadRecord's addresses, which commas part, and the next after a failure.
  std::unique_ptr<Link> dial(const LeadRecord& lead);

  Workspace& workspace_;
  const Run& run_;
  const JobOptions& options_;
  JobPort& port_;
  SharedReads* cache_;
  Reachability& reachability_;
  RunClock& clock_;
  const ProgramFactory& factory_;
  Sealer link_sealer_;

  Ledger::Version seen_version_ = Ledger::kAbsent;
  Instant seen_at_;
  Instant abstain_until_;
  bool may_oust_ = true;
  size_t dials_failed_ = 0;
  std::string unanswered_;  // the addresses of the last dial, if it failed
  Instant unanswered_since_;
  size_t unanswered_dials_ = 0;

  // Set while this job is the lead.
  std::unique_ptr<Listener> listener_;
  Versioned<LeadRecord> won_;
  Signal elected_;
};

}  // namespace sheaf
