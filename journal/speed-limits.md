# What limits the speed, and what was tried

The current figures are in [performance.md](../docs/performance.md). Here, "idle" is a machine of 32 cores that ran nothing else.
Other figures are from a shared one, where only CPU seconds and counts can be compared.

## A million files a second

The first full runs used 70% of the CPU, and we took that for a slow start or poor stealing. Then we blamed the servers, since the
walk of 20 million files took 16 s against a floor of 14.3 s. Summing the CPU seconds showed that the walk was also short of
CPU: the 32 cores are worth far fewer ([below](#sixteen-jobs)). After the walk, merges take 2.4 s and the audit and publishing
1.5 s, while the servers idle.

The profile looked flat: Sheaf's code 48%, the kernel 26%, libc 13%, zstd 10%. But its first five items were all the first touch of a
fiber's stack after a reply. With a fiber for each file, a walker had a thousand stacks, each on a page of its own.

**Waves** (1c8655a). A capture is now a series of steps that each send requests, and one fiber leads up to 64 of them, whose state lies
in one array. Sheaf's CPU for 6 million files fell from 150.5 and 156.8 s to 125.2 and 130.5 s. On an idle machine that is worth little: 1,044,000 files a second against the baseline's 1,006,000, inside its range.
The walk is 6 to 11% over its floor there, so what is left is the 4 s after it.
Only a first walk does this, since the others look each entry up in the catalog before they know what to ask.

| Other attempts | Result |
|---|---|
| mimalloc, preloaded | 20.0, 18.4 and 16.5 CPU s for a million files, against 19.8, 18.0 and 17.6. Not kept. |
| Inlining one-byte varints (7cbbc1f) | 17.5, 18.9 and 16.2, against 17.1, 17.6 and 19.4: within the noise. |
| The heap on huge pages | A quarter of the page faults, and 148 and 158 CPU s against 148 and 148. Not kept. |
| A larger thread cache in malloc | 145 and 148 against the same. Not kept. |
| A first merge pass that spares the larger layers | 856 reads in `Merge.IsCheapInRequests` in place of 512, which S3 would pay for. Not kept. |
| One or two jobs in place of four | 5 to 8% slower (idle). |
| Fewer metadata operations | Not built. Of the 2.22 a file, 2 are the open and the close that a read needs, and 0.2 the directories'. |

### Merging early, or at the end

9e541ea merged a shard's small layers 16 at a time during the walk, so that less would be left for the end. ee08fcc removed that.

| | Early | Not early |
|---|---|---|
| 20 million files, idle, in turn: the whole run, s | 19.3, 18.4, 18.2 | 19.6, 18.8, 18.6 |
| The merges at its end | 2.44, 2.01, 1.88 | 2.48, 2.52, 2.37 |
| 4 million files into MinIO, with checkpoints every 2 s and 0.5 s: reads | 1,165 and 1,174 | 1,065 and 1,005 |
| MiB written | 647 and 674 | 582 and 586 |

It won each pair by 2%, which is less than the spread, and cost S3 a tenth more. Shards are too short for it to do more.

### Fewer layers

A walk of 6 million files left 600 to 750 layers in each table, half of them tiny. A walker sealed its rows whenever it was robbed or
went idle, and the end of each shard is a burst of both.

| Attempt | Layers of names, three runs in turn with the row above | Those of the row above |
|---|---|---|
| Tasks that the daemon knows are handed back without a report (a2f527d) | 930, 561, 568 | 625, 744, 630 |
| A walker is fed when its queue runs dry, before it is idle (b8edbbc) | 468, 373, 459 | 705, 651, 475 |
| A queue of a few light tasks is not shared | 493, 558, 563 | 411, 370, 315 |

The first alone did nothing for the count: going idle had caused most of the reports. The third caused more steals between jobs, 15 to
18 against 10 to 12, and was dropped before it was committed. Handing over tasks that the daemon does *not* know was not built. The
thief's results could then be committed without the victim's, and a crash would walk that subtree twice.

## Contents: `small`, `real` and one huge file

**The floor was wrong.** One short `dd` of zeros from small pages gave 0.9 to 1.1 GB/s, which put these runs at 1.3 to 1.6 times their
floor. Random bytes from huge pages, as many as the run stored, go to the same kind of disk at about 3 GB/s. So the miss is larger than we
had written. Sheaf's pattern is not the cause: 48 writers of 16 MiB files, each synced with its folder, reached 2.84 GB/s, against 2.6 to 3.1 for
eight long files.

**The profile** of the huge file: zstd 39%, the kernel 27%, SHA-256 and AES 23%, copies in libc 7%, frame checksums 3%. The chart of CPU over
time showed whole jobs idle for 0.5 to 1.5 s. A steal waited behind the victim's packs twice, in its walkers and in its checkpoint. And
the thief often got a crumb: whatever lay in the pool, or the half of the one walker that had answered within 50 ms.

| Attempt | Result |
|---|---|
| A steal is cut out of the last checkpoint, so it waits for no upload, and the thief gets its full share (a2f527d) | Idle, 3.19 and 3.10 GB/s of `real` against 3.08 to 3.16, and 2.82 and 3.31 of the huge file against 3.04 to 3.29. No gain. Kept, since feeding a dry walker builds on its cheap hand-back. |
| The heap on huge pages, against 1.4 million page faults | 60,000 to 70,000 faults, and 70 and 74 CPU s against 56. Not kept. |
| Waves, for `small` | 2.58 to 2.85 GB/s against 2.65 to 2.70 (idle). No gain: files are not what costs here. |

With the repository in memory, on a "disk" of 14.5 GB/s, the huge file took 8.1 s, against 8.4 to 9.4 s on the disk. A run keeps 16 to 22
cores busy, and all 32 are worth 19. So a faster disk alone would not help.

**A second profile**, of 16 GiB in one file and by caller: zstd 31%, SHA-256 and AES 19%, simfs and its sockets 21%, the way from walker to
daemon 12%, the directory store 9%, and most of the rest page faults and copies in the walker. We guessed that faults, and walkers that
crowd out their daemon, cost the time. ee5f00e ("Try buffers, priorities and pack sizes for contents, and patterns of writing") has the variants. They
ran in turn on an idle machine, six times each; median (range).

| Seconds | `real` | `small`, 1.2 million files |
|---|---|---|
| As it is | 7.10 (6.77–8.11) | 8.01 (7.72–9.51) |
| The store keeps its aligned buffers, and the heap is not trimmed | 7.10 (6.83–8.03) | 7.91 (7.54–8.23) |
| Walkers at nice 10 | 6.91 (6.69–7.53) | 8.03 (7.66–8.55) |
| Packs of 8 MiB, half the reads in flight, a quarter of the unsent bytes | 6.85 (6.53–7.16) | 8.06 (7.20–8.36) |
| The first two, and half the reads | 7.02 (6.75–7.75) | 7.98 (7.62–8.78) |

Every median lies inside the first row's range, so none was kept.

**What limits it**, by samples of the disk four times a second: the first 0.7 s write almost nothing, and nor do the last 0.3 to 0.8 s. In between
there are mostly 20 to 70 requests in the disk's queue, and yet it takes only 1.6 to 2.2 GB/s, and 1.0 to 1.6 while all cores are busy. The
disk is virtual, so it probably competes with the walkers for its host. The floor's test has the host to itself, and writes one
cached block again and again. A bare program (in the same commit, three runs) gave 3.24 to 4.75 GB/s that way, and 2.68 to 2.79 when it copied fresh bytes into synced
files of 16 MiB, as the store must. The floor was left as it is. In `small` the queue also runs dry once or twice, we think between rounds of the walk.

**`real` had not lost a tenth.** That came from comparing two machines. In turn on one, the release is level with the baseline.

**The longer runs did not hang.** Runs 2.7 times as long had passed their time limit without output. The disk falls to a third of its
rate after some 35 GB, so the three rows and their floors take 290 s, and the benchmark printed only after the last. That is the likely cause:
eight long runs ended. A ninth, of `huge`, was cut off by a limit of 150 s that it shared with `small`; alone they take 68 and 80 s.

Not tried: a job that asks for its next shard before its last one is durable, and packs in shared memory in place of the socket.

## Sixteen jobs

One job of one walker does 125,000 files a second, so twelve times that is 1.5 million: more than all 32 cores do. Waves made one job and
sixteen faster alike, by some 5 to 10%, and fairer steals left the ratio at 7.2. Every phase slows down by the same half when sixteen run, even
the audit, which talks to nobody. So we ran sixteen separate backups, with a repository each. They reach no more than sixteen jobs of one run
do. The limit is the machine, and not the lead, the ledger or the store. Even compression alone is only 10 times as fast on 16 cores, with no servers beside it.

An earlier 9.8 came from a busy host, where the single job was slow.

## The checkpoint interval

The option builds both sides. For 6 million files, 0.5, 2 and 8 s took 6.47, 6.47 and 6.55 s (idle, medians of three, b34169e), and stored the
same bytes to within 2%. For 4 million files into MinIO with four walkers they made 598, 593 and 643 writes, and 1,174, 1,165 and 974 reads. Steals and full
row buffers already force more reports than the timer does. What the interval does decide is what a crash loses, about twice its length, and how
many jobs the ledger can carry. It stays at 2 s.

## Where the lead and the ledger give out

`./dev bench commits` has 100 jobs whose source is slowed once each has a shard, so that they do little but commit. The directory ledger
gives out before the lead. etcd's limit was not measured.

**The same test with 1,000 jobs once filled the machine**, and passed its time limit without output. We suspected memory, but 100 jobs took
under 3 GiB. It was threads. A put to a directory takes one, a job could have 96 under way, and the machine has 32,768 process ids.
Walkers report by the clock, however far the store is behind, so the limit is reached whenever puts are slow.

| Change | Before | After |
|---|---|---|
| A folder of drafts for each process (59c38d7) | On a shared machine, 100 jobs saved 16,500 files in 5.7 s. Of the threads sampled, over 900 waited for the lock of `~drafts`, whose holder must wait for a core. | 3.5 million files in 5.5 s (one run each). On an idle machine the old build passed `commits` too, and 20 million tiny files are level: 1,064,000 (1,060–1,067) a second against 1,063,000 (979–1,080). |
| Twelve puts for each walker, and 96 at most (3b63c22) | With the first change alone, two of three runs of 1,000 jobs reached 24,600 threads, where the test now stops. Without either, two of three gave no result in 50 s, and one had 249 takeovers. | At most 16,400 threads in the eight runs that ended. Jobs of 8 walkers or more are unchanged. |

Walkers at nice 10 did not break the queue at the lock. What remains is overload. Two runs of ten never had all jobs busy within a minute.
In the one that we looked into, only 485 jobs had joined, while those saved 13 million files: the first take the cores from the rest.

## The trade-offs, and where each is

| Choice | Entry | The loser's commit |
|---|---|---|
| Attributes in the name row, or by id | [attributes-by-id.md](attributes-by-id.md) | d168c3d: the tables, without a second backup program |
| Hash or range partitions; RocksDB's table files or ours | [table-format.md](table-format.md) | 664c2e8 |
| The content hash | [content-hash.md](content-hash.md) | 664c2e8 |
| io_uring or threads | [calls-in-flight.md](calls-in-flight.md) | 56bc251 |
| Direct or buffered writes | [directory-store.md](directory-store.md) | 2475a65 |
| A fiber for each file, or waves | Above | Any before 1c8655a |
| Merging early | Above | 9e541ea |

Memory is in [walker-memory.md](walker-memory.md), churn in [churn-cost.md](churn-cost.md), and other tools in [peers.md](peers.md).
