#pragma once

// Every interval and timeout of the engine. They decide how soon things happen, never what is right.

#include <algorithm>

#include "base/window.h"

namespace sheaf {

// How often a busy walker reports, and a busy shard commits. A crash loses about twice this.
constexpr Duration kDefaultCheckpointInterval = 2s;

// More jobs than this spare the store, at some cost in time.
constexpr int64_t kJobsAtUsualPace = 100;

// A checkpoint costs the store about seven writes however little it saves. So in a run of many jobs they come less
// often, up to the point where a crash would lose too much.
inline Duration checkpointInterval(Duration usual, size_t jobs) {
  return usual * std::clamp<int64_t>(static_cast<int64_t>(jobs), kJobsAtUsualPace, 10 * kJobsAtUsualPace) /
         kJobsAtUsualPace;
}

// How often the lead stores a resume point. A lost ledger loses about that.
inline Duration resumeInterval(Duration checkpoint_interval) {
  return std::min<Duration>(30 * checkpoint_interval, 5min);
}

// A sign of life, between walker and daemon and between job and lead.
constexpr Duration kHeartbeat = 250ms;
// A walker that is silent for this long, or finishes no task for kIdlePatience times this long, is
// replaced. It doubles if that walker got nothing done, so that slow work still ends.
constexpr Duration kWalkerSilence = 5s;
constexpr int kIdlePatience = 10;
// A job or lead that is silent for this long is given up.
constexpr Duration kLinkSilence = 3s;
constexpr Duration kConnectTimeout = 1s;

// The lead renews its record this often, and loses the role after kLeadLapse to a job that cannot reach it.
constexpr Duration kLeadRenewal = 500ms;
constexpr Duration kLeadLapse = 1500ms;
// That doubles with each lead that is lost before anything was committed, up to 24 s, so that slow work still ends.
inline Duration leadLapse(uint32_t lapses) { return kLeadLapse * (1 << std::min(lapses, 4U)); }
// How often it looks whether a deadline has come near.
constexpr Duration kDeadlineTick = 50ms;
// A new lead waits this long for jobs to say which shards they hold.
constexpr Duration kRollCall = 1500ms;
// A lead is slow if the ledger, or the store for two stages in a row, takes this much longer to answer it than so many
// times what it takes for the others.
constexpr Duration kSlowLedger = 100ms;
constexpr Duration kSlowStore = 1s;
constexpr int kSlowLeadFactor = 4;
// A job that cannot reach a living lead for this long replaces it, if nobody else can either.
constexpr Duration kLonelyLead = 5s;

// With many jobs the lead takes messages in batches, as each of its rounds looks at every job.
constexpr Duration kPausePerMember = 10us;

// Likewise, they tell it less often of their delays.
inline Duration windowTick(size_t jobs) { return std::max<Duration>(kWindowTick, 250us * jobs); }

// Work stays where it is for this long before part of it is given away, so small stages stay put.
constexpr Duration kWalkerKeepsWork = 5ms;
constexpr Duration kJobKeepsWork = 30ms;
constexpr Duration kLongestKeep = 2s;
// How long a robbed job waits for its slower walkers to hand in their halves.
constexpr Duration kGatherShares = 50ms;
// And how much longer for those that are known to have tasks to spare.
constexpr Duration kGatherKnownShares = 250ms;

// A lost job's shard waits this long for an idle job. Then a busy one takes it, on an extra walker.
constexpr Duration kOrphanPatience = 1s;
// A job that is told to stop tries this long to commit. What it loses then is done again when the run resumes.
constexpr Duration kStopPatience = 5s;

// A shard's last checkpoint is often empty and quick, so a slow one is remembered for a while.
constexpr Duration kCommitHalfLife = 5s;
// A shard that has kept another machine idle this long gets a speculative copy. It doubles whenever the holder wins.
constexpr Duration kSpeculationPatience = 1500ms;
// On the holder's own machine, a copy helps only if a process or a request is stuck.
constexpr Duration kSpeculationPatienceAtHome = 10s;
constexpr Duration kLongestSpeculationPatience = 20s;
// The quota is what the holder has lately run in kUsualTrial. Neither waits for it longer than kLongestTrial.
constexpr Duration kUsualTrial = 3s;
constexpr Duration kLongestTrial = 30s;
// A copy that has met its quota waits as long again, within these bounds.
constexpr Duration kLeastHandicap = 1s;
constexpr Duration kLongestHandicap = 2s;
// A job that a copy outruns takes no work for this long, and for twice as long each further time.
constexpr Duration kFirstBackOff = 30s;
constexpr Duration kLongestBackOff = 16min;

// After failing to reach a server: the pause before the next try, and how long the job counts as impaired if
// nothing shows that the server is back.
constexpr Duration kRetryPause = 1s;
constexpr Duration kImpairedFor = 15s;
// A job that has no call left to probe a silent server waits so long for work, and twice as long each further time.
constexpr Duration kFirstPauseWithoutProbe = 2s;
constexpr Duration kLongestPauseWithoutProbe = 45s;
// A job with a call to a mount that has been out this long counts as hung, with its machine. That doubles each time, so
// that slow work still ends.
constexpr Duration kHungCall = 15s;
// It stays hung for this long after its last sign of that.
constexpr Duration kHangMemory = 1s;
// And in all for at least this long, which doubles too, since a mount may answer some calls and not others.
constexpr Duration kFirstLeastHang = 3s;
constexpr Duration kLongestLeastHang = 2min;
// A run that has done its work removes what it no longer needs for this long. A prune removes the rest.
constexpr Duration kLongestTidying = 10s;
// Machines that find a night over by their own clocks wait this long for a command with a new deadline.
constexpr Duration kDriverPatience = 1min;

// A store that has just restarted may deny having a checkpoint for a while.
constexpr Duration kMissingPatience = 30s;

}  // namespace sheaf
