# A cache for the run

**The problem.** An object store serves a fixed number of requests a second, whatever their size up to about 1 MB. Each stage, in each walker, fetched its scattered blocks anew. A night of `bench/network.py` made 4,700 to 6,900 reads of a catalog of 690 MB, and kept the store busy for over 90% of its time.
One pass in pages of 1 MiB is 660 reads.

## What was built

A walker asks its job for a range of a segment. The job passes that on to the segment's *home*, which it finds by rendezvous hashing over the jobs that the lead has named. The home fetches a page, keeps it sealed, and sends back only the range (`src/engine/cache`).

| `bench/network.py`, one run each, one job of 8 walkers | Reads | MB read | Store busy, s | Seconds | Largest process, MiB |
|---|---|---|---|---|---|
| Quiet night, before | 4,668 | 974 | 60 | 65 | 205 |
| With the cache | 920 | 570 | 15 | 42 | 358 |
| Night under churn, before | 6,857 | 808 | 85 | 92 | 233 |
| With the cache | 1,161 | 709 | 21 | 39 | 331 |
| With the cache, 4 jobs of 2 walkers | 1,432 | 808 | 35 | 46 | 178 |
| Full run, before | 13,439 | 2,569 | 64 | | 289 |
| With the cache, 4 jobs of 2 walkers | 4,176 | 2,500 | 55 | | 322 |

The machine was crowded, so the seconds say little. The runs before also had a build with slower strings, which does not change the counts. The reads include plans and checkpoints, of which 4 jobs have more. The short queue below was never measured apart from the cache.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where do the bytes lie? | At a home for each segment | A cache on each machine reads the catalog once for each. Sending each range of keys back to its machine does not serve ancestors, ranks or the guard, whose lookups are scattered. |
| Who talks to a home? | The job, for all its walkers | Each walker would save a hop, but 16 times as many links would each have to find out that a home is dead. |
| Which port? | The job's one port; a first byte tells the lead's callers from the cache's | A second one would be closed by the firewalls that sites have set up. |
| Do written segments enter? | None of the catalog; [scratch segments](the-cost-of-a-stage.md) came later | The catalog would spare a full run one pass. But a night's audit would no longer show that the store gives back what it was given. |
| A merge's large reads? | They take what is there, and otherwise go to the store | Keeping them would write the catalog to the disk once for each pass. |
| How many reads at the store? | 4 to 32 for each home, so that they take at most three times the least delay | 32 for each walker made queues of seconds. |

**When is a page worth fetching?** At its third miss, or if a quarter of it is wanted. It is also fetched at the first miss if the run has written it, or if most pages of late had three visits. Nights without a rolling rescan, on 3 million files and a catalog of about 165 MB:

| Changed files | Reads before | After | MB before | After |
|---|---|---|---|---|
| 10 | 89 to 95 | 68 to 70 | 2 | 3 to 5 |
| 100 | 181 to 187 | 123 to 124 | 3 | 19 to 23 |
| 1,000 | 586 | 224 | 13 | 104 |
| 10,000 | 826 | 221 | 85 | 151 |

That is right where a request costs a megabyte, and wrong behind a thin link. So a home also compares its quickest large read with its quickest small one. While the large one takes 50 ms more than twice the small, a page of an earlier run needs 32 misses. That was tried only on the virtual clock.

## It is safe to lose

A reader that gets nothing, or bytes that do not open, reads the store, and only then the twin. Verifying a segment does not go through the cache, and cached bytes become a twin only once all are authenticated.

One night each, on 2.5 million files with 1% changed:

| Jobs | Fault | Seconds |
|---|---|---|
| 3 | None; a job is killed; a job is stopped for good | 3.2; 4.7; 5.9 |
| 1 | None; the disk is full; `$TMPDIR` is missing; the disk is frozen | 5.1; 4.2; 5.5; 13.7 |

A frozen disk holds up only the job's end, by at most 10 s. Without a disk a home keeps 32 MiB.

**A slow home** took three tries.

1. A read that had waited 2 s, and four times as long as at most other homes, gave the home up. On a store that was slow for all, that made a fifth more requests, since homes that are asked for nothing new look quick.
2. So the job now first tries one read itself, and leaves the home only if that is four times as quick.
3. The simulator then found a machine 0.28 s away that cost a run 22 s. No read stood out, but every chain of lookups went at its pace. Now its round trip and its own delay at the store count too. On the virtual clock, 240 lookups in a row beside such a home take under 10 s, for 44.
   Over the simulator's slow machines at large, the gain does not show above the noise: with a cache they cost 1 to 2 s in the mean, and without 0.5 to 1.6.

Half of the simulator's seeds have a cache, on disks that are small, stall and flip bits. Two mistakes were planted:

| Mistake | Caught by |
|---|---|
| A reader takes the cache's wrong bytes for damage | 3 of 100 seeds of `tally`, and `RunCache.WrongBytesFromItAreNoDamage` |
| A read of the file ignores that its place has been given away | `RunCache.ADiskOfAnySizeGivesOnlyRightBytes` |

A home hands its count of requests to the job that it answers, since it may have no checkpoint of its own. At first it did so for a ping too, and a lead lost its last requests to idle jobs. `test_stage_costs.py` showed that.

## What is left

- Pages are fetched when they are first wanted. A night that knows it is dense could fetch the names while it works on the objects.
- Uploads, and a merge's large reads, still make long queues at the store.
- A home that comes or goes takes no pages along, so its share is read again.
- The cache has not run on separate machines in these trials.
