# The end of a first walk

**The problem.** A first backup of 16 million tiny files under churn walked at 1.04 of its servers' floor, and ended at 1.65. It read its catalog seven times, mostly while the source was idle.
The roofline is two passes: one that sorts what the walkers wrote, and the audit of what that has stored.

**Method.** The night's benchmark: MinIO at 20 ms, etcd, and 26,000 changes during the run. A *catalog* is 55 bytes a file. Each figure is one run on four cores of a crowded machine, with 16 walkers unless stated, so counts are given and times are not.
Each row is read off the stage that the change acts on.

| Change | Stage | Catalogs read before | After |
|---|---|---|---|
| The audit writes the twins | Twins | 1.03 | 0 |
| Names' directories are checked with the cycles | Audit | 1.31 | 1.22 |
| The notes' lookups fetch single blocks, and upper layers are read by range | Audit | 1.23 | 1.05 |
| A walker merges its own layers | Walk | 0.66 | 0.01 |
| The first of two passes is weighed by bytes | Flatten | 2.04; 1.46 without the row above | 1.34 |
| The flatten makes an excerpt | Changed objects and names | 1.12, with 4 walkers | 0.87 by itself; 0.17 once joins plan their reads |

The excerpt misses what changes during the flatten. As long as each miss cost a page of 512 KiB, those few were most of a pass.

## Where it stands

On 32 idle cores, of which Sheaf had 16, with the cheaper lookups and stages of the same release, and before it spared users by default. One run each, not judged; a run of the first row on the crowded machine was.

| Files | Floors | Catalogs read | Store reads |
|---|---|---|---|
| 16 million tiny; 0.6.0 had 1.65, 7.1 and 13,300 | 1.43 | 2.96 | 14,300 |
| 2 million `small` | 1.24 | 3.2 | 3,300 |
| 64 million tiny | 1.71 | 3.5 | 54,000 |

| Seconds, over a floor of 75 | Walk | Flatten | Catch-up | Audit | Sums | Between stages; the end |
|---|---|---|---|---|---|---|
| 16 million | 77.6 | 9.1 | 6.1 | 5.4 | 3.6 | 4.3 |
| 64 million | 83.3 | 12.0 | 9.7 | 7.6 | 8.8 | 5.9 |

So 64 million files miss the aim of 1.6. The link would allow each pass in 3.7 s at either size, but the cores are not scaled with the files. The sums were not improved, and are the next thing: a walker runs one of their tasks at a time, and waits for the store in each.

Twelve million tiny files into a directory, three times in turn with the [baseline](baseline.md): 12.0, 11.7 and 11.7 s against 11.3, 11.5 and 11.5. That is 1.02, where 0.95 was the aim, though the machine's CPU time is 0.96.
The walk takes 8.9 s, the flatten 1.1, the audit 0.9 and the sums 0.4.

## The audit writes the twins

A task takes the key range of whole segments. It fetches each with one request, audits from those bytes, and only then stores them as the twin. So the audit still reads what is *stored*, and no twin is made of a block that has failed authentication.
The lead cuts at the table's entries, and a task that gets a list cuts again at its segments. An audit after a repair asks first whether a twin is there. Twins of segments that a repair has merged away go with the run's other leftovers.

| Option | Why not |
|---|---|
| The flatten writes both copies | It saves the same read. But the twin would not be of bytes that were read back, and a repair would leave more over. |
| The same in a night, or with `--full` | A fold may rewrite a quarter of the rows after their audit. A night's new segments are few. |

## Each name lies in a directory

The audit looked up the record of every directory that has names. That read the directories' part of the objects again: a tenth of it in simfs, and all of it where files' ids lie between their directories'.
The first audit now leaves a mark in the table that the check for cycles scans anyway. That check can only count what is wrong, so if it finds anything, a second audit makes the lookups and says where.
A sum of hashes, as for names and backlinks, does not work: a directory's record does not say whether it has entries.

## A walker merges its own layers

