#pragma once

// What the catch-up keeps from stage to stage, and from night to night.

#include <set>
#include <vector>

#include "source/changes/change_log.h"

namespace sheaf {

// One position in each log.
using Cut = std::vector<LogPosition>;

struct CatchUpState {
  std::vector<Bytes> logs;
  std::string reader;
  bool persistent = false;
  LogTraits traits;
  std::string epoch;  // names this opening's copies
  Cut opened;
  Cut first;
  Cut second;
  Cut read;                   // late records up to here are in kLateMarks
  std::vector<Cut> to_check;  // the logs must still continue from these once the stage has read them
  uint64_t records_due = 0;   // what that stage must add to kRecordsCounter
  uint32_t follow_rounds = 0;
  uint64_t followed = 0;  // objects, in the last round
  uint32_t rule_rounds = 0;
  uint32_t claim_rounds = 0;
  uint64_t contested = UINT64_MAX;  // directories, before the last round of giving first places
  uint32_t retakes = 0;             // of the cuts, for what happened after them
  bool arrivals_stale = false;      // the catalog may have gained some since kArrivals was written
  std::vector<uint64_t> lives;      // ChangeLog::life() of each log, before the run read from it; zero if unknown
  bool undone = false;              // a server may have undone changes that the run has seen
  // The logs whose servers did not answer. The run keeps its place in them, and does without what follows.
  std::set<uint32_t> silent;
  // Those that are too long for tonight. The run does without what follows its copies of them.
  std::set<uint32_t> behind;
  Cut last_seen;             // the last snapshot's Handover::log_seen, or the end of a log that is behind
  uint64_t rules_stamp = 0;  // at the end of the last of the rule_rounds
  Cut ahead;                 // the logs' ends in the run's first second, if it has asked
  // The run had lasted at least so long at its first cut.
  int64_t seconds_before_cut = 0;
  std::string flaw_of_list;   // OpenFiles::flaw
  bool is_cut_early = false;  // in the run's first second, so the cuts hold only if the guard has nothing to judge
  bool has_new_life = false;  // some server, since the last snapshot, though the run goes on from that

  bool mayBeLong() const { return persistent && !traits.seeks_cheaply; }
  // Whether the log shows which files are open for writing. One that begins with the run knows no older handle.
  bool knowsHandles() const { return traits.logs_opens && persistent; }
};

// Handover::logs. Snapshots store it.
struct LogsResume {
  std::vector<Bytes> logs;
  Cut position;
  std::string reader;
  bool operator==(const LogsResume&) const = default;
};

// See backup/catchup/writers.h.
struct WritersState {
  std::optional<LogsResume> counted;
  std::string copies;  // the epoch whose copies of the logs begin there, if any may
};

}  // namespace sheaf
