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
// A lead is slow if the ledger takes this much longer to answer it than so many times what it takes for the others.
constexpr Duration kSlowLead = 100ms;
constexpr int kSlowLeadFactor = 4;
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

// A shard's last checkpoint is often empty and quick, so a slow one is remembered for a while.
constexpr Duration kCommitHalfLife = 5s;
// A job that has kept others waiting for work this long in all gets a rival.
constexpr Duration kRivalPatience = 1s;
// Crumbs leave a thief half idle. So the first moments after a steal count too, at a discount, and only then does the
// sum fall again, as slowly.
constexpr Duration kWorthwhileLoot = 2s;
constexpr int kLootDiscount = 8;
// The two are compared this long after the rival's first few tasks. One that runs tasks so many times as fast as the
// holder gets some more time to make up for the holder's head start.
constexpr Duration kHeat = 750ms;
constexpr uint64_t kTellingTasks = 8;
constexpr uint64_t kWinningPace = 2;
constexpr Duration kLongestChase = 3s;
// A job that has kept up is not held in a heat for this long, as it may be feeding all the others.
constexpr Duration kTrust = 10s;
// A job that its rival beats takes no work for this long, and for twice as long each further time.
constexpr Duration kFirstRest = 15s;
constexpr Duration kLongestRest = 240s;

// After failing to reach a server: the pause before the next try, and how long the job counts as troubled.
constexpr Duration kRetryPause = 1s;
constexpr Duration kTroubleMemory = 15s;
// A store that has just restarted may deny having a checkpoint for a while.
constexpr Duration kMissingPatience = 30s;

}  // namespace sheaf
