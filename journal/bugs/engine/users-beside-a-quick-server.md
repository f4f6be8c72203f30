# Users of a quick server wait far longer beside a run across a network (open)

**Found by** the benchmark `network_users`, when it first ran on an idle machine. The bound for users' slowest 1% is 2.5 times their own.

| Users take a tenth of the servers, and are | Idle machine, three runs | Crowded machine, one run | The same before [the allowance for the way](../../the-way-to-a-server.md) |
|---|---|---|---|
| As far away as the run | 3.1 (2.9–3.3) | 4.6 | 3.2 |
| Beside the servers | 22 (21–28) | 38 | 16 |

So the fault is older than that allowance, which has made it worse. With users who take half, the figures ran from 0.2 to 20. There the users' p99 without a run was 70 to 86 ms on the crowded machine, so the load itself is suspect.
[At full size](../../the-speed-at-full-size.md#other-users) it was 2 to 4 times, and the median user waited seven to nine times as long.

**Cause.** We had blamed the allowance, 0.6 of a base of 3 ms. But the queue was 10 to 20 ms. A trace on real processes showed bases of 9 to 14 ms for a true way of 3: with an aim of 1.6 bases, a dip to a half hardly drains the queue, bursts of work make the rate seem to fall in it, and so the base took in the run's own queue and climbed. The allowance climbed with it.

**Fix, in part.** Walkers *sound* the way to a far metadata server all the time, by greetings on a second connection, 250 a second for each server however many they are. Each sounding counts for the answers since the last, so it is weighed as they are. For a quick server the aim is that way plus 2.3 ms, or less on a way under 3 ms. The run's queue is not in the way, so nothing climbs. The allowance is gone.

## What was tried

Single runs on an idle machine, two at a time on 16 cores each. Users take a tenth of servers with 4 slots. Their p99 without a run is 0.5 ms beside the servers, and 6.2 ms across the network. The full run has servers of 16 slots, and its bound is 2 floors.

| Aim | Users' p99, ms: near; far | Share of the servers that the run takes | Full run, floors |
|---|---|---|---|
| As before | 10.4; 14.3 | 0.84 | 1.82 |
| The way, and 0.07 or 0.03 of it | 0.5–2.1 | 0.05–0.15 | |
| The way and 1 ms, but at most the old aim | 2.4; 8.1 | 0.56 | |
| With 1.5 ms | 3.4; 8.6 | 0.71 | |
| With 2.2 ms | 5.2; 10.5 | 0.80 | 2.01 |
| The way and 1.5 ms, whatever the dips say | 3.3; 8.6 | 0.72 | 2.14 |
| **The same with 2.2 ms** | 5.1; 10.2 | 0.77 | 1.92 |
| 1 and 1.5 ms, and no window over 1.5 times what is in flight | 2.6 and 3.1 | 0.55 and 0.71 | |
| 1 ms, sent evenly: a piece for each 400 µs of the way | 2.7; 9.7 | 0.54 | |
| The same for each 200 µs | 2.8; 14.4 | 0.25 | |

- **Sending evenly** gained nothing. More packets made the relay itself slower, so far users paid, and near ones waited as long. Its code was not kept: a token bucket in `Window::awaitRoom`, which let a share leave over one way's time.
- **A part of the median base** was not built, since all servers' bases climbed together.
- **To give way once users are seen** was not built. Users who take a tenth show in no delay. simfs would tell its count of operations, but no real filesystem tells a client that.

## The result

Three runs of the mended benchmark, each beside one of `network` on the machine's other half. That costs the main job some of its time: its CPU seconds were a sixth more than alone.

| | Users' p99, times, at a tenth | At half | |
|---|---|---|---|
| Across the network | 1.67 to 1.76 | 1.82, 1.82 and 2.96 | In the last, the run without a backup met no slow spell of the network. |
| Beside the servers | 10 to 14 | 8.8 to 11 | |

The full run took 1.96, 1.99 and 2.01 floors, the quiet night 1.98 to 2.09, and the night under churn 1.90 to 1.97. A wait of 2.6 ms showed no gain: 2.01 floors alone, and 2.19 on a disturbed host, while near users saw 16 times.

## What stays open

Users beside the servers are still over the bound, which for them is 1.25 ms. Every setting that kept it left the run at most 0.15 of the servers, where the main job's bound needs about 0.75. A packet's own time and the hosts' add about 0.5 ms that no sounding sees, and a way of 3 ms strays by as much. So an aim that short cannot be steered by delay.

**Cost.** The full run takes 5 to 10% longer, and is now at its bound. Dips still cost a far run a few percent, and could go where the way steers. A walker has a second connection to each far metadata server. A server whose greetings wait behind its requests, for lack of CPU, looks like a longer way, and only the ceiling then bounds the queue.

**The benchmark.** One process made the users' load and timed it. With 128 requests outstanding, simfs's client holds further ones back for half a round trip. At half load it always did, and far users at a tenth did so only beside a run. Now other processes make the load, and two that take 0.5% each are timed.

**Tests.** `Window.TheQueueAtAQuickServerDoesNotGrowWithTheWay` draws ways of 1 to 10 ms. Users' p99 is at most 6.4 ms, and with the old aim up to 22. `Window.UsersBesideAQuickServerHardlyNoticeAFarRun` is still expected to fail.
