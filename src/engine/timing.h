#pragma once

// Every interval and timeout of the engine. They decide how soon things happen, never what is right.

#include "base/time.h"

namespace sheaf {

// How often a busy walker reports, and a busy shard commits. A crash loses about twice this.
constexpr Duration kDefaultCheckpointInterval = 2s;

// A sign of life, between walker and daemon and between job and lead.
constexpr Duration kHeartbeat = 250ms;
// A walker that is silent for this long, or finishes no task for kIdlePatience times this long, is
// replaced. It doubles if that walker got nothing done, so that slow work still ends.
constexpr Duration kWalkerSilence = 5s;
constexpr int kIdlePatience = 12;
// A job or lead that is silent for this long is given up.
constexpr Duration kLinkSilence = 3s;
constexpr Duration kConnectTimeout = 1s;

// The lead renews its record this often, and loses the role after kLeadLapse to a job that cannot reach it.
constexpr Duration kLeadRenewal = 500ms;
constexpr Duration kLeadLapse = 1500ms;
// A new lead waits this long for jobs to say which shards they hold.
constexpr Duration kRollCall = 1500ms;
// A job that cannot reach a living lead for this long replaces it, if nobody else can either.
constexpr Duration kLonelyLead = 5s;

// Work stays where it is for this long before part of it is given away, so small stages stay put.
constexpr Duration kWalkerKeepsWork = 5ms;
constexpr Duration kJobKeepsWork = 30ms;
// How long a robbed job waits for its slower walkers to hand in their halves.
constexpr Duration kGatherLoot = 50ms;
// And how much longer for those that are known to have tasks to spare.
constexpr Duration kGatherSureLoot = 250ms;

// A lost job's shard waits this long for an idle job. Then a busy one starts a stand-in, which ends once it
// has been idle for kLinkSilence.
constexpr Duration kOrphanPatience = 1s;

// A job that is asked for work, and gives none for this long, gets a rival.
constexpr Duration kRivalPatience = 1500ms;
// What it gives counts only if it is then left alone for this long.
constexpr Duration kWorthwhileLoot = 750ms;
// One that its rival beats counts as slow for a while. It sits out the next seconds, and the first of each stage.
constexpr Duration kSlowMemory = 30s;
constexpr Duration kSlowRest = 5s;

// After failing to reach a server: the pause before the next try, and how long the job counts as troubled.
constexpr Duration kRetryPause = 1s;
constexpr Duration kTroubleMemory = 15s;
// A store that has just restarted may deny having a checkpoint for a while.
constexpr Duration kMissingPatience = 30s;

}  // namespace sheaf
