# The main job at full size, with a cache and fewer stages

## The questions

[The benchmark](a-benchmark-with-a-network.md) has one job, and its network costs no CPU. So these need separate machines.

1. Does it tell the truth about the new code? The cache between jobs, the merges in the jobs and the dealing of small stages only show with many jobs. A quarter of the full site, with 100 million files, can say.
2. How far from their floors are the brief's full run and night now, with default settings throughout? They took 3.2 and 7.1 floors. Only the full site can say.

The tables are read [as before](where-the-time-goes.md#the-site-and-its-limits), and [those of the week](a-week-at-full-size.md) are the "before". All machines are virtual, with 4 AMD EPYC cores and 16 GiB, but for etcd's three of 2 cores. Their network is tunnelled and uneven. All runs had default settings and churn. **Each figure is of one run.**

## A quarter of the site

84812de8 had the first of each change, and was built without LTO. Sheaf had 7 machines, simfs 4 and MinIO 8. One of Sheaf's lost over half of its time to its host.

| Run | Seconds | Floors | 0.7.0 on 24 machines | Largest process, MiB |
|---|---|---|---|---|
| Full | 290 | 2.2 | 6.7 | 393 |
| Night | 42 | 3.2 | 19.5 | 263 |
| Night, with a data server down for 15 s | 51 | 3.8 | 18.5 | 434 |

The judge agreed with all three. A night read 6.6 GB, which is 1.2 catalogs, so the cache works between machines. The walk kept the servers 70% busy, and a trial with `--greedy` 67 to 74%, so the windows were no longer its limit.
What followed the walk took 100 s, which made that the next work. A stage of one task went to the sick machine again and again; it now goes to the lead's job. This cluster cost 21 core-hours.

## The full site

ddf9a918. The source and the store are those of the week: 16 machines with 32 metadata servers, and 32 of MinIO, which took 2.9 GB/s and gave about 5.3. So the floors are the same, 389 s and 40 s. **Sheaf had 32 machines, for 26 then,** since the quarter's were two thirds busy. Some of the gain is theirs.

| | Before | Now | Bound; goal |
|---|---|---|---|
| Full backup, with a machine destroyed after 250 s | 1,248 s with mixed settings, and about 1,045 s expected by default | **768 s: 1.97 floors** | 2; 1.25 |
| Night, with a data server down from second 20 to 50 | 283 s: 7.1 floors | **127 s: 3.2 floors** | 3.5; 2 |
| The night's reads | 1.24 million; 108 GB | About 80,000; 76 GB | 100 GB |
| Largest process, MiB: full; night | 550; 446 | 481; 674 | 1,024 |

Both were `complete`, with one lead throughout. The judge agreed with both, in 31 parts. It compared the bytes of only 5 files of the first, and about 210 of the second. The full run is inside its bound by less than two runs would differ.

### The full backup

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 535 | 537 | 538 | 27 | 37 |  | 6 |  | 30 |  |  |  |  |
| walk/thin | 18 | 19 | 19 | 36 | 23 |  | 6 |  |  | 5 | 8 | 18 | 4 |
| walk/flatten (merge) | 42 | 48 | 49 | 33 | 25 |  | 6 |  |  | 3 | 17 | 13 | 4 |
| catch-up/objects | 22 | 22 | 22 | 5 | 20 |  | 4 | 2 | 1 |  | 56 | 12 |  |
| seal/audit | 36 | 37 | 37 | 40 | 22 |  | 4 |  |  | 29 | 1 | 4 |  |
| seal/sums (merge) | 12 | 16 | 25 | 18 | 13 |  | 3 |  |  | 1 | 3 | 19 | 43 |
| seal/sums | 8.2 | 10 | 11 | 41 | 12 |  | 3 |  |  | 1 | 7 | 24 | 13 |
| seal/packs | 5.6 | 9.2 | 9.2 | 6 | 9 |  | 3 |  |  | 24 |  | 24 | 32 |
| Smaller stages | 13 | 18 | 26 | 8 | 18 |  | 4 | 2 | 6 |  | 23 | 23 | 15 |
| Between stages | 30 | 30 | 30 | 2 | 6 | 1 | 2 |  |  | 1 | 2 | 5 | 82 |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 21; 51 | 11; 42 | 51; 202 | 120; 572 | 11; 36 | 143; 680 | 73%; 79% | 38%; 68% | 1%; 2% | 179; 261 |
| walk/thin |  |  | 71; 680 | 680; 1,617 | 8.9; 60 | 101; 5,439 | 0%; 0% | 40%; 73% | 1%; 9% | 17; 26 |
| walk/flatten (merge) | 6.3; 21 | 3.2; 25 | 101; 680 | 572; 2,720 | 8.9; 51 | 21; 10,879 | 0%; 0% | 39%; 67% | 1%; 4% | 36; 83 |
| catch-up/objects | 4.5; 21 | 2.2; 13 | 71; 202 | 85; 572 | 7.5; 18 | 42; 9,148 | 3%; 3% | 41%; 69% | 1%; 3% | 40; 0.2 |
| seal/audit |  |  | 120; 572 | 572; 3,846 | 7.5; 36 | 1,360; 5,439 | 0%; 0% | 42%; 76% | 2%; 12% | 14; 70 |
| seal/sums (merge) |  |  | 42; 202 | 170; 481 | 7.5; 30 | 680; 2,287 | 0%; 0% | 17%; 40% | 1%; 7% | 4.7; 5.9 |
| seal/sums |  |  | 42; 170 | 120; 404 | 8.9; 25 | 101; 680 | 0%; 0% | 25%; 52% | 1%; 3% | 4.5; 3.2 |
| seal/packs |  |  | 120; 340 | 962; 2,287 | 7.5; 13 | 1,360; 9,148 | 0%; 0% | 51%; 82% | 0%; 1% | 1.3; 1.1 |
| Smaller stages | 6.3; 36 | 5.3; 36 | 51; 170 | 51; 404 | 7.5; 21 | 36; 481 | 5%; 6% | 22%; 41% | 1%; 3% |  |
| Between stages | 7.5; 36 | 4.5; 30 | 36; 340 | 51; 481 | 8.9; 42 | 25; 101 | 1%; 1% | 17%; 43% | 1%; 2% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| walk/tree | no. 15 | stolen at 427 s | 1.0 | 10 | 400 | 0.3 | send 30%, compute 28% |
| walk/thin | no. 0 | dealt at 0.0 s | 1.0 | 12 | 1.3 | 6.5 | send 40%, compute 28% |
| walk/flatten (merge) | no. 18 | taken over at 20 s | 1.1 | 6 | 6.5 | 7.7 | compute 58%, send 30% |
| seal/audit | no. 14 | taken over at 35 s | 0.9 | 1 | 3.4 | 1.6 | compute 29%, store 25% |
| seal/sums (merge) | no. 30 | taken over at 1.7 s | 3.9 | 8 | 6.1 | 0.8 | compute 56%, send 22% |
| seal/sums | no. 6 | taken over at 2.4 s | 3.0 | 3 | 3.6 | 1.4 | send 35%, commit 29% |
| seal/packs | no. 30 | taken over at 1.5 s | 1.8 | 8 | 2.9 | 0.0 | store 48%, commit 20% |
| Smaller stages | no. 3 | taken over at 1.5 s | 0.7 | 1 | 1.6 | 0.0 | no work 73%, send 16% |

What follows the walk fell from 440 s to 228. The walk pays for that with 179 GB of reads, for 40, while the store is idle.

### The night

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 1.5 | 1.6 | 1.8 | 25 | 30 |  | 5 | 1 | 30 | 1 | 7 |  |  |
| catch-up/objects (merge) | 2.7 | 5.7 | 6.9 | 21 | 34 |  | 8 | 17 | 18 |  | 2 |  |  |
| catch-up/objects | 49 | 53 | 54 | 38 | 35 |  | 8 | 6 | 6 |  | 7 |  |  |
| catch-up/names (merge) | 1.6 | 5.3 | 7.2 | 20 | 32 |  | 6 | 17 | 23 |  | 1 | 1 |  |
| catch-up/names | 8.0 | 8.5 | 8.9 | 27 | 42 |  | 6 | 8 | 12 |  | 5 |  |  |
| catch-up/follow | 2.2 | 2.5 | 2.7 | 18 | 34 |  | 5 | 19 | 6 |  | 16 | 1 |  |
| catch-up/rank | 1.1 | 1.2 | 1.4 | 15 | 30 |  | 6 | 21 | 7 |  | 20 | 1 |  |
| catch-up/files | 0.0 | 1.7 | 2.9 | 10 | 21 |  | 5 | 35 | 10 |  | 1 | 17 | 1 |
| catch-up/guard | 1.2 | 1.5 | 1.9 | 10 | 24 |  | 6 | 14 | 14 | 1 | 28 | 4 |  |
| seal/audit | 1.7 | 2.3 | 2.7 | 19 | 24 |  | 4 |  |  |  | 26 | 14 | 12 |
| seal/sums (merge) | 0.0 | 0.0 | 2.7 |  |  |  |  |  |  |  |  |  |  |
| seal/sums | 2.8 | 3.7 | 4.7 | 9 | 13 |  | 5 |  |  |  | 27 | 32 | 14 |
| seal/packs | 0.0 | 0.8 | 1.5 | 3 | 5 |  | 3 |  |  | 4 |  | 14 | 70 |
| Smaller stages | 2.0 | 3.0 | 8.3 | 10 | 20 |  | 5 | 10 | 7 | 8 | 18 | 17 | 5 |
| Between stages | 17 | 17 | 17 | 6 | 13 |  | 3 | 9 | 7 | 1 | 7 | 20 | 34 |
| Background tasks | 96 | 98 | 100 | 29 | 33 |  | 7 | 11 | 11 |  | 9 |  |  |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 3.2; 21 | 3.2; 21 | 60; 404 | 30; 101 | 7.5; 25 | 143; 962 | 8%; 16% | 24%; 64% | 0%; 2% | 0.2; 0.1 |
| catch-up/objects (merge) | 11; 42 | 5.3; 30 | 36; 143 | 143; 481 | 11; 36 | 572; 2,720 | 60%; 78% | 31%; 61% | 0%; 1% | 1.2; 0.1 |
| catch-up/objects | 13; 51 | 5.3; 36 | 60; 286 | 85; 962 | 11; 60 | 170; 1,143 | 64%; 74% | 41%; 59% | 0%; 1% | 48; 5.3 |
| catch-up/names (merge) | 11; 36 | 5.3; 30 | 18; 143 | 36; 404 | 7.5; 25 | 1,360; 3,234 | 65%; 87% | 25%; 64% | 0%; 1% | 0.2; 0.3 |
| catch-up/names | 13; 42 | 6.3; 30 | 51; 202 | 71; 481 | 8.9; 36 | 101; 2,720 | 73%; 83% | 42%; 66% | 0%; 1% | 8.7; 0.4 |
| catch-up/follow | 8.9; 30 | 3.8; 25 | 42; 240 | 21; 143 | 11; 51 | 286; 2,720 | 44%; 94% | 31%; 66% | 0%; 1% | 1.3; 0.1 |
| catch-up/rank | 8.9; 36 | 3.8; 25 | 30; 240 | 36; 340 | 18; 60 | 340; 2,720 | 36%; 96% | 25%; 67% | 0%; 2% | 0.1; 0.0 |
| catch-up/files | 6.3; 25 | 2.7; 21 | 30; 101 | 18; 101 | 25; 143 | 1,923; 4,574 | 21%; 83% | 17%; 56% | 0%; 1% | 0.0; 0.0 |
| catch-up/guard | 6.3; 30 | 2.7; 21 | 36; 85 | 18; 85 | 21; 120 | 1,143; 2,720 | 11%; 85% | 16%; 56% | 0%; 2% | 0.0; 0.0 |
| seal/audit | 3.8; 11 | 3.2; 13 | 36; 170 | 25; 202 | 18; 71 | 170; 1,143 | 1%; 10% | 14%; 61% | 0%; 1% | 0.8; 0.0 |
| seal/sums (merge) |  |  | 18; 240 | 25; 286 | 21; 60 | 680; 1,143 | 0%; 0% | 7%; 35% | 0%; 0% | 0.1; 0.1 |
| seal/sums |  |  | 36; 240 | 30; 202 | 13; 42 | 240; 1,143 | 0%; 0% | 13%; 47% | 0%; 1% | 1.3; 0.1 |
| seal/packs |  |  | 25; 101 | 30; 340 | 11; 21 | 340; 1,360 | 0%; 1% | 17%; 42% | 0%; 2% | 0.0; 0.1 |
| Smaller stages | 8.9; 30 | 3.2; 25 | 13; 85 | 30; 572 | 15; 51 | 120; 2,720 | 12%; 46% | 15%; 42% | 0%; 1% |  |
| Between stages | 8.9; 36 | 4.5; 30 | 30; 170 | 21; 286 | 13; 51 | 286; 2,720 | 12%; 23% | 23%; 49% | 0%; 1% |  |
| Background tasks | 13; 51 | 5.3; 36 | 60; 286 | 60; 809 | 11; 51 | 170; 2,287 | 55%; 68% | 35%; 56% | 0%; 1% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| catch-up/objects (merge) | no. 14 | taken over at 1.7 s | 2.4 | 3 | 14 | 3.2 | compute 33%, send 32% |
| catch-up/objects | no. 4 | stolen at 25 s | 1.0 | 11 | 247 | 11 | compute 56%, send 29% |
| catch-up/names (merge) | no. 25 | dealt at 0.0 s | 2.5 | 8 | 39 | 2.7 | compute 41%, send 35% |
| catch-up/names | no. 12 | stolen at 6.9 s | 0.9 | 4 | 48 | 2.7 | send 32%, window 30% |
| catch-up/files | no. 0 | dealt at 0.0 s | 3.5 | 8 | 19 | 2.7 | send 44%, compute 33% |
| catch-up/guard | no. 4 | dealt at 0.0 s | 2.8 | 22 | 16 | 2.3 | send 31%, compute 24% |
| seal/audit | no. 25 | taken over at 2.7 s | 1.5 | 1 | 0.1 | 1.1 | no work 43%, commit 23% |
| seal/sums (merge) | no. 0 | dealt at 0.0 s | 9.6 | 5 | 2.9 | 1.1 | send 40%, compute 27% |
| seal/sums | no. 0 | dealt at 0.0 s | 2.4 | 1 | 0.5 | 0.7 | send 43%, commit 37% |
| seal/packs | no. 14 | dealt at 0.0 s | 2.7 | 43 | 1.1 | 1.4 | stolen 43%, commit 28% |
| Smaller stages | no. 0 | dealt at 0.0 s | 3.3 | 2 | 0.9 | 0.6 | commit 43%, send 40% |
| Background tasks | no. 15 | stolen at 93 s | 0.9 | 9 | 6.4 | 1.9 | send 28%, source 23% |

The cores are now 80% busy while the objects are refreshed, where the store's requests had been the limit. The night made 377 million requests of the source, where the floor counts 271. The quarter's nights made 1.1 times their floor's without an outage and 1.5 times with one, so we suspect checks that were repeated.

### Other users

`simfs load` took 0.5% of the servers from one of etcd's machines, for 8 s at a time.

| | Median, ms | Slowest 1%, ms |
|---|---|---|
| No run | 3.4 | 39 |
| Beside the large directory | 8.7 | **450** |
| Three times beside the rest of the walk, with the servers over 90% busy | 25 to 31 | 58 to 62 |

So the slowest 1% took 1.5 to 1.6 times as long in three samples, and 12 times in one. During that one, Sheaf's own slowest 1% took 36 ms at the same servers, so we suspect the users' machine of two cores. That was not shown.
The first row flatters the ratio: from an idle machine of Sheaf's, without a run, the slowest 1% later took 15 and 29 ms. Against those it is 2 to 4 times, where the bound is 2.5. **The median user waited seven to nine times as long.** Sheaf's own median was 21 ms, and 18 in the week, so that is not new. With 128 walkers the queue is longer than the windows mean it to be; why was not traced.

## What stands in the way

| Obstacle | Measurement | What might help |
|---|---|---|
| The large directory is walked by itself. | From second 40 to 110, 24 of 32 servers idle. It holds up a round whose other directories wait for the next. | Start it in the last round. Its 8 servers need 431 s in any case. |
| The walk's pace | 86% of the limit. Sending takes 37% of the cores, and Sheaf's code 27%. | Fewer and larger packets, which make a longer queue |
| The merge and the audit | 105 s, with the cores 60% busy and the source idle | Write the twins and count in the merge. |
| The catch-up of a first run reads the objects anew. | 22 s and 40 GB | Let the merge leave its segments in the cache. A read-back must then prove them. |
| The sums | 37 s, of which 25 are merges for a few machines | |
| The lead, and tidying | 30 s of the full run, of which 16 are its end, and 17 s of the night | |
| The night's CPU | It needs 64 s of all of Sheaf's cores, half of them for sending. | |
| The rolling rescan | 100 s with the servers 55% busy. It has a third more requests than the floor, and its last 15 s use few servers. | |

From 90% of the machines to the last is 3% of the full run, and 12% of the night.

This cluster cost 155 core-hours.
