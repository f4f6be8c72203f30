# A site's week at full size

## The questions

[The last runs on separate machines](where-the-time-goes.md) took 3.9 floors for the full backup and 9.2 for the night, and stopped there. One machine holds a quarter of the brief's tree at most, and has no network. So these questions need many.

1. How long does the brief's full backup take with default settings throughout? How much of the last miss was the site, where the source shared its cores with the store and one of its hosts lost 45% of its time?
2. Does a night with a data server down now stay under 1 GiB and 100 GB, and how many reads does it make?
3. Which of `forget`, `prune`, `check` and a restore of 100 million files breaks first? `prune` has never met over 300 million files.

## The site, and its limits

All machines are virtual, with 4 AMD EPYC cores and 16 GiB, but for etcd's three of 2 cores, which also ran the churn. The source is the last one, with 32 metadata and 16 data servers, so its floors are the same.
It now has 16 machines of its own, as a real one has. MinIO has 32, and Sheaf 26. **Each figure is of one run.** The tables are read [as before](where-the-time-goes.md#the-site-and-its-limits).

| Part | Capacity | Measured by | A full run needs | A night needs |
|---|---|---|---|---|
| Metadata servers | 6.8 million operations a second | Slots over latency; `--greedy` held 88% of that | 2,658 million: **389 s** | 271 million: **40 s** |
| MinIO | 2.9 GB/s in, 4.6 out | `bench/site.sh put` and `get`, from 26 machines | 222 GB in: 77 s | 2 GB in, 11 out: 3 s |
| | 5,500 reads a second, however small | The stages that do nothing else | | |
| Links | About 8.7 GB/s to Sheaf's machines, 13 from them | `bench/links.py`; half of its clients were reset, so this is rough | Less than the store | |
| Sheaf's 100 cores | The host takes about a fifth for the machine's own traffic | Steal with the cores full | No limit: what a file costs is this code's doing | |

The limit is the largest of these. The large directory lies on 8 servers, which makes it 431 s for the full run; we count 389, as before.

**Choosing hosts did not work.** With all cores computing, 3 of 83 machines lost over 1% of their time. With cores that slept and woke, a quarter lost 8 to 34%, and not the same ones from minute to minute: one went from 60% to none, and another from 1 to 33.
So the loss is the wait of a waking core for its busy host. We let the servers' idle cores poll for 1 ms (`guest_halt_poll_ns`), as a real site's `idle=poll` does. Every source machine then lost an even 15 to 18% to its quota, and the store took 2.9 GB/s for 1.8.
Sixteen metadata servers with twice the slots walked no faster than 32.

## What broke first: single windows collapsed

Trials of 50 s had reached 2.2 million files a second. The first full run then stayed at 0.2 to 0.8, with the servers 10 to 20% busy. With `--greedy` it had 2.7 at once.

The last guess had been a sick host. But one server stood at 0 to 2% for half a minute, while the other on its machine had 15. A build that printed each window showed one falling from 330 to 22 in five seconds, while its delay stayed at 6 to 8 ms.
Its *base* was 3.6 ms, where most servers' was 6 to 8. The windows dip together, which unloads the network that they share, and a dip is a sample of 20 ms. So the bases differ by chance, and a window's own size hardly moves its delay.
Nothing pulled a window back that had begun to lose, and the walk goes at the pace of the smallest. Why a base stays so low is not proved; we suspect that the reports of slow machines miss the dip.

The rules were switched in the running walk, so the hosts' moods are in these figures.

| Rule | Million files a second | Over |
|---|---|---|
| As it was | 0.2 to 1.2 | 270 s |
| No cut goes below what the server has lately answered within the wait that the run may add | 1.8 to 2.4 | 50 s |
| No base counts as lower than the median of all servers' | 0.3 to 1.3; one host was sick for most of it | 45 s |
| **Both** | **2.0 to 2.5** | 240 s |
| `--greedy` | 2.2 to 2.9 | 120 s |

The first rule alone left the smallest window with a base of 5 ms for the others' 9, and three quarters of their rate. The second alone does nothing for a host that is really slower.

| Not built | Why |
|---|---|
| Never cut while the run has under a third of its best rate | If users take nine tenths, the window would grow without bound. |
| A wider aim where readings are noisy | It costs every user behind a noisy network, also when no window is in trouble. |

**What it costs.** In virtual time, 18 of the 21 scenes are as they were (means of 6 seeds). With 1,000 walkers the users' p99 is 2.3 times their own for 2.1, and on a server that turns slow 1.9 for 1.8. If users arrive and take nine tenths, it is 4.7 for 2.9 in the next 6 s, while the memory of the best rate fades.
A server that is much quicker than most is now allowed their delay.

That run was finished with both rules, after its lead had been restarted twice for the trials. It took 1,248 s, and the judge agreed, in 25 parts.
That is 3.2 times the limit, but with mixed settings. It read 264 GB, and its largest process had 550 MiB. Its stages after the walk took 440 s:

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| walk/thin (merge) | 48 | 51 | 52 | 24 | 14 |  | 2 |  |  | 33 |  | 23 | 4 |
| walk/flatten (merge) | 108 | 114 | 115 | 19 | 12 |  | 4 |  |  | 45 |  | 17 | 2 |
| catch-up/objects | 22 | 23 | 23 | 11 | 12 |  | 4 | 9 | 1 | 42 |  | 19 | 2 |
| catch-up/names | 22 | 24 | 24 | 11 | 12 |  | 3 | 5 | 1 | 41 |  | 23 | 4 |
| catch-up/follow | 16 | 17 | 17 | 4 | 8 |  | 3 |  |  | 52 |  | 29 | 4 |
| catch-up/files | 11 | 11 | 12 | 3 | 5 |  | 3 |  |  | 21 |  | 34 | 34 |
| catch-up/guard | 8.1 | 8.3 | 8.4 | 4 | 8 |  | 5 |  |  | 64 |  | 18 | 2 |
| catch-up/end | 8.1 | 8.8 | 8.8 | 5 | 7 |  | 7 |  |  | 62 |  | 17 | 2 |
| seal/audit | 59 | 59 | 59 | 59 | 16 |  | 5 |  |  | 17 |  | 3 |  |
| seal/sums (merge) | 19 | 26 | 30 | 18 | 9 |  | 2 |  |  | 17 |  | 31 | 23 |
| seal/sums | 11 | 12 | 14 | 51 | 7 |  | 2 |  |  | 14 |  | 21 | 4 |
| seal/packs | 4.0 | 15 | 15 | 5 | 5 |  | 2 |  |  | 17 |  | 16 | 55 |
| Smaller stages | 8.0 | 16 | 26 | 9 | 7 |  | 2 | 2 | 2 | 17 |  | 32 | 30 |
| Between stages | 29 | 29 | 29 | 1 | 2 |  | 1 |  |  | 1 |  | 3 | 91 |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| walk/thin (merge) |  |  | 202; 680 | 1,360; 3,234 | 8.9; 42 | 1,360; 5,439 | 0%; 0% | 52%; 82% | 1%; 2% | 46; 47 |
| walk/flatten (merge) |  |  | 202; 680 | 1,143; 3,234 | 8.9; 42 | 5,439; 10,879 | 0%; 0% | 51%; 80% | 1%; 2% | 74; 80 |
| catch-up/objects | 3.2; 18 | 2.2; 18 | 481; 2,287 | 962; 3,234 | 15; 42 | 42; 4,574 | 4%; 5% | 56%; 81% | 1%; 2% | 4.9; 0.3 |
| catch-up/names | 2.7; 18 | 2.7; 18 | 286; 1,360 | 340; 2,287 | 15; 51 | 51; 1,143 | 6%; 6% | 51%; 76% | 1%; 2% | 4.2; 0.4 |
| catch-up/follow | 1.6; 7.5 | 1.6; 6.3 | 120; 809 | 202; 1,360 | 13; 42 | 404; 2,720 | 0%; 0% | 46%; 77% | 0%; 1% | 4.3; 0.0 |
| catch-up/files |  |  | 85; 340 | 71; 481 | 13; 60 | 3,846; 5,439 | 0%; 0% | 39%; 75% | 1%; 1% | 1.3; 0.0 |
| catch-up/guard | 1.6; 11 |  | 120; 481 | 143; 1,360 | 15; 71 | 6,469; 7,692 | 0%; 0% | 43%; 77% | 0%; 1% | 1.9; 0.0 |
| catch-up/end |  |  | 101; 481 | 202; 962 | 13; 51 | 340; 5,439 | 0%; 0% | 46%; 82% | 1%; 2% | 1.5; 0.0 |
| seal/audit |  |  | 143; 680 | 481; 1,360 | 13; 51 | 1,617; 5,439 | 0%; 0% | 43%; 73% | 1%; 4% | 72; 74 |
| seal/sums (merge) |  |  | 143; 572 | 404; 1,617 | 11; 51 | 809; 2,287 | 0%; 0% | 37%; 72% | 0%; 2% | 9.5; 10 |
| seal/sums |  |  | 42; 170 | 170; 404 | 11; 42 | 120; 680 | 0%; 0% | 27%; 73% | 1%; 3% | 4.6; 3.6 |
| seal/packs |  |  | 51; 143 | 404; 809 | 8.9; 42 | 481; 15,385 | 0%; 0% | 43%; 75% | 0%; 1% | 1.2; 1.2 |
| Smaller stages | 6.3; 36 | 3.2; 30 | 71; 404 | 120; 572 | 13; 60 | 30; 120 | 3%; 4% | 21%; 74% | 1%; 2% |  |
| Between stages | 3.2; 11 | 1.9; 13 | 25; 202 | 71; 286 | 13; 51 | 18; 120 | 0%; 0% | 19%; 71% | 1%; 3% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| walk/thin (merge) | no. 60 | taken over at 24 s | 1.5 | 2 | 7.7 | 4.6 | compute 60%, send 26% |
| walk/flatten (merge) | no. 65 | dealt at 0.0 s | 4.7 | 4 | 4.0 | 2.7 | store 47%, commit 20% |
| catch-up/objects | no. 65 | stolen at 22 s | 0.9 | 3 | 4.3 | 0.4 | commit 46%, send 12% |
| catch-up/names | no. 61 | stolen at 23 s | 1.1 |  | 75 | 0.2 | no work 50%, commit 29% |
| catch-up/follow | no. 67 | stolen at 2.8 s | 0.9 | 14 | 0.4 | 0.2 | commit 49%, store 22% |
| catch-up/files | no. 60 | dealt at 0.0 s | 4.1 |  | 0.8 | 1.0 | commit 73%, store 20% |
| catch-up/end | no. 69 | dealt at 0.0 s | 1.1 | 32 | 0.6 | 1.9 | commit 64%, store 14% |
| seal/audit | no. 64 | taken over at 59 s | 1.0 | 2 | 5.3 | 0.0 | compute 37%, commit 20% |
| seal/sums (merge) | no. 63 | dealt at 0.0 s | 2.5 | 8 | 6.2 | 1.4 | compute 55%, send 21% |
| seal/sums | no. 72 | taken over at 6.5 s | 1.2 | 2 | 6.0 | 1.0 | compute 69%, send 18% |
| seal/packs | no. 58 | taken over at 1.8 s | 1.2 |  | 2.0 | 13 | commit 46%, store 42% |
| Smaller stages | no. 79 | dealt at 0.0 s | 11 | 4 | 1.4 | 1.9 | commit 53%, store 24% |

## The night

9ed58b97 with default settings: it has the new windows and the bound on waiting tasks, but not yet the [fewer requests](requests-of-a-large-night.md). There were 12 million changes and a renamed large directory, the churn went on, and a data server was down from the 20th to the 50th second.

It took **283 s, which is 7.1 times the limit**; the bound is 2.5. It read **108 GB**, where the bound is 100, in 1.24 million requests. The largest job had 446 MiB, and no shard or lead was lost. The judge agreed, in four parts whose counts add up, and compared the bytes of 128 files.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 3.2 | 4.5 | 5.1 | 24 | 33 |  | 11 | 2 | 27 | 2 |  |  |  |
| catch-up/objects (merge) | 4.1 | 6.9 | 8.1 | 25 | 31 |  | 7 | 8 | 20 | 9 |  |  |  |
| catch-up/objects | 91 | 93 | 93 | 26 | 29 |  | 7 | 16 | 8 | 14 |  |  |  |
| catch-up/names (merge) | 0.0 | 3.4 | 4.0 | 9 | 11 |  | 3 | 6 | 13 | 2 |  | 22 | 33 |
| catch-up/names | 11 | 12 | 12 | 21 | 22 |  | 6 | 24 | 11 | 16 |  |  |  |
| catch-up/follow (merge) | 0.0 | 0.7 | 3.5 | 1 | 3 |  | 3 |  |  | 2 |  | 5 | 87 |
| catch-up/follow | 30 | 31 | 31 | 4 | 8 |  | 5 |  |  | 55 |  | 24 | 3 |
| catch-up/rank | 7.3 | 7.4 | 7.6 | 5 | 10 |  | 7 |  |  | 66 |  | 12 |  |
| catch-up/files | 20 | 22 | 23 | 3 | 5 |  | 3 |  |  | 26 |  | 40 | 21 |
| catch-up/guard (merge) | 0.0 | 2.5 | 3.0 | 8 | 8 |  | 3 |  |  | 5 |  | 14 | 61 |
| catch-up/guard | 5.9 | 6.3 | 6.5 | 3 | 8 |  | 4 |  |  | 65 |  | 18 | 2 |
| catch-up/end | 13 | 13 | 13 | 4 | 7 |  | 4 |  |  | 76 |  | 9 |  |
| seal/audit | 21 | 22 | 22 | 7 | 10 |  | 6 |  |  | 71 |  | 7 |  |
| seal/sums (merge) | 0.0 | 3.0 | 4.5 | 3 | 2 |  | 1 |  |  | 2 |  | 7 | 85 |
| seal/sums | 7.9 | 9.9 | 12 | 7 | 6 |  | 3 |  |  | 49 |  | 28 | 8 |
| seal/packs | 0.0 | 1.8 | 2.9 | 2 | 3 |  | 2 |  |  | 5 |  | 12 | 76 |
| sweep/strike | 4.0 | 4.1 | 4.1 | 6 | 12 |  | 7 |  |  | 66 |  | 8 |  |
| Smaller stages | 3.3 | 4.8 | 11 | 2 | 6 |  | 3 | 1 |  | 31 |  | 34 | 22 |
| Between stages | 15 | 15 | 15 | 3 | 5 |  | 3 | 1 | 4 | 4 |  | 13 | 68 |
| Background tasks | 116 | 117 | 118 | 26 | 30 |  | 7 | 15 | 9 | 13 |  |  |  |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| catch-up/read | 7.5; 36 | 4.5; 36 | 71; 286 | 101; 404 | 15; 85 | 1,923; 4,574 | 37%; 58% | 34%; 73% | 1%; 3% | 0.0; 0.1 |
| catch-up/objects (merge) | 11; 42 | 5.3; 36 | 60; 202 | 240; 680 | 13; 42 | 1,617; 10,879 | 59%; 78% | 48%; 71% | 1%; 2% | 1.6; 1.8 |
| catch-up/objects | 8.9; 36 | 4.5; 36 | 572; 5,439 | 962; 3,234 | 13; 51 | 143; 10,879 | 43%; 58% | 66%; 83% | 0%; 1% | 52; 5.5 |
| catch-up/names (merge) | 7.5; 36 | 4.5; 30 | 30; 85 | 120; 286 | 15; 60 | 1,360; 7,692 | 12%; 27% | 21%; 72% | 1%; 3% | 0.5; 0.5 |
| catch-up/names | 6.3; 36 | 3.8; 30 | 143; 809 | 404; 1,143 | 13; 51 | 42; 4,574 | 21%; 55% | 55%; 72% | 1%; 2% | 8.5; 0.5 |
| catch-up/follow (merge) |  |  | 21; 120 | 71; 286 | 15; 85 | 340; 962 | 0%; 1% | 11%; 71% | 0%; 2% | 0.1; 0.1 |
| catch-up/follow | 1.9; 13 | 1.6; 8.9 | 240; 1,360 | 404; 2,287 | 15; 51 | 962; 4,574 | 0%; 1% | 51%; 81% | 0%; 1% | 7.0; 0.0 |
| catch-up/rank | 1.6; 13 |  | 286; 1,143 | 340; 1,923 | 15; 60 | 2,720; 6,469 | 0%; 0% | 51%; 81% | 0%; 1% | 1.7; 0.0 |
| catch-up/files | 1.6; 1.6 | 1.6; 1.6 | 85; 340 | 85; 680 | 13; 42 | 6,469; 12,937 | 0%; 0% | 43%; 75% | 0%; 1% | 1.3; 0.0 |
| catch-up/guard (merge) |  |  | 60; 404 | 202; 481 | 13; 42 | 962; 1,923 | 0%; 1% | 21%; 74% | 0%; 3% | 1.0; 1.1 |
| catch-up/guard | 2.2; 3.8 |  | 71; 286 | 60; 170 | 15; 42 | 3,846; 6,469 | 0%; 1% | 39%; 72% | 0%; 1% | 2.5; 0.1 |
| catch-up/end |  |  | 85; 404 | 202; 1,143 | 13; 51 | 286; 5,439 | 0%; 1% | 46%; 78% | 0%; 1% | 2.5; 0.0 |
| seal/audit |  |  | 240; 809 | 962; 2,287 | 13; 42 | 1,143; 9,148 | 0%; 1% | 52%; 83% | 0%; 1% | 9.0; 0.1 |
| seal/sums (merge) |  |  | 25; 71 | 85; 286 | 15; 42 | 286; 680 | 0%; 1% | 12%; 75% | 0%; 2% | 0.3; 0.2 |
| seal/sums |  |  | 71; 286 | 101; 680 | 15; 51 | 404; 1,617 | 0%; 0% | 28%; 72% | 0%; 2% | 2.7; 0.2 |
| seal/packs |  |  | 21; 101 | 101; 481 | 15; 36 | 202; 1,617 | 0%; 1% | 23%; 70% | 0%; 2% | 0.1; 0.1 |
| sweep/strike |  |  | 340; 962 | 85; 481 | 21; 51 | 3,846; 3,846 | 0%; 1% | 48%; 80% | 0%; 1% | 3.0; 0.0 |
| Smaller stages | 3.8; 18 |  | 36; 340 | 85; 680 | 18; 60 | 340; 1,143 | 0%; 1% | 16%; 72% | 0%; 2% |  |
| Between stages | 8.9; 36 | 4.5; 30 | 36; 340 | 25; 340 | 15; 60 | 1,617; 6,469 | 4%; 6% | 23%; 73% | 1%; 2% |  |
| Background tasks | 8.9; 36 | 4.5; 36 | 481; 5,439 | 809; 3,234 | 13; 51 | 143; 10,879 | 42%; 55% | 62%; 77% | 0%; 1% |  |

The store needs 225 s for so many requests, so they are the night. The rolling rescan is no longer in the way: it ended after 118 s.

## The second full run failed

46cf6043 on a new tree, with **default settings throughout**. One of 26 machines was destroyed after 250 s. The walk and its merges ended after 787 s. Then the catch-up met a segment that MinIO had confirmed and could not read, and the run gave up after 1,098 s, as `incomplete`.
[The likely cause](bugs/stores/a-repeated-part-deleted-the-first.md) is a part that Sheaf sent twice. No time was left for a third run. So **no full run has ended with default settings throughout, and the night with fewer requests has not run at this size.**

The first run needed 258 s more from that point. That would make about 1,045 s, or 2.7 times the limit, where the bound is 2. The largest process had 412 MiB.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 643 | 646 | 647 | 27 | 32 |  | 8 |  | 31 |  |  |  |  |
| walk/thin (merge) | 25 | 28 | 29 | 31 | 16 |  | 4 |  |  | 17 |  | 26 | 6 |
| walk/flatten (merge) | 85 | 97 | 98 | 21 | 13 |  | 3 |  |  | 31 |  | 23 | 9 |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| walk/tree | 18; 51 | 8.9; 42 | 42; 143 | 143; 481 | 11; 42 | 143; 680 | 60%; 66% | 36%; 66% | 1%; 2% |  |
| walk/thin (merge) | 1.3; 1.9 | 1.9; 2.2 | 170; 680 | 962; 2,720 | 11; 51 | 2,287; 6,469 | 0%; 0% | 45%; 74% | 1%; 4% |  |
| walk/flatten (merge) |  |  | 202; 962 | 1,360; 4,574 | 7.5; 42 | 6,469; 12,937 | 0%; 0% | 46%; 74% | 1%; 2% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| walk/tree | no. 65 | stolen at 79 s | 1.0 | 16 | 23 | 6.5 | stolen 46%, send 21% |
| walk/thin (merge) | no. 71 | stolen at 5.4 s | 0.9 | 15 | 0.8 | 5.4 | commit 45%, stolen 23% |
| walk/flatten (merge) | no. 59 | stolen at 35 s | 1.6 | 3 | 6.0 | 11 | compute 58%, send 25% |

The top of the tree and the large directory took 128 s, at 0.5 million files a second. The rest held 2.3 to 2.5 million for seven minutes, where the limit is 3.1. Larger pieces took the merges from 167 s to 127.

## Upkeep

This is the first repository: a full backup and a night, 71 GB of catalog and its twins, and 53,000 packs. The full backup was forgotten. All ran on 25 machines, with `--scratch` in the store.

| Command | Seconds | Its stages | Largest process, MiB | The least that it must read |
|---|---|---|---|---|
| `forget --keep-last 1` | 3 | | 120 | |
| `prune` | 71, and see below | List 5, mark 39, plan 22, free 2 | 120 | A catalog: 15 s |
| `check` | 114 | Both copies 33, audit 61, packs 16 | 322 | Both copies: 31 s. It read 214 GB, since the audit reads again. |
| `prune --max-unused 0` | Stopped after 247 | The same 65, and 182 of rewriting | 256 | |

**Prune did not end.** After its run, the command drops the uploads that nobody will finish. Each member of MinIO goes on listing those that it began and another completed: 2,700 each, so about 85,000 in all. For each, prune asked whether it might be an object, which for one that is gone means asking every member.
At 125 a second that would have taken 11 minutes, without a word. We ended it after four. An upload that the store denies now costs one request, and 64 go at once. **That mend has a test, but has not run at this size.**

**We stopped the rewrite by mistake.** The packs' folder had grown by only a seventh, since the rest lay in uploads. The traces show that it had written 80 GB of about 86, at 0.5 GB/s. It was aborted, and the restore below read what that left.
It read about 490 GB, where reading each bundle and its copy takes 170. We suspect the lookup of each pack's marks, which fetches a page from each of up to 64 layers. That is not mended. Bundles of larger files have far fewer marks.

## The restore

The large directory and 444 other subtrees, drawn at random, went to an empty simfs on the source's machines: 171.7 million files and 13.2 million directories. We had aimed at 100 million, but churn had left the subtrees very uneven.
It took **1,141 s**, and the largest process had 262 MiB. The large directory's 8 servers did 38.5 million operations each, so the limit is 181 s, and this is **6.3 times** that. The judge's start overlapped its last 100 s.

It ended `partial`, with 138 files `old` and 18 `missing`. The backup had listed 2,600 as skipped, since the churn keeps files open.

| Stage | Half | 90% | Last | Compute | Send | Disk | Stolen | Source | Window | Store | Other | Commit | No work |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| directories | 212 | 241 | 259 | 4 | 11 |  | 5 | 1 | 56 | 8 | 1 | 12 | 2 |
| plan | 44 | 44 | 44 | 26 | 12 |  | 3 |  |  | 48 | 6 | 6 |  |
| files (merge) | 20 | 20 | 23 | 16 | 11 |  | 2 |  |  | 3 | 20 | 32 | 17 |
| files | 385 | 385 | 386 | 15 | 25 |  | 6 | 6 | 47 | 1 |  |  |  |
| links | 14 | 14 | 14 | 5 | 15 |  | 6 | 1 | 61 |  |  | 12 |  |
| check | 60 | 60 | 60 | 9 | 18 |  | 6 | 2 | 60 | 3 |  | 2 |  |
| finish | 49 | 50 | 50 | 11 | 24 |  | 6 | 1 | 57 |  |  | 1 |  |
| inspect (merge) | 12 | 41 | 41 | 8 | 5 |  | 2 |  |  | 1 | 5 | 17 | 62 |
| inspect | 213 | 213 | 213 | 11 | 37 |  | 6 | 19 | 11 | 14 | 1 |  |  |
| Smaller stages | 14 | 19 | 43 | 11 | 8 |  | 3 |  |  | 8 | 13 | 30 | 27 |
| Between stages | 8.0 | 8.0 | 8.0 | 2 | 12 |  | 2 |  |  | 1 | 3 | 7 | 74 |

| Stage | Metadata | Data | Store read | Store write | Ledger | Task | Source's slots | Servers' cores | Servers' disks | GB read; written |
|---|---|---|---|---|---|---|---|---|---|---|
| directories | 21; 85 |  | 36; 240 |  | 8.9; 30 | 1,923; 7,692 | 1%; 2% | 26%; 41% | 0%; 1% | 82; 0.0 |
| plan |  |  | 60; 340 |  | 7.5; 15 | 11; 572 | 0%; 0% | 38%; 72% | 1%; 2% | 33; 0.0 |
| files (merge) |  |  | 286; 1,923 |  | 7.5; 18 | 1,617; 5,439 | 0%; 0% | 35%; 67% | 1%; 2% | 0.0; 0.0 |
| files | 6.3; 42 | 5.3; 36 | 30; 340 |  | 8.9; 30 | 404; 5,439 | 14%; 24% | 30%; 64% | 1%; 2% | 83; 0.0 |
| links | 13; 202 | 4.5; 36 | 340; 481 |  | 7.5; 15 | 10,879; 12,937 | 2%; 8% | 17%; 56% | 0%; 1% | 0.0; 0.0 |
| check | 5.3; 36 |  | 36; 170 |  | 7.5; 18 | 286; 1,143 | 13%; 42% | 20%; 54% | 0%; 1% | 18; 0.0 |
| finish | 3.8; 30 |  |  |  | 8.9; 25 | 680; 2,287 | 31%; 31% | 23%; 62% | 0%; 1% | 0.0; 0.0 |
| inspect (merge) | 3.8; 8.9 |  | 240; 809 |  | 8.9; 21 | 1,143; 3,846 | 0%; 0% | 23%; 57% | 0%; 1% | 0.0; 0.0 |
| inspect | 4.5; 42 | 3.8; 36 | 120; 481 |  | 8.9; 36 | 170; 2,287 | 14%; 22% | 59%; 73% | 0%; 0% | 264; 0.0 |
| Smaller stages | 2.7; 11 | 3.8; 15 | 71; 572 |  | 7.5; 25 | 120; 1,923 | 0%; 0% | 18%; 30% | 0%; 1% |  |
| Between stages | 6.3; 51 | 6.3; 25 | 25; 143 |  | 8.9; 21 | 25; 481 | 1%; 1% | 14%; 33% | 0%; 1% |  |

| Stage | Machine | Its last shard | Its CPU over the mean | % stolen | Tasks under way | Longest task, s | Its cores |
|---|---|---|---|---|---|---|---|
| directories | no. 72 | dealt at 0.0 s | 3.9 |  | 1.0 | 9.1 | commit 70%, store 21% |
| files (merge) | no. 60 | dealt at 0.0 s | 3.1 |  | 0.9 | 0.7 | commit 72%, other 16% |
| files | no. 71 | stolen at 383 s | 0.9 | 25 | 0.0 | 0.2 | commit 58%, stolen 15% |
| inspect (merge) | no. 63 | stolen at 32 s | 0.3 |  | 0.0 | 0.7 | no work 94%, commit 4% |
| inspect | no. 76 | stolen at 208 s | 1.1 | 2 | 1.0 | 4.6 | send 70%, commit 19% |
| Smaller stages | no. 64 | taken over at 1.5 s | 2.5 | 1 | 0.8 | 0.0 | commit 60%, source 17% |

1. **Directories are made at 60,000 a second,** with the servers 1% busy. One that spans two servers takes 20 ms across this network, and only about 40 are in flight at each. We suspect the ceiling, which goes by the quickest request. Single tasks of 9 s read the catalog row by row; that was mended afterwards.
2. **Files come at 0.45 million a second,** and wait for windows half of the time.
3. **The last look read 264 GB,** in 582,000 requests. We suspect the hard links: in a restore of a part, each is looked up by itself, with the path of its other name. A whole restore does not do that.

**Only 4% of it is judged.** The judge could not share a restore among machines, and learnt that for this run. But it checks about 10,000 files a second on each, its parts are uneven, and a part that meets certain `old` files lists the whole snapshot.
So 22 of 25 parts were stopped, to leave time for the second full run. The other three agreed on every byte, attribute and layout of 7.4 million files, of which about 4.8 million lay in the large directory.

## What stands in the way

| Obstacle | Measurement | What might help |
|---|---|---|
| The store's requests | 1.24 million in a night, at 5,500 a second | A third fewer are expected now. That would leave about 5 times the limit. |
| The large directory is walked by itself. | 128 s with the top levels, while 24 servers idle. Its own need 47. | Walk it beside the lower levels. |
| The walk's pace | 78% of the limit. Sending takes 32% of the cores, and windows 31%. `--greedy` has 88%. | Fewer and larger packets |
| All that follows the walk | About 390 s, which is a whole floor, with the source idle | Merge during the walk, and audit in the last merge. |
| A restore's windows | The target is 14% busy. | A ceiling that knows how long a change takes |

The cluster cost 524 core-hours.