A walker that waits for its source writes 1.4 MB every two seconds, so the walk leaves 600 layers, and a merge on S3 takes 64. Jobs merged them in tiers during the walk, which cost no time but read nearly all rows back.
A walker now keeps the bytes of its last layers of up to 3 MiB, and its job gives it the merge of 16 of them. The task is an ordinary merge, so a thief or a successor runs it from the store. The copies end with the stage.

| Option | Result |
|---|---|
| One pass over all 600 layers | Reckoned at 24,000 requests, where the whole run made 13,000. A trial with 256 had tripled the merges' requests. |
| Merging across shards during the walk | It reads the same bytes, and the second lane cannot see a running stage's layers. |
| The job sorts its walkers' rows together | All rows of a machine would pass through one thread. |
| The same in a directory | One pass takes 1,024 layers there, so it would only add a rewrite. |

**It made things worse at first.** The walk's reads fell by 0.5, and the flatten's rose by 0.6. With 48 large and 110 small layers, the rule for two passes saw that "most layers" had to be merged, and rewrote all of them twice. It now compares bytes.

**What is left.** With 16 walkers, the layers that are not yet merged when the walk ends still need a small first pass. Where a walker writes more than 3 MiB a report, nothing has changed.

## The excerpt

The changes during the walk touch nearly every page, so no way of planning the catch-up's lookups can avoid a pass. But the flatten passes every row anyway. The lead copies the rest of the log, tasks list the ids and names in the copies, and the merge writes their rows to a small table.
A key counts as covered only if one task saw rows on both sides of it, so no task needs to know of another. The copies bear the merge's stamp, and are read together with the catalog's later segments, so they never go stale.

| Option | Why not |
|---|---|
| Take the catch-up's cuts before the flatten | It would miss nothing. But linked and large files are read between the two, from the flat catalog, and every change in that time would be late, which costs far more than a lookup. |
| Read only what had been copied anyway, every 10 s | Reckoned to double the misses at this size |

The reading is only a hint: a gap, a silent server or a lost copy costs lookups, and the catch-up reads the same records again. It is skipped for fewer than 128 requests' worth of objects, and where there is a record for every 16 rows.

## The pieces of a merge

On S3 a piece takes up to 1 MiB of each layer, so the flatten has 41 pieces for 16 walkers, each of which fetches, merges and uploads in turn. It takes nearly twice as long as its bytes do.

| Tried | Result | Verdict |
|---|---|---|
| 256 KiB of each layer, and the next piece fetched while one is merged ("Try smaller pieces in merges, two at a time") | With the link at a quarter: 39 s for 32 on the crowded machine, and 8,400 requests for 5,600 | Not taken |
| That slice only where a table would have fewer than eight pieces | The sums' merges: 2.7 s for 3.6 in the same pair of runs, and 170 more requests | Taken |
| The audit's tasks of one walker fetch in turn, so that the first twin leaves sooner | 22 s for 25, likewise | Taken |

About a quarter of the flatten's requests, by reckoning, are for indexes, which each walker fetches for itself. The task that cuts the pieces could hand on their blocks' places. That was [built later](merges-that-the-run-waits-for.md).

## CPU

The profile of a first backup into a directory is flat: zstd 20%, the allocator 11%, copying 6%, the kernel 7%, sorting 5%. Shares are of 3 million files, against zstd's.

| Tried | Gain | Verdict |
|---|---|---|
| A flat map for the postings | 0.5% | Taken |
| pdqsort with a comparison that has no branch | 0.8% | Not taken: three times the code |
| Varints pushed byte by byte | A tenth to a third of encoding in a loop of its own, so under 1% | Not taken |
| zstd's level -1 for the tables' blocks | The same size on simfs's rows, 8% less time to pack and a third less to unpack: 2% | Not taken: simfs's names are random, and real ones are text. |
| Level -3 or -7 for the walk's layers, which are rewritten | 27% or 42% less time to pack, for 12% or 40% more bytes | Not taken: layers that overlap no other would stay so. |

**A trap.** A build without link-time optimisation compiles the command line unoptimised, and its copies of inline functions win at the link. Such a build took 27 µs a file where another took 17.
