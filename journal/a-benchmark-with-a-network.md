# A benchmark with a network

## The problem

0.7.0's benchmark of the main job said 1.5 floors for a full backup, and 1.3 for a night. A trial on 24 virtual machines with default settings took 6.7, 8.7 for a quiet night, and 19.5 under churn. So we had tuned against the wrong site.
Its servers were on loopback, and a read from its store cost the time of 128 KiB. A real MinIO cluster serves the same number of requests whatever their size, up to about 1 MiB.

That trial had 8 machines of 4 cores each for Sheaf, simfs and MinIO, and 200 million tiny files. Bare programs measured what the site could do:

| Capacity | |
|---|---|
| Round trip to a server: least, typical, slowest 1% | 1.0 to 1.7, 2.4 and 8 ms |
| Metadata servers | 3.41 million operations a second. A bare walker reached that, with 40,000 files in flight in each of 32 processes. |
| MinIO, reads a second of 16 KB, 512 KiB and 2 MiB | 1,500, 1,020 and 670 |
| MinIO, writes of 8 MiB | 0.97 GB/s |
| One small read, and one small write, alone | 29 and 40 ms |
| etcd | 12 ms |

The stages' tails were only 3 to 7% of each run. The machines mostly waited:

| Cause | Of the full run's 872 s | Of a night's 115 to 258 s |
|---|---|---|
| Windows that took the network's delay for a queue | 290 s, and 75 s for too little in flight | A rolling rescan of 72 to 97 s |
| Small reads, fetched anew by each stage | 140 s | 75 to 200 s |
| Three passes over the catalog while the source idles | 171 s | |
| Stages in a row | 62 s | 30 to 87 s |

## The options

| Option | Why not, or why |
|---|---|
| Measure only on many machines | A run costs 40 core-hours, and hosts differ twofold. |
| Keep the old benchmark, and charge each read as 1 MiB | It would show the small reads, but not the windows. |
| **Scale that site down to a sixteenth, with its delays as they were** | Built, as `bench/network.py`. It replaces the old benchmark. |

Each server lies behind a delaying path of its own (`bench/far_servers.cpp`), and all requests to the store pass one queue (`bench/full_store.cpp`). Nothing was tuned to make it agree.

| In floors | Full | Quiet night | Night under churn |
|---|---|---|---|
| 0.7.0 on 24 machines | 6.7 | 8.7 | 19.5 |
| 0.7.0 on the benchmark's site, five runs | 4.9 to 8.8 | 8.1 to 8.8 | 11.2 to 13.0 |
| aed4900d there, one run on a busy machine | 4.4 | 4.9 | 7.0 |

## Where it differs

- It has one job. What 20 machines cost in dealing, stealing and small layers does not show.
- Its network costs no CPU for a packet. On the virtual machines, sending took as much as Sheaf's own code.
- With fewer files the store gets fewer requests a second, so a run's fixed requests weigh more: at a fifth of the size, aed4900d took 5.4, 7.3 and 10.2 floors. Compare only at one size.

## Before and after

aed4900d and ddf9a918 took turns on an idle machine of 32 cores, with a new seed for each run. The script was the trial's own, from which `bench/network.py` was written. The judge agreed with all 18 snapshots.

| Run | Seconds before | After | Floors, median | Store reads | Other requests | CPU, s |
|---|---|---|---|---|---|---|
| Full | 274, 157, 153 | 58.8, 58.9, 60.4 | 4.85 → **1.82** | 13,300 → 2,020 | 4,270 → 2,610 | 290 → 190 |
| Quiet night | 63.8, 63.4, 60.7 | 23.8, 23.8, 24.6 | 4.79 → **1.80** | 4,430 → 970 | 460 → 250 | 55 → 33 |
| Night under churn | 85.8, 92.0, 87.8 | 24.0, 23.8, 24.0 | 6.64 → **1.82** | 6,180 → 980 | 750 → 260 | 56 → 32 |

The bounds were 2, 3 and 4 floors, and the goals 1.25, 1.5 and 2. Only the last goal is met. Other users [pay for a part of it](bugs/engine/users-beside-a-quick-server.md). Each change's own gain is in its entry, mostly as counts, since those were taken on a crowded machine.

| Median seconds | Full: before | After | Night under churn: before | After |
|---|---|---|---|---|
| The walk | 96 | 39 | | |
| Thinning and flattening | 16 | 4 to 5 | | |
| Changed objects | 3.7 | 1.3 | 22 | 8.2 |
| Following and ranking | Over 6 | Under 1 | 23 | Under 1 |
| The audit | 7.6 | 4.2 | 5.6 | Under 0.5 |
| Waiting for the rolling rescan | | | 0 | 4.2 |
| Planning | 6.5 | 1.4 | 6.7 | 2.2 |
| Concluding | | 1.8 | | 2.0 |

**What stands in the way.** The walk is at 1.2 floors, and the 20 s after it use no source. In a night the servers work for 14.5 s of 24. About 2 s pass before the rolling rescan starts, and 3 to 4 after it, in round trips that each depend on the last.

### With near servers and a directory

Against 184e464, with 12 million tiny files, all in memory, in turn on 32 idle cores:

| Seconds | 184e464 | Now | Ratio | Bound |
|---|---|---|---|---|
| Full | 11.5, 11.7, 11.5 | 13.4, 12.7, 12.7 | **1.10** | 1 |
| Night of 1% | 1.10, 1.06, 0.99 | 1.05, 1.01, 1.04 | 0.98 | 1.3 |

The full backup misses its bound. Its walk takes 9.9 s, the merge 1.0, the audit with the twins 0.9 and the sums 0.4; with `--greedy` the walk takes 9.2. On a crowded host, at 11920220, the ratios had been 1.03 and 1.65, within ranges of a factor of two. A backup of a copy of `/usr/share` there took 0.83 times as long, where the bound is 1.2.

A third series, at 312b8d2a on a host that was not quite idle, took 15.9, 15.8 and 13.2 s for 11.5, 14.4 and 12.5: a ratio of 1.26. Its night had 1.01, and the copy of `/usr/share` 1.13. Three steps without a bound were slower too, and are not traced: that copy's night 1.4 times, its restore 1.2, and the judge 1.8.

### On the old benchmark's site

| Floors, three runs in turn | aed4900d | 312b8d2a |
|---|---|---|
| Full | 1.40, 1.39, 1.40 | 1.29, 1.66, 1.30 |
| Night | 1.31, 1.86, 1.30 | 1.28, 1.28, 1.30 |

The host was crowded in the second round.
