#pragma once

#include "base/network.h"
#include "engine/records.h"
#include "engine/run_clock.h"
#include "table/shared_reads.h"

namespace sheaf {

struct LeadTerm {
  Workspace& workspace;
  const Run& run;
  const ProgramFactory& factory;
  Listener& listener;
  Sealer& link_sealer;
  RunClock& clock;
  Versioned<LeadRecord> record;  // as this job has just committed it
  Duration checkpoint_interval;
  std::shared_ptr<OutageClock> outages;  // the job's
  SharedReads* cache = nullptr;          // likewise, if it has one
};

enum class LeadEnd : uint8_t { kOver, kResigned };

// Takes the run through its stages. Returns when it has ended, or another job has the role. It holds
// no truth: all that it decides is a compare-and-swap in the ledger.
LeadEnd lead(LeadTerm term);

}  // namespace sheaf
