# Making a race fair

Heats have since given way to [plain speculation](speculation.md).

[Races](slow-and-lost-jobs.md) were meant to take a shard from a slow job. In 0.1.0 the slow job mostly won them.

## How we knew

On 4 virtual machines with one at 1 Mbit/s, the checkpoint lines showed the others idle from 11 s to 36 s. The slow job committed about
1,000 files every 2 s. A rival started every few seconds, and needed 2 s for its own first checkpoint. Any progress won, and the holder's
timer always came first. Between races the holder gave away half of what was left, so the tail shrank by halves at the slow job's pace.

Runs on the VMs took 30 s each, and their speed drifted from 15 to 23 s within ten minutes. So we added a workload to the simulator,
`straggler`: the same run twice, the second with one machine that lags, and the cost counted beyond that machine's share. A thousand
seeds take 5 s. It failed 78 of the first 1,000 on 0.1.0's engine, with a worst cost of 119 s.

## Options

| Option | Verdict |
|---|---|
| Only the end of the shard wins | Not built. Two healthy jobs on one long chain would commit nothing for as long as it lasts. |
| Fence a job whose pace is far below the others' | Not built. A chunk of a large file and a directory of ten are both one task, so paces compare only on the same shard. |
| Let the rival run only as a yardstick, then fence | Not built. The holder gives tasks away meanwhile, so the two no longer have the same work. |
| Hold the holder's commits only once it is outrun | Mean cost 1.6 s, and 18 of 6,000 seeds failed. A quick crumb ends the race before the rival has reported. |
| **Hold both for a heat, and compare their paces** (4d6a1e9) | Mean cost 0.6 s on the same seeds, and 11 failed, all but one for calling a healthy job slow. |

Each further rule answers seeds that failed. The workload grew meanwhile, so only figures within a row compare.

| What the seeds showed | Rule | Effect |
|---|---|---|
| All the worst seeds had a slow *lead*, which delays every steal and stage | A lead that loses a race, or whose ledger answers 4 times more slowly than anyone else's, resigns | 18 of 4,000 failed; then 3 of 8,000 |
| A slow job loses its link, or the lead changes, and its slowness is forgotten | The job keeps its own rest | |
| 1% of healthy runs had a job called slow: a rival with a short interval committed while the holder was held | The rival is held too, and a holder that keeps up is told to commit | 79 of 8,000; then none of 12,000 |
| A job 4 times slower kept a head start of 4 s of work | Paces count from the race's start, and the faster rival gets 3 s to catch up | 10 of 20,000; then none |
| A holder dribbled out a task a second, which kept a thief just busy | Waiting adds up, and the 2 s after each steal count at an eighth | 7 of 12,000, up to 43 s; then 1, but 5 healthy jobs called slow |
| A rival that was ahead failed to commit before the lead had heard why, and the race was called off. Its count of tasks also outlived it. The holder's commits then kept in step with the races for a minute. | Such a race starts again at once, from zero | 26 of 100,000 over the limit, up to 64 s, and 49 called slow; then 11, up to 22 s, and 10 |
| On a chain, a rival finished first by luck | A rival that reaches the end waits as long as it has run, up to 750 ms | 28 of 4,000 called slow; then 3. It costs 0.2 s of the mean. |

Two losers are in the history. Counting half-idle thieves as waiting (2356990) left 4 of 12,000 seeds over the limit and called a
healthy job slow. Sparing a job its first narrow loss (485f4f7) failed 133 of 16,000: a slow lead then stayed in place.

The simulator's limit began as 15 s flat. A lead that turns slow while it closes the run needs about ten round trips whatever we do, so
the limit is now the larger of the two. Removing a run's objects beside its keys (6bdbda3) saved some of those.

## On virtual machines

4d6a1e9 against 0.1.0, in turn, in seconds: 4 million tiny files, 4 job machines of one walker, one MinIO and one etcd. The
network is tunnelled, slow and uneven. Four of the new snapshots were judged, and passed. Losing the share alone would give about 24.5 s.

| | 0.1.0 | Heats |
|---|---|---|
| No fault | 18.0, 18.6, 20.2 | 18.3, 17.6, 19.4 |
| One machine at 5 Mbit/s | 29.2, 26.4, 28.9 | 26.2, 26.0, 24.6 |
| At 1 Mbit/s | 50.6, 44.5, 36.6 | 26.3, 27.7, 31.0 |
| The machine that begins the run, at 1 Mbit/s | 83.5, 92.6, 46.8 | 30.5, 28.5, 26.1 |
| No fault, 2 walkers, and one job feeds all others from a directory of 2.5 million that cannot be split | 27.5, 27.1, 28.0 | 26.8, 27.4, 28.7 |
| 150,000 small files, one machine at 20 Mbit/s; one run | 13.4 | 14.6 |
| The same under a cap that is never reached; one run | 37.0 | 11.7 |

The fifth row is what a heat could cost, as the feeder gives nothing while it is held. So a job that has kept up is trusted for 10 s. The last
is why caps now forbid races only while somebody waits for credit.

The fault check then found two things that the simulator had not:

- While a MinIO member was lost, uploads hung at random, rivals won, and 3 healthy jobs of 4 were called slow. A loser is now excused if
  half of the others wait about as long.
- A lead that had resigned never reached its successor. Its uploads filled its link, so it did not hear that its shard was lost, and kept
  uploading. A job without a lead now reads its shard's key every second.

## Wrong guesses

We expected the heat to be the whole gain. With every hold taken out again, and the other rules left in, the simulator's mean cost rose only from 0.5 to 1.0 s.
The heat is what cuts the tail: 9 of 2,000 seeds passed the limit without it, up to 37 s, and none with it. CI's 80 seeds cannot see that, so
`NobodyWaitsForAJobThatCommitsOftenAndCrawls` does.

## What is left

A lead that is slow to the store alone pays for that at each change of stage until it loses a race. Timing its puts would blame it for any stall
of the store between two stages, when nobody else commits. A walker that hangs while others are idle
makes its whole job rest. The excuse for a stalled store is not enough: with a MinIO member lost, single requests hang, and healthy jobs are still called slow. [testing.md](../docs/testing.md#the-fault-simulator) says how many seeds still fail.
