# Where the time goes at full size

## The questions

On one machine a full run takes 1.5 floors and a night 1.3, but there the servers are slowed until the cores are no limit, no network lies between the processes, and the tree has a
seventy-fifth of the brief's files. That leaves questions which only separate machines can answer.

1. How far from the limit are the brief's full run, with a machine destroyed, and its night, with a data server down? 0.5.0 took 2.6 and 4.5 floors.
2. In each stage, are the machines busy, waiting for something, or finished while a few still work?
3. Does the swinging window find the servers' capacity across a network whose own delay varies? What does it cost against `--greedy`?
4. Does the rolling rescan overlap with the night when both need the same cores and store? Does the night read at most 100 GB, and does every process stay under 1 GiB?
5. What do a churn by Zipf's law and a much larger night break?

## The site, and its limits

It is [0.5.0's](full-size.md), whose 24 servers follow from the disks that the repository needs. Sheaf got 20 machines for 11, since in the rehearsal the walk had filled the cores of 11 at 55% of the source's capacity.
All are virtual, with 4 AMD EPYC cores and 16 GiB. Their network is tunnelled, and hosts took 1 to 60% of their time away. **Each figure is of one run.**

| Part | Capacity | Measured by | A full run needs | A night needs |
|---|---|---|---|---|
| 32 metadata servers | 6.8 million operations a second | Slots over latency; a walk has reached that | 2,658 million: **389 s** | 271 million: **40 s** |
| MinIO | 1.9 GB/s in, 4.3 out | `bench/site.sh put` and `get`, from 11 machines | 222 GB in: 117 s | 2 GB in, 11 out: 4 s |
| | 5,000 reads a second, however small | The stages that do nothing else | | |
| Links | 5.7 GB/s to Sheaf's machines, 6.8 from them | `bench/links.py`, from 11 | Less than the store | |
| Sheaf's 76 cores | 23 µs a file, 6 of them in the network | The rehearsal's walk | 363 s; that is this code's cost, and no limit | |

The limit is the largest of these. It counts the workload as `bench/floor.py` does, spread evenly. The large directory lies on 8 servers, which need 431 s.

**How to read the tables.** A machine has finished a stage when its last shard has, and at once if it had none. A stage that comes several times is added up. Of the cores' time, *compute* is Sheaf's own code, *send* the kernel and the tunnel, and *stolen* the host's.
The rest is idle, and dealt out by what the walkers slept for: an answer of the *source*, room in a *window*, the *store*, or, with no task left, their job's *commit*. Sheaf's machines use no disk, and the servers' waited for theirs 2% of the time at most.

## The rehearsal: the default did not work

With 100 million files on 11 machines, the default walked 110,000 files a second, and was stopped after 400 s. 0.5.0 had walked 1.4 million. The servers were 3% busy, and the machines waited for windows half of the time.

| Share of the servers' capacity in use | Round trip in ms: 1st percentile | 10th | Median | 90th | 99th |
|---|---|---|---|---|---|
| 2% | 0.9 | 1.3 | 2.2 | 4.5 | 9 |
| 14% | 1.3 | 2.2 | 4.5 | 13 | 30 |
| 54% | 1.6 | 2.2 | 4.5 | 11 | 21 |

The delay doubles with the run's own load long before any server has a queue, since the network pays for each packet. The swing took that for harm. And every walker needs every server, so the run goes at the pace of the smallest of 48 windows.
The earlier trial on several machines had one machine of servers, and could show neither. With `--greedy` the same backup took 197 s.

## The first full run

9683965e with `--greedy`, since the default would have taken three hours. 1.2 billion tiny files under 5,000 changes a second. One of the 20 machines was destroyed after 255 s, and its record with it.

It took **1,751 s, which is 4.5 times the limit**. It read 329 GB and wrote 496. The largest walker had 877 MiB, in the audit, and the largest job 289.

Seconds until half, 90% and all of the machines had finished, and % of their cores up to the 90%:

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 1,207 | 1,209 | 1,210 | 28 | 24 |  | 6 | 1 | 41 |  |  |  |  |
| walk/thin (merge) | 106 | 108 | 109 | 24 | 13 |  | 6 |  |  | 45 |  | 11 | 1 |
| walk/flatten (merge) | 84 | 91 | 93 | 22 | 12 |  | 6 |  |  | 43 |  | 15 | 2 |
| catch-up/objects | 28 | 30 | 30 | 9 | 13 |  | 7 | 12 | 16 | 30 |  | 11 | 1 |
| catch-up/names | 41 | 42 | 42 | 12 | 13 |  | 6 | 3 | 45 | 11 |  | 9 | 1 |
| catch-up/follow | 21 | 22 | 22 | 5 | 7 |  | 5 | 1 |  | 63 |  | 17 | 1 |
| seal/audit | 66 | 67 | 67 | 28 | 15 |  | 8 |  |  | 46 |  | 3 |  |
| seal/sums (merge) | 16 | 26 | 27 | 15 | 5 |  | 2 |  |  | 15 |  | 32 | 30 |
| seal/sums | 21 | 24 | 25 | 32 | 5 |  | 5 |  |  | 36 |  | 19 | 3 |
| seal/packs | 3.9 | 18 | 18 | 4 | 5 |  | 3 |  |  | 19 |  | 17 | 52 |
| Smaller stages | 52 | 67 | 75 | 9 | 6 |  | 5 | 1 |  | 43 |  | 28 | 8 |
| Between stages | 33 | 33 | 33 | 1 | 2 |  | 2 |  |  | 3 |  | 5 | 86 |

Milliseconds of the median request; of the 99th percentile. How busy the mean server was; the busiest:

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 6.3; 30 | 4.5; 30 | 42; 202 | 170; 680 | 11; 60 | 143; 3,846 | 32%; 35% | 48%; 70% | 1%; 1% | 40; 236 |
| walk/thin (merge) | 1.3; 1.9 | 1.6; 1.6 | 143; 572 | 809; 2,287 | 21; 120 | 2,720; 4,574 | 0%; 0% | 75%; 84% | 1%; 1% | 103; 100 |
| walk/flatten (merge) |  |  | 143; 481 | 809; 2,287 | 21; 120 | 3,234; 4,574 | 0%; 0% | 71%; 80% | 1%; 2% | 74; 70 |
| catch-up/objects | 5.3; 30 | 4.5; 30 | 340; 1,923 | 809; 2,720 | 18; 85 | 85; 3,234 | 5%; 5% | 75%; 81% | 1%; 2% | 3.6; 0.6 |
| catch-up/names | 5.3; 30 | 4.5; 30 | 143; 1,143 | 202; 1,617 | 8.9; 71 | 85; 5,439 | 5%; 5% | 62%; 79% | 1%; 1% | 4.0; 0.7 |
| catch-up/follow | 5.3; 51 | 4.5; 60 | 170; 962 | 170; 2,720 | 13; 85 | 404; 3,846 | 0%; 0% | 73%; 85% | 0%; 1% | 4.5; 0.0 |
| seal/audit |  |  | 143; 680 | 404; 3,234 | 15; 101 | 1,143; 6,469 | 0%; 0% | 64%; 78% | 2%; 2% | 73; 73 |
| seal/sums (merge) |  |  | 71; 481 | 170; 1,617 | 8.9; 36 | 1,360; 4,574 | 0%; 0% | 43%; 71% | 1%; 2% | 8.4; 7.7 |
| seal/sums |  |  | 36; 170 | 170; 572 | 11; 51 | 85; 572 | 0%; 0% | 48%; 72% | 1%; 2% | 6.9; 2.9 |
| seal/packs |  |  | 42; 286 | 240; 1,360 | 8.9; 30 | 1,360; 18,296 | 0%; 0% | 63%; 84% | 0%; 1% | 1.3; 1.2 |
| Smaller stages | 5.3; 42 | 2.7; 18 | 85; 809 | 101; 1,143 | 8.9; 51 | 51; 143 | 1%; 2% | 51%; 68% | 1%; 1% |  |
| Between stages | 3.8; 25 | 3.2; 18 | 30; 240 | 60; 680 | 8.9; 36 | 30; 120 | 0%; 0% | 35%; 57% | 1%; 2% |  |

The last machine, and what it did once half had finished:

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| walk/tree | no. 38 | dealt at 0.0 s | 1.0 | 6 | 184 | 0.3 | stolen 24%, send 21% |
| walk/thin (merge) | no. 27 | stolen at 58 s | 1.0 | 3 | 1.7 | 1.4 | commit 42%, compute 29% |
| walk/flatten (merge) | no. 31 | dealt at 0.0 s | 7.4 | 44 | 2.5 | 2.7 | stolen 44%, store 17% |
| catch-up/objects | no. 31 | dealt at 0.0 s | 1.4 | 55 | 14 | 0.8 | stolen 48%, send 15% |
| catch-up/names | no. 31 | dealt at 0.0 s | 1.1 | 51 | 10 | 0.8 | stolen 49%, source 14% |
| catch-up/follow | no. 34 | stolen at 10 s | 0.8 | 2 | 0.0 | 0.0 | commit 62%, no work 24% |
| seal/audit | no. 39 | stolen at 64 s | 1.0 | 2 | 0.1 | 1.9 | commit 72%, compute 17% |
| seal/sums (merge) | no. 39 | stolen at 1.0 s | 2.9 | 1 | 3.0 | 5.4 | compute 65%, commit 16% |
| seal/sums | no. 32 | dealt at 0.0 s | 4.2 | 8 | 1.2 | 1.4 | compute 47%, commit 36% |
| seal/packs | no. 39 | stolen at 10 s | 1.3 | 1 | 1.7 | 0.0 | store 34%, commit 29% |
| Smaller stages | no. 31 | dealt at 0.0 s | 3.2 | 51 | 1.8 | 1.6 | stolen 51%, commit 17% |

1. **Even a greedy walk waits for windows.** One server's host lost 60% of its time for 90 s. The ceiling took its delay for a queue and cut its window to 32, and the whole run fell to 1% of the source's capacity. That came back several times.
2. **Merges and the audit are bound by the store,** at 2 GB/s in and out together. They take 269 s, so only fewer bytes help. Thinning is a whole further pass.
3. **The tails are short.** From 90% to the last is 20 s in all, and the last was mostly the one whose host took half of its time. The catch-up and the small stages take 240 s, and wait for small reads.

## The first night

The same, with a trial of the window that followed, and default settings. 12 million files had changed, and the large directory was renamed. The churn went on, and a data server was down from the 20th to the 50th second.

It took **370 s, which is 9.3 times the limit**, and 0.5.0 had taken 218. It read 93 GB and wrote 46. The largest job had 987 MiB, and the largest walker 241.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 3.9 | 4.7 | 4.9 | 28 | 37 |  | 9 | 1 | 24 | 1 |  |  |  |
| catch-up/objects (merge) | 13 | 20 | 22 | 28 | 33 |  | 7 | 10 | 13 | 8 |  |  |  |
| catch-up/objects | 146 | 148 | 149 | 17 | 24 |  | 6 | 15 | 29 | 10 |  |  |  |
| catch-up/names (merge) | 0.0 | 2.5 | 4.5 | 6 | 3 |  | 1 |  |  | 4 |  | 10 | 77 |
| catch-up/names | 14 | 15 | 16 | 19 | 20 |  | 3 | 24 | 10 | 21 |  | 2 |  |
| catch-up/follow | 23 | 23 | 23 | 5 | 8 |  | 3 |  |  | 67 |  | 15 | 1 |
| catch-up/rank | 6.1 | 6.3 | 6.3 | 5 | 7 |  | 3 |  |  | 73 |  | 10 | 1 |
| catch-up/files | 16 | 16 | 16 | 4 | 5 |  | 2 |  |  | 34 |  | 39 | 14 |
| catch-up/guard | 5.8 | 6.8 | 6.8 | 5 | 7 |  | 6 |  |  | 57 |  | 22 | 4 |
| catch-up/end | 18 | 19 | 19 | 5 | 6 |  | 7 |  |  | 69 |  | 11 | 1 |
| seal/last copies (merge) | 0.0 | 0.0 | 4.2 |  |  |  |  |  |  |  |  |  |  |
| seal/audit | 33 | 33 | 33 | 6 | 8 |  | 3 |  |  | 76 |  | 6 |  |
| seal/sums (merge) | 0.0 | 3.1 | 5.7 | 3 | 2 |  |  |  |  | 2 |  | 6 | 87 |
| seal/sums | 6.5 | 8.2 | 9.1 | 8 | 4 |  | 1 |  |  | 43 |  | 33 | 11 |
| seal/packs | 0.0 | 1.8 | 4.3 | 2 | 2 |  | 1 |  |  | 8 |  | 17 | 69 |
| sweep/strike | 4.8 | 4.9 | 5.0 | 4 | 9 |  | 5 |  |  | 73 |  | 9 |  |
| Smaller stages | 6.2 | 14 | 17 | 4 | 4 |  | 2 |  |  | 24 |  | 32 | 33 |
| Between stages | 24 | 24 | 24 | 4 | 5 |  | 2 | 2 | 3 | 2 |  | 11 | 70 |
| Errands, beside the stages | 186 | 188 | 188 | 19 | 26 |  | 6 | 14 | 26 | 10 |  |  |  |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 6.3; 21 | 3.8; 18 | 51; 340 | 143; 572 | 13; 101 | 1,143; 3,846 | 34%; 66% | 57%; 70% | 1%; 2% | 0.0; 0.2 |
| catch-up/objects (merge) | 8.9; 36 | 4.5; 30 | 60; 340 | 286; 1,360 | 8.9; 51 | 1,360; 6,469 | 55%; 70% | 63%; 77% | 1%; 2% | 2.8; 2.9 |
| catch-up/objects | 11; 51 | 7.5; 71 | 286; 1,923 | 962; 4,574 | 18; 170 | 1,617; 21,757 | 19%; 24% | 74%; 85% | 1%; 1% | 36; 8.1 |
| catch-up/names | 6.3; 36 | 5.3; 36 | 170; 680 | 404; 1,617 | 15; 85 | 36; 3,234 | 14%; 38% | 68%; 81% | 1%; 1% | 7.9; 0.5 |
| catch-up/follow | 6.3; 71 | 6.3; 51 | 404; 1,360 | 481; 3,234 | 13; 101 | 1,360; 6,469 | 0%; 0% | 75%; 88% | 0%; 1% | 3.6; 0.0 |
| catch-up/files | 7.5; 7.5 | 1.9; 1.9 | 101; 404 | 101; 680 | 18; 60 | 6,469; 9,148 | 0%; 0% | 70%; 82% | 0%; 1% | 1.4; 0.0 |
| catch-up/end |  |  | 85; 481 | 240; 1,617 | 13; 71 | 481; 4,574 | 0%; 0% | 66%; 85% | 0%; 1% | 2.5; 0.0 |
| seal/audit |  |  | 202; 1,360 | 572; 3,846 | 15; 143 | 1,143; 12,937 | 0%; 0% | 75%; 90% | 0%; 1% | 12; 0.1 |
| seal/sums |  |  | 30; 240 | 101; 809 | 6.3; 13 | 340; 809 | 0%; 0% | 38%; 78% | 1%; 2% | 2.2; 0.1 |
| Smaller stages | 3.2; 21 | 1.6; 2.7 | 51; 809 | 120; 1,143 | 7.5; 25 | 240; 2,287 | 0%; 0% | 36%; 59% | 1%; 1% |  |
| Between stages | 8.9; 30 | 4.5; 25 | 42; 286 | 51; 809 | 7.5; 71 | 1,360; 4,574 | 7%; 9% | 35%; 60% | 1%; 2% |  |
| Errands, beside the stages | 8.9; 51 | 6.3; 60 | 240; 1,923 | 809; 3,846 | 18; 143 | 1,360; 21,757 | 24%; 29% | 72%; 83% | 1%; 1% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| catch-up/read | no. 30 | dealt at 0.0 s | 0.7 | 2 | 507 | 3.2 | window 64%, send 24% |
| catch-up/objects (merge) | no. 26 | stolen at 11 s | 1.2 | 12 | 621 | 2.7 | send 33%, compute 32% |
| catch-up/objects | no. 39 | stolen at 142 s | 1.1 | 7 | 595 | 1.9 | send 42%, compute 38% |
| catch-up/names | no. 36 | dealt at 0.1 s | 1.0 | 2 | 2.6 | 7.7 | commit 59%, store 19% |
| catch-up/follow | no. 37 | dealt at 0.0 s | 1.3 | 4 | 0.0 | 0.8 | commit 87%, store 4% |
| catch-up/files | no. 41 | stolen at 5.8 s | 0.8 |  | 0.5 | 1.6 | commit 68%, store 22% |
| catch-up/end | no. 24 | dealt at 0.1 s | 1.0 | 2 | 0.9 | 2.3 | commit 69%, store 23% |
| seal/sums | no. 31 | dealt at 0.0 s | 4.6 | 1 | 1.2 | 1.1 | commit 64%, store 24% |
| Smaller stages | no. 41 | dealt at 0.0 s | 4.6 | 1 | 5.1 | 1.4 | compute 43%, store 24% |
| Errands, beside the stages | no. 30 | stolen at 163 s | 0.8 | 7 | 30 | 2.7 | source 31%, compute 25% |

1. **It made 1.1 million reads, which take this store 220 s.** [Planned reads](joins-plan-their-reads.md) had traded bytes for requests, against a model in which a request costs 128 KiB. Here it costs 860.
2. **A slow night feeds itself.** A million changes came in during the first 200 s, and the stages that settle them made half of the reads.
3. **The rolling rescan wrote 31 GB of checkpoints,** and filled the jobs' memory. Its waiting tasks hold what the catalog expects; [see below](#a-night-by-zipfs-law) for why so many waited.
4. **The outage cost every job its shards,** and the lead its role, since all machines met it at once.

The judge agreed with both snapshots, in four parts whose counts of files add up to the snapshot's. It compared the bytes of only 11 files. Each part took 16 GB and five minutes.

## A night by Zipf's law

The next night had 12 million changes and its churn by Zipf's law, and the same outage. By then errands were stored less often, dense joins fetched whole pages, and a walker passed over at most 4 MiB of a lagging server's tasks.
**It was stopped after 560 s,** in the seal, and is not judged. Its churn had ended at 350 s.

| Stage | Seconds | Reads | The first night's |
|---|---|---|---|
| The day's objects | 106 | 97,000 | 144; 452,000 |
| Those that had waited for their server | 48 | 249,000 | 4; 18,000 |
| The large directory, whose turn it was in the rolling rescan | 34 | 32,000 | |
| Following | 83 | 393,000 | 23; 125,000 |

**Jobs reached 2.4 GiB.** The guess had been that passing over lagging servers heaped up the rolling rescan's tasks. It can, but the memory rose only during the outage, by 300 MiB a second when it ended.
Nearly every batch of checks needs every data server, so each failed and was put off. The walker then had nothing to do but to make the others, which for the whole share are 10 GB. Afterwards its queue was too long for passing over, so it went at the pace of the smallest window.

| Option | Why not, or why |
|---|---|
| Run the checks inside the task that reads the catalog | No state, but such a task can take minutes behind a small window, and cannot be stolen. |
| Start nothing while the whole queue is large | A walk with a long queue would stand still for one file on a dead server. |
| **Count the bytes of the tasks that were put off, for either reason. At 8 MiB only those start.** | Built. They count until they have succeeded, or each new try would let a few more begin. It holds in one walker, but [was not enough](#the-second-night). |

**Dense joins.** MinIO reads a whole stripe of 1 MiB for any request, which would explain why 5,000 requests a second match its 4.3 GB/s; we did not check that in its source. A join that needs over a quarter of what lies within a page of its blocks now fetches all of that.
On 3 million files, with the same draws, four nights of 0.1% read 0.19 to 0.23 catalogs for 0.18 to 0.22. One of 1% read 0.33 for 0.28, in 287 requests for 326.
A wider gap for all joins would also help the later stages, but doubles the bytes of a night with few changes. A gap that follows the store's delay cannot tell a store that lacks requests from a link that lacks bytes, where that has one queue. Neither was built.

## The second full run

90618310 with the new window and dense joins, on a new tree, and otherwise as before. It had default settings for 730 s, and then `sheaf limit --greedy`, since time ran short. So **no full run has had default settings throughout.**

It took **1,527 s, which is 3.9 times the limit**. It read 257 GB and wrote 445. The largest walker had 726 MiB, and the largest job 378.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 1,091 | 1,095 | 1,096 | 25 | 33 |  | 7 |  | 35 |  |  |  |  |
| walk/thin (merge) | 51 | 53 | 53 | 20 | 11 |  | 6 |  |  | 41 |  | 20 | 2 |
| walk/flatten (merge) | 101 | 108 | 110 | 20 | 11 |  | 6 |  |  | 46 |  | 15 | 2 |
| catch-up/objects | 28 | 29 | 29 | 9 | 13 |  | 8 | 20 | 1 | 34 |  | 13 | 1 |
| catch-up/names | 23 | 23 | 24 | 12 | 14 |  | 6 | 12 | 19 | 26 |  | 11 | 1 |
| catch-up/follow | 16 | 17 | 17 | 5 | 8 |  | 6 | 1 |  | 60 |  | 19 | 2 |
| seal/audit | 65 | 65 | 65 | 28 | 14 |  | 5 |  |  | 49 |  | 3 |  |
| seal/sums (merge) | 20 | 24 | 24 | 19 | 7 |  | 5 |  |  | 19 |  | 33 | 16 |
| Smaller stages | 46 | 69 | 77 | 14 | 6 |  | 4 | 1 |  | 29 |  | 32 | 15 |
| Between stages | 32 | 32 | 32 | 2 | 3 |  | 2 |  |  | 4 |  | 8 | 82 |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 7.5; 42 | 6.3; 51 | 71; 340 | 240; 962 | 11; 60 | 143; 2,720 | 36%; 39% | 55%; 81% | 1%; 2% | 40; 250 |
| walk/thin (merge) |  |  | 143; 962 | 809; 4,574 | 18; 143 | 1,617; 5,439 | 0%; 0% | 72%; 82% | 1%; 1% | 35; 34 |
| walk/flatten (merge) | 3.8; 21 | 3.2; 21 | 170; 680 | 1,143; 3,234 | 21; 170 | 3,846; 10,879 | 0%; 0% | 75%; 82% | 1%; 2% | 74; 71 |
| catch-up/objects | 6.3; 36 | 5.3; 36 | 481; 1,923 | 1,143; 3,846 | 25; 120 | 71; 3,846 | 4%; 4% | 79%; 84% | 1%; 2% | 5.0; 0.4 |
| catch-up/names | 6.3; 36 | 4.5; 36 | 240; 1,360 | 481; 2,287 | 15; 240 | 36; 3,846 | 5%; 6% | 73%; 85% | 1%; 1% | 3.4; 0.3 |
| catch-up/follow | 4.5; 25 | 3.8; 30 | 143; 962 | 170; 1,923 | 15; 170 | 404; 3,846 | 0%; 0% | 72%; 81% | 1%; 1% | 4.4; 0.0 |
| seal/audit |  |  | 143; 809 | 340; 5,439 | 13; 85 | 1,143; 6,469 | 0%; 0% | 64%; 85% | 2%; 3% | 72; 74 |
| seal/sums (merge) |  |  | 170; 572 | 286; 1,923 | 11; 71 | 809; 2,287 | 0%; 0% | 58%; 71% | 1%; 2% | 9.5; 8.8 |
| Smaller stages | 8.9; 51 | 3.2; 15 | 60; 481 | 143; 680 | 11; 120 | 21; 85 | 1%; 2% | 53%; 66% | 1%; 1% |  |
| Between stages | 5.3; 25 | 5.3; 18 | 36; 202 | 71; 481 | 8.9; 42 | 21; 120 | 0%; 1% | 36%; 57% | 1%; 2% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| walk/tree | no. 30 | stolen at 926 s | 1.0 | 4 | 39 | 0.1 | commit 42%, no work 34% |
| walk/thin (merge) | no. 31 | dealt at 0.0 s | 1.5 | 20 | 2.3 | 1.4 | compute 44%, commit 20% |
| walk/flatten (merge) | no. 39 | dealt at 0.0 s | 2.2 | 7 | 3.9 | 3.2 | compute 54%, commit 24% |
| catch-up/objects | no. 39 | stolen at 27 s | 1.1 | 2 | 3.5 | 1.1 | commit 49%, source 18% |
| catch-up/names | no. 36 | dealt at 0.0 s | 1.7 | 17 | 0.4 | 0.1 | commit 43%, stolen 17% |
| catch-up/follow | no. 39 | dealt at 0.0 s | 1.6 | 18 | 1.3 | 1.1 | commit 62%, no work 15% |
| seal/sums (merge) | no. 42 | dealt at 0.0 s | 5.4 | 31 | 3.2 | 1.1 | compute 33%, stolen 31% |
| Smaller stages | no. 34 | stolen at 10 s | 2.0 | 9 | 2.7 | 11 | store 41%, commit 21% |

The default walked 0.93 million files a second, and `--greedy` 1.4. The limit is 3.1, which a trial of this window had reached for 20 s while all hosts were well. The large directory took about 110 s, in which the other 24 servers idled; its own need 47.

## The second night

b140e010, with default settings and the same outage. It took **364 s, which is 9.2 times the limit**. It read 107 GB, over the bound of 100, and wrote 23.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 7.3 | 8.4 | 8.5 | 16 | 30 |  | 9 | 1 | 44 | 1 |  |  |  |
| catch-up/objects (merge) | 5.5 | 8.0 | 8.0 | 23 | 31 |  | 5 | 4 | 25 | 12 |  |  |  |
| catch-up/objects | 139 | 140 | 140 | 17 | 26 |  | 8 | 7 | 32 | 8 |  |  |  |
| catch-up/names (merge) | 2.2 | 8.3 | 8.6 | 23 | 34 |  | 4 | 8 | 26 | 3 |  | 1 |  |
| catch-up/names | 23 | 24 | 25 | 17 | 23 |  | 5 | 4 | 47 | 3 |  |  |  |
| catch-up/read late | 0.9 | 3.7 | 3.7 | 19 | 30 |  | 3 | 12 | 31 |  |  | 5 |  |
| catch-up/follow | 29 | 31 | 32 | 11 | 20 |  | 6 | 6 | 28 | 29 |  |  |  |
| catch-up/rank | 12 | 14 | 14 | 4 | 7 |  | 2 |  |  | 45 |  | 25 | 16 |
| catch-up/files | 22 | 28 | 28 | 10 | 20 |  | 5 | 6 | 24 | 26 |  | 8 | 1 |
| catch-up/guard | 4.3 | 4.7 | 4.8 | 5 | 9 |  | 2 |  |  | 64 |  | 17 | 2 |
| catch-up/end | 13 | 14 | 14 | 5 | 7 |  | 2 |  |  | 74 |  | 11 | 1 |
| seal/audit | 25 | 27 | 27 | 7 | 9 |  | 7 |  |  | 65 |  | 11 | 1 |
| seal/sums | 4.8 | 6.1 | 6.4 | 10 | 6 |  | 2 |  |  | 44 |  | 30 | 9 |
| sweep/strike | 4.1 | 4.2 | 4.2 | 7 | 14 |  | 5 |  |  | 66 |  | 7 |  |
| Smaller stages | 6.8 | 17 | 19 | 6 | 8 |  | 2 | 4 | 6 | 12 |  | 26 | 36 |
| Between stages | 21 | 21 | 21 | 9 | 16 |  | 4 | 6 | 19 | 5 |  | 21 | 20 |
| Errands, beside the stages | 324 | 329 | 340 | 15 | 23 |  | 6 | 7 | 35 | 14 |  |  |  |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 3.8; 51 | 3.2; 42 | 51; 680 | 120; 680 | 11; 60 | 5,439; 7,692 | 18%; 53% | 48%; 84% | 1%; 2% | 0.0; 0.3 |
| catch-up/objects | 7.5; 51 | 6.3; 60 | 340; 4,574 | 680; 4,574 | 15; 101 | 240; 25,874 | 18%; 31% | 75%; 82% | 0%; 1% | 45; 11 |
| catch-up/names | 5.3; 51 | 3.8; 51 | 60; 572 | 170; 1,923 | 8.9; 42 | 85; 25,874 | 15%; 41% | 60%; 87% | 1%; 2% | 9.1; 1.2 |
| catch-up/follow | 11; 51 | 6.3; 42 | 404; 1,617 | 572; 3,234 | 15; 85 | 3,846; 18,296 | 10%; 44% | 77%; 87% | 0%; 1% | 5.8; 0.7 |
| catch-up/rank | 8.9; 15 |  | 202; 809 | 240; 1,923 | 15; 143 | 1,360; 6,469 | 0%; 1% | 65%; 82% | 1%; 1% | 1.8; 0.0 |
| catch-up/files | 6.3; 30 | 5.3; 30 | 101; 340 | 143; 1,617 | 15; 85 | 2,720; 7,692 | 10%; 41% | 71%; 80% | 0%; 1% | 2.5; 0.6 |
| catch-up/end |  |  | 101; 286 | 202; 962 | 13; 71 | 404; 4,574 | 0%; 0% | 71%; 78% | 0%; 1% | 2.6; 0.0 |
| seal/audit |  |  | 240; 809 | 680; 2,287 | 21; 240 | 962; 9,148 | 0%; 0% | 77%; 86% | 0%; 0% | 10; 0.1 |
| Smaller stages | 7.5; 42 | 3.2; 21 | 30; 286 | 120; 680 | 7.5; 25 | 1,143; 9,148 | 4%; 16% | 38%; 59% | 1%; 2% |  |
| Between stages | 6.3; 36 | 3.8; 30 | 42; 286 | 30; 481 | 7.5; 42 | 1,360; 21,757 | 19%; 31% | 46%; 61% | 1%; 2% |  |
| Errands, beside the stages | 6.3; 51 | 4.5; 51 | 240; 4,574 | 404; 3,846 | 13; 101 | 1,143; 25,874 | 17%; 20% | 69%; 82% | 1%; 1% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| catch-up/read | no. 24 | stolen at 8.3 s | 1.3 | 2 | 747 | 7.7 | window 44%, send 38% |
| catch-up/objects | no. 32 | stolen at 19 s | 0.5 | 11 | 0.0 | 0.0 | commit 68%, send 25% |
| catch-up/names | no. 25 | stolen at 0.1 s | 1.8 | 2 | 648 | 7.7 | send 39%, compute 34% |
| catch-up/follow | no. 34 | taken over at 8.4 s | 1.2 | 1 | 19 | 4.6 | source 60%, send 15% |
| catch-up/rank | no. 33 | taken over at 10 s | 2.7 | 5 | 0.0 | 0.0 | commit 73%, send 14% |
| catch-up/files | no. 28 | stolen at 14 s | 1.0 | 1 | 289 | 6.5 | window 39%, send 32% |
| catch-up/end | no. 32 | dealt at 0.0 s | 1.0 | 4 | 0.7 | 3.8 | commit 62%, store 17% |
| seal/audit | no. 42 | stolen at 24 s | 1.1 | 2 | 4.4 | 1.9 | store 40%, commit 31% |
| Smaller stages | no. 35 | dealt at 0.0 s | 2.3 |  | 1.1 | 2.3 | commit 66%, store 22% |
| Errands, beside the stages | no. 36 | stolen at 7.4 s | 1.2 | 4 | 674 | 4.6 | send 47%, compute 27% |

**Nothing was gained.** The day's join made 364,000 reads for 452,000, with all rules for gaps together, and the files that had waited for their server another 111,000. So the 97,000 of the night by Zipf's law came mostly from its draw, and the rule for dense joins has no gain shown at this size.
The rolling rescan wrote 1.6 GB for 31, but took 340 s for 188. Shards were taken over 47 times and the lead changed twice, though no machine was lost; the jobs' memory may be why.

**A job reached 3,117 MiB.** On one machine it rose from 200 to 1,900 between the 39th and the 53rd second, as the outage ended, and the walkers' from 112 to 368.
We suspected walkers that hand back what they have put off, and the further tasks that run while a server stalls. [The cause was the bound itself](bugs/engine/an-outage-heaped-up-the-rescans-checks.md), and is mended.

The judge agreed with the second run and its night too, whose parts' counts add up. It compared the bytes of 536 files. A much larger night was not run.

## What stands in the way

| Obstacle | Measurement | What might help |
|---|---|---|
| The walk goes at the pace of the worst server's host. | The source is 36% busy, and machines wait for windows 35% of the time. One host lost 45% of its time. | Hosts that keep their cores would show how much of this is the site. The limit counts slots, which such a host cannot fill. |
| Small windows make small packets. | Sending takes 33% of the cores, and Sheaf's code 25%. | Larger pieces of a window |
| The store's bytes, after the walk | Thinning, flattening and the audit move 360 GB in 228 s, while the source idles. | Merge during the walk, when the store is two thirds idle; audit and write the twins in the last merge. |
| The store's requests | Settling late changes makes 5,000 reads a second with the cores 5% busy: 100 s of a full run, and half of a night. | One join for each level of the whole stage, and not of each batch; fewer late changes, by a shorter night |
| An outage during the rolling rescan | Jobs of 3 GiB | Mended since |
| The lead, and tidying | 24 to 33 s between stages and at the ends, of which up to 10 remove scratch after the snapshot is saved | Fewer stages: a night runs about 55. |

The tails are not in the way: from 90% of the machines to the last is about 2% of a run.

[The next runs](a-week-at-full-size.md) found that the first row was mostly the windows' own doing.
