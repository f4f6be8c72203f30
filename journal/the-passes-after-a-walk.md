# The passes after a walk

**The problem.** After a first walk the source idles, while three stages each read and write the catalog: a first merge that *thins* the layers, the merge that flattens them, and the audit with its twins. With the directories' sums that took 32 s in
[the benchmark](a-benchmark-with-a-network.md), whose whole floor is 32.5, and 270 s [at full size](a-week-at-full-size.md). During the walk the store was two thirds idle.

**The limit.** Its store reads that catalog of 690 MB in 2.0 s, and writes it in 2.85. Sorted rows must be written once the walk is over, and then their twins. The store's copy must be read once, or nothing shows that it is sound. That is 7.7 s. The reading of the walk's layers need not come after it.

**Method.** The benchmark's first backup, with 12.5 million files and 8 walkers, one run each. The machine had three times as many threads as cores, and traces show the walkers awake or in line for a core throughout these stages. So the figures are counts, and **no time on idle cores was measured.**
A request costs that store 2.7 ms.

| Change | Stage | Reads before | After |
|---|---|---|---|
| A job merges every 16 layers beside the walk, and the first merge takes only the small ones | Thin | 3,524 | 246 |
| The same | Flatten | 807 | 1,387 |
| A piece takes 2 MiB of each layer | Flatten | 1,387 | 734 |
| The first audit takes its segments from the run's cache | Audit | 553 | 140, with the lookups that the cache spares by itself |
| The cache fetches what a job has merged, during the walk; and one merge takes 256 layers | Thin and flatten | 835 | 237, and no first merge |
| An input of up to 32 MiB is not merged before a stage reads it | Sums | 247, in 4 or 5 stages | 4, in 2 or 3 |

The store now writes 3.65 GB for 3.97, of which two catalogs come after the walk, not three. About half of that saving is from [smaller blocks](cpu-of-a-file.md).

## Few layers when the walk ends

A walker writes a layer every two seconds. It used to keep the last ones and merge them itself, and the job merged every 64. So each walker left up to 15, a layer of over 3 MiB was never kept, and most rows were thinned, in reads of 128 KiB.
Now the job merges every 16, whoever wrote them. That reads a catalog more while the store is idle, which [we had once refused](merges-that-the-run-waits-for.md#not-built), and the walkers' own copies are gone.

**It failed with eight jobs of one walker.** They steal from each other so often that few shards live for 16 layers: the first merge made 767 reads, and rewrote most of the catalog. But [the cache](../docs/engine.md#the-cache) fetches whole pages of a run's own segments,
so neighbouring pieces share their requests. Where there is one, a merge takes 256 layers at once. A table that is deeper still has its small layers merged first, beside the reading of the log.
Those eight jobs then wrote 3.44 GB for 4.22, and the two merges made 867 reads for 1,349.

| Tried | Result | Verdict |
|---|---|---|
| Pieces of the geometric mean of a sixteenth of the table and a request's worth of each layer ("Merge in tiers of 16 beside the walk, and in large requests after it") | Right without a cache. With 54 layers it leaves 10 pieces for 8 walkers. | Removed. Only a huge merge, or one without a cache, takes large pieces. |
| Tasks of 512 packs in the check of packs, for 4,096 | 124 to 189 reads for 35 to 84, since each walker asks about a bundle for itself | 2,048, with 32 requests at once for 16. The task of 13 s at full size should take 3. |

A first backup also merges its names and objects in one stage now, whatever their size. Taking turns saved room that the twins need anyway.

## The audit

The catch-up fetches most pages of the flat catalog, and the cache holds only what the store has answered in this run. So the audit asks the store for the other pages alone, and still reads what is stored.
A cache's disk may give wrong bytes, so every block and the index are authenticated before a segment becomes a twin. That is about 4% of the audit's CPU.

**Its memory.** Three million directories of one file each took a process to 247 MiB, so [the earlier mend](sums-at-any-size.md#a-first-backup-looks-nothing-up) had done most of the work. But a task's rows still had no bound. Now those of any task become a segment at 16 MiB.

## Planted mistakes

A quarter of the simulator's seeds now charge a request as S3 does, since no other seed had a shard that lived for 256 layers.

| Mistake | Caught by |
|---|---|
| A job drops one of its merges | `tally`, 6 seeds of 200 |
| A task's early segments go to another table | `nights`, 13 of 40. At first none: no task wrote 16 KiB, so with tiny segments the bound is now 1 KiB. |
| Bytes from the cache become a twin unchecked | `FetchSound.PassesOnNoWrongByteOfTheCacheOrTheStore`; `nights`, only 2 of 1,400 |

## Not built

| Option | Reckoned gain | Why not |
|---|---|---|
| Twins are written in the background, beside the catch-up | 1 s | The audit's CPU takes nearly as long as their writing. And each request of the catch-up would wait behind segments of 8 MiB. |
| The audit counts in the flatten, which writes both copies | 2 s of CPU | Nothing would be read back, and the catch-up's changes would need a second kind of audit. |
| No flatten before the catch-up | A pass | At full size each lookup would read 80 layers. |
| The store copies the twins itself | 2.85 s here | Only because this benchmark charges a request by its own bytes. MinIO would do the same work. |
| The check of packs lists the bundles | 3 s at full size | A listing also shows an object that cannot be read. |
| A night's sums in two stages: each task reads its way up to the root | 2 s at full size | Millions of scattered lookups, even from the cache, cost more than the small stages do. |

## What stands in the way

Two writes of the catalog, 5.7 s. And the cores: the flatten takes 23 s of crowded CPU, the audit 24 and the sums 6, which on eight is about as long as those writes. No function has over a sixth of the audit.

The sums still take a stage for each level, so at full size they have five or six, and a merge wherever their input is over 32 MiB. A night's audit, sums and check of packs are in the order that they had.
All reads from the cache pass through a job's one thread, and through two across machines. Nothing here has run on separate machines.
