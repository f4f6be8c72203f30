# A short queue

**The problem.** [The swinging window](the-swinging-window.md) spared users, but in three places it failed:

- It left an eighth to a quarter of an idle server unused. Restores took up to twice as long as with 0.6.0.
- On servers of 150 µs, users' p99 was 36 times its own, since a floor of 4 ms had been put in to keep the speed.
- On 35 machines it collapsed: 110,000 files a second for 0.5.0's 1.4 million, with the servers 3% busy. Even `--greedy` waited for windows 41% of the time.

## Nobody need know whether the server is idle

We set out to tell an idle server from a shared one. That cannot be done: users who take 1% show in no delay that a client sees, and they are to be spared too.
But it is not needed. An idle server is full as soon as a queue stands, however short. The loss had never come from the aim. It came from the swing, whose narrow phases left the server at 0.7 for half of the time, while its wide ones set the users' p99.

So the window now stays where the queue is short, and dips to a half for only a tenth of the time. The dips give the *base*, and each tick steers the delay to a little above it. [The manual](../docs/engine.md#windows) has the rules.
That one rule does the work of the quick start, the pairs, the elasticity, the free delay, the second floor and the ceiling's own steps.

The [tight window](windows.md) had a base too, and failed by it. Its base was a least delay, so all jitter counted as a queue. This one is a mean of the same kind as the delay that it is compared with, and never more than some seconds old.

## Both sides, on real processes

The scenes are those of `bench/sparing.py`. Each cell is the users' p99 over that without a run, and the run's share of what is spare. The last column has medians of three runs with the range of the p99, on 8 idle cores, or on 32 for the servers of 150 µs. The others are single runs on six crowded cores.

| Scene | 0.6.0 | Its tight window | The swing | A short queue |
|---|---|---|---|---|
| `simfs://`, users take half of 9 slots of 1.5 ms | 30–41; 1.00 | 2.2; 0.79 | 1.4–2.6; 0.80 | **2.0** (2.0); **0.92** |
| The same of 64 slots of 6 ms | 6 | | 1.5; 0.87 | **2.2** (2.1–2.5); **0.96** |
| The mount, half | 229–321; 1.06 | 4.6–5.5; 0.78 | 1.5–2.1; 0.75 | **1.9** (1.9); **0.84** |
| The mount, 3% | 123; 1.00 | | 2.6; 0.73 | **1.7** (1.7); **0.86** |
| The mount, 64 slots of 6 ms | 49; 1.02 | 3.8; 0.67 | 2.2; 0.94 | **1.7** (1.6–1.7); **0.96** |
| The mount, three runs | 250 | | 1.6; 0.94 | **2.1** (2.1); **0.87** |
| `simfs://`, far | 36; 0.99 | 9.5–13; 0.89 | 4.7; 0.76 | **4.4** (3.8–6.4); **0.91** |
| The mount, far | 234; 0.96 | 25; 0.76 | 4.2; 0.63 | **3.5** (2.4–3.5); **0.79** |
| 32 slots of 150 µs, 1% | 46; 1.00 | | 36; 0.97 | **3.9** (3.5–4.0); **1.00** |

| Further scenes; the first four were never tried before this run | |
|---|---|
| 20 slots of 3.1 ms, users take 0.35 | 1.7 (1.7); 0.96 |
| 6 slots of 9 ms, 0.15 | 1.9 (1.9–2.0); 0.97 |
| The mount, 14 slots of 2.3 ms, 0.62 | 2.2 (2.2–2.4); 0.89 |
| 12 slots of 90 µs, 0.05 | 6.4 (6.1–7.4); 0.97. That is 2 ms: twice the floor. |
| 4 slots of 300 µs, 0.25 | 3.3 (3.3–3.4); 0.99 |
| The mount, 9 slots of 1.5 ms, 0.9 | 4.8 (4.5–5.7); 0.97 |

| With no users; seconds, medians of three beside 0.6.0 | 0.6.0 | Now | Speed | The swing's, on crowded cores |
|---|---|---|---|---|
| 2.5 million files, default servers | 7.8 | 8.0 | 0.98 | 0.95–1.0 |
| 100,000 through their mount | 10.1 | 10.5 | 0.96 | 1.0 |
| 12 million from 16 such servers | 11.7 | 12.7 | 0.92 | |
| 80,000 from 2 servers with 9 slots of 1.5 ms | 15.5 | 16.5 | 0.94 | 0.87 |
| 24,000 through their mount | 13.1 | 16.5 | **0.79** | 0.73 |
| 150,000 from 128 slots of 5 ms | 7.1 | 7.9 | 0.90 | |
| One file of 6 GB from data servers of 200 MB/s | 9.4 | 9.4 | 1.00 | 0.87 |
| A restore of 150,000 to 256 slots of 5 ms | 8.2 | 8.3 | 0.99 | 0.55–0.58 |
| Of 10,000 to 4 slots of 1.5 ms, by 24 walkers | 9.4 | 5.7 | 1.6 | 0.71 |
| Of 30,000 to servers of 2 ms with `--in-flight 8` | 5.4 | 3.6 | 1.5 | 0.51–0.60 |

These runs were timed, and their snapshots not judged. Restores have also come to need fewer requests, so their rows flatter the window. Before that change, an earlier form of it had 0.66, 0.91 and 0.84 of the speed of `--greedy` there, in shorter runs. With a part of 0.2 for 0.1 it had 0.87, 0.96 and 0.93.

An idle CephFS, by `ceph-fuse` on a crowded machine, gave 6,000 files in 3.5 to 3.7 s, and in 4.4 to 4.7 with `--greedy` (four runs each, in turn).

**The deadline.** With users at half and no earlier snapshot, a backup that took 15.3 s with `--greedy` took 15.9, and through the mount 18.8 for 18.1. With 7 to 9% to spare before closing, all six runs were complete. With 1 to 2%, none was. So the steps leave a loss of 4%. Only a run that is greedy from its first second could lose nothing.

## In virtual time

Means of 6 seeds, with the worst p99 of the new design. `Window.DISABLED_Figures` has most scenes. "Idle" ones count from the start, for 6 s.

| Scene | The swing | A short queue |
|---|---|---|
| Half | 2.1; 0.79 | 2.1 (2.2); 0.93 |
| 1,000 walkers | 2.8; 0.88 | 2.3 (2.6); 0.94 |
| The mount | 2.4; 0.71 | 2.4 (2.6); 0.85 |
| The mount, wide | 3.1; 0.88 | 2.7 (3.2); 0.95 |
| Three runs; on a mount | 2.6; 0.99. 2.5; 0.82 | 2.3 (2.8); 0.96. 2.9 (4.4); 0.87 |
| No counters | 3.2; 0.90 | 6.0 (18); 0.99 |
| Users take 0.9 | 3.5; 1.00 | 3.8 (5.1); 1.00 |
| Users change between 0.2 and 0.8 each second | 2.0; 0.39 | 4.4 (6.0); 0.88 |
| 10 ms away, with gusts of 30 ms | 3.8; 0.39 | 12 (25); 0.77 |
| Wrong clocks | 13; 1.00 | 13 (15); 1.00 |
| Idle: 9 slots; their mount | 0.91; 0.81 | 0.97; 0.94 |
| Idle: 256 slots of 5 ms; requests that change their sort | 0.64; 0.71 | 0.87; 0.87 |

So the swing spared users better where it took little: among surges and gusts, and with no counters.
Of 40 scenes that were drawn afterwards (6 to 65 slots of 1 to 8 ms, even and uneven), 25 had users. Two of those were over 2.5 times, at 2.9 and 3.1, and the least share was 0.89. Of the 15 idle ones, one had 0.86 and the others 0.92 or more.

| Pace; users take half, or a quarter if far | Default | Step 1 | Step 2 | `--greedy` |
|---|---|---|---|---|
| `simfs://` | 2.1; 0.93 | 2.6; 0.98 | 4.2; 1.00 | 23; 1.00 |
| The mount | 2.3; 0.84 | 3.5; 0.96 | 5.9; 0.99 | 61; 1.02 |
| Far | 4.6; 0.92 | 7.5; 0.96 | 12; 0.98 | 29; 1.00 |

## What each part is for

| First guess | What happened | Now |
|---|---|---|
| The run may add a part of the base. | On 35 machines round trips were 0.9, 2.2 and 18 ms at the 1st, 50th and 99th percentile. They doubled with the run's own packets while no server had a queue. A model of that ran at a quarter of `--greedy`. | It may add a part of what the slowest requests take, by the variance of the logarithms. The model has over 0.9. Whoever shares that jitter has it in their p99 anyway. |
| A dip that is far from the base is believed at once. | A stall of the network that fell into a dip raised the base tenfold. Far users saw 19 times. | A dip counts as little slower than the time around it: 3.4 times. |
| Any dip shows the base. | In a dip that leaves a queue, or does not bind, the base takes in the run's own queue and climbs. | It rises only as far as the rate has fallen in the dip. |
| A dip drains the queue. | Behind users who take 0.9 it takes ten times as long, and they saw 7 to 9 times. Longer dips changed nothing. | A dip raises the base by 0.3 at most: 4 times. |
| That bound can be fixed. | After a host had lost its cores, the run needed over 10 s to believe it. | The bound is half of the cut that has not helped. |
| From a dip that leaves a queue, the base can be extrapolated. | Noise then pulled it down: the far share fell from 0.90 to 0.66. | Not done. |
| Each run may draw its dips by their length. | Three runs then dipped apart, took each other for users, and caused 7.5 times. | All lengths share their ends, and the dips are shorter: 2.5. |
| A dip for a sixteenth of the time is enough. | It gains about 0.01 of an idle server, but a start that floods took 5 s to undo. | A tenth. |
| The ceiling can go by a lasting mean, so that a sick host's quick moments do not lower it. | A greedy start then took its own flood for the least delay: users' p99 was 310 ms, and is now about 120. | The least reading counts, unless a delay has outlasted half a second at a window of 32. |
| The floor should be a wait beyond the base. | With 0.3, 0.6 and 1 ms, users of 150 µs servers saw 1.9, 3.2 and 4.6 times, and a restore took 5.1, 4.7 and 4.5 s for 0.6.0's 4.4. But 0.6 ms is too much for servers of 1.5 ms. | A delay of 1 ms in all. |
| Larger pieces would save CPU for nothing. | Quarters for eighths saved none, and far users saw 7.1 times for 2.8. With pieces of up to 64 it was 23 µs a file for 29, but a restore was slower. | As before, but smaller where walkers do not fill them. |

## On many machines

An earlier form reached the servers' floor of 3.0 million files a second on 19 machines, 30 s after its start. Its `--greedy` did so in 15 s.
In a run of 1.2 billion files, this form had 0.9 million for the first 480 s, and then 1.5 to 2.2. One host had lost 45% of its CPU, and the delay to it did rise with the load. No users were measured there.

## What is left

- **A run goes at the pace of its smallest window.** Where the network's delay rises with the load, that is taken for a queue. Only a client near the servers could tell.
- **Shares are dealt evenly,** so a walker that has nothing for a server just now leaves its part unused. A deep queue used to cover that. We took it for the cause of the 0.79 through a mount, but half of that loss was [the sample of owners](all-machines-map-ids-alike.md#the-samples-cost). The walk itself has 0.91 of 0.6.0's speed there.
- **Users who arrive all at once meet the whole window** for about 60 ms, or for a call's length. If they take three quarters of a server, that alone is over 2.5 times.
- **Small packets cost CPU:** 28 µs a file for 0.6.0's 20, where quick servers are the limit.
- **NFS was tried only in an emulated guest that is its own server,** on a crowded host. There each call does take cores from the server, so the delay rises with the load from the first call on. 4,000 files took 20, 28 and 46 s, with `--greedy` 13 to 16, and with 0.6.0 12 to 13. The swing had 0.45 of the speed too. A server with cores of its own was not to be had.
