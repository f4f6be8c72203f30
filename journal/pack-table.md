# One table says where packs lie

**The problem.** Prune gave each surviving pack an object of its own under `moved/`, and so did `copy`. With a fifth of 300,000 files deleted at random, 33 bundles became 190 objects.
Each later night made 5 GETs and a listing for each of them, each prune a GET, and each check 5 GETs and a listing. One bundle that had gone made the next night read all of its catalog,
which happened on 96% of the nights of a played year. And since every bundle was held to 15% by itself, prune rewrote 1.8 times what the nights stored.

## The table is a union of facts

A row says "this object holds a copy of this pack". Every copy holds all that any snapshot needs, so a row is right for as long as its object exists, and no two rows conflict.

| Option | Why not, or why |
|---|---|
| One root, swapped in the ledger | Readers have no ledger, and a prune's run lies outside the repository |
| One root, written by a conditional put | Not every store has one |
| A new root for each run whose packs have moved | A night and a restore would still ask for 200 tables after 200 nights |
| Roots that share segments | One prune deletes a segment that another's unwritten root is about to name |
| **Layers, each with segments of its own** | Prune, copy and a repair only add. A layer goes once a newer one has its rows, so two prunes that merge the same layers leave two right ones. |

Prune takes each finished run's table into a layer, and merges a layer unless it has twice the rows of all smaller ones.

## A joined bundle says what it holds

The hard case is a bundle without rows. Its writer may be dead, or paused just before it deletes the old copies, or the listing may have missed its layer.

| Option | Why not, or why |
|---|---|
| Delete it after a grace time | A clock would decide what is true |
| Fence its writer, as for a backup's run | Two prunes would stop each other. And "it has no root" proves nothing once roots are merged away. |
| **End each such bundle in an index** | Prune reads it, and treats the packs as any other copies. The old proof holds unchanged: a copy goes only for a later one that was read. A killed prune's work is taken up, and a lost layer is written anew. |

The simulator has the first of those as a planted bug, and catches it in 7 of 400 seeds. Only a layer's segments need the fence, and losing that race costs no contents.

A pull numbers its copies by the clock, and prune adds one. So what an aborted pull has left, and whatever a paused prune makes of it, is never later than what a published snapshot reads.

## A night follows the farewells

A night checks that the objects which its last snapshot needed are there. It could not tell a pruned one from a lost one but by looking for every pack.
Counting the uses of each bundle in the audit would do it, at a lookup for each file that dies. Instead prune writes a row for each object that it removes, with its successors, before it removes a bundle that is in use.
The night swaps those in. Farewells last 31 days; without one, the old scan still gives the right answer.

One listing then runs over the folders of all runs, and skips to what is sought next. All joined bundles of a source share a folder.

## Long tasks

A bundle is one upload, so it is one task, where the engine wants tasks of a second. Closing it after some seconds would leave more objects on a slow store than there were before.
So a task may say that it has made progress, which counts as a finished task does.

## A lost bundle

A restore looked for each file of a lost bundle anew, with listings: 45,000 requests for 85. The finder now searches once for each lost object, and the answer stands for 10 s.
The wait for a lagging listing asks at doubling intervals, 7 times for 60. The first version marked nothing as searched, since its second look skipped the run's table: a test that counts requests showed 5,097 for 98.

## What a night still asks

The first played year showed `seal/packs` growing from 21 requests to 101 by night 200. A file that had only got new attributes made the night probe its old bundle, though the table of needed objects covers that.
Without those probes the stage goes from 15 to 40. Where most of `packs/` belongs to other sources, one listing over all runs would be a long series of pages, so the night then lists its own runs side by side.
That is one request for each earlier night that still has a bundle. Putting a backup's bundles on its source's shelf would end it, and was not built.

## The limit

A model of 100,000 files, with 1% changed each night and bundles of 1,000, gave the bytes rewritten over those stored, in the first and the third year.

| Rule | 30 daily and 12 monthly: even | The same, Zipf | 30 daily alone: even | The same, Zipf |
|---|---|---|---|---|
| Each bundle to 15%, as before | 0.54, 2.78 | 2.03, 3.63 | 4.88, 5.38 | 4.53, 5.01 |
| The whole to 15%, emptiest first | 0.01, 0.85 | 0.31, 1.55 | 1.61, 1.84 | 1.68, 1.95 |
| **The whole to 22%** | 0.00, 0.33 | 0.20, 0.88 | 0.89, 1.06 | 0.99, 1.22 |
| The same, weighing age as a log-structured filesystem does | 0.00, 0.49 | 0.22, 1.06 | 0.91, 1.08 | 0.83, 0.99 |
| The whole to 33% | 0.00, 0.09 | 0.06, 0.62 | 0.40, 0.51 | 0.50, 0.66 |

22% is the most that stays under 1.3 times the live bytes. Weighing age wins in one column of four, so it was not built. Keeping old survivors apart from young ones gains only 0.01; it is one comparison, and stayed.
Where bytes die evenly and no monthly snapshot holds them, no choice of bundles gets under about 1 within that space. Only a higher `--max-unused` does.

## Measured

All on one MinIO, by the `stages` of the summaries, one run each, and judged. The machine was overloaded, so no seconds are given.

| 300,000 `small` files, a fifth deleted, `--max-unused 0` | 0.4.0 | Now |
|---|---|---|
| Objects of contents, before and after | 33, 190 | 23, 9 |
| MB read, written and freed | 4,572; 2,032; 508 | 4,646; 2,060; 511 |
| An idle night's requests: before, the next, later | 6 more for each pack | 48, 88, 53 |
| An idle prune's, before and after | 1 more for each pack | 77, 69 |
| A check's, before and after | 6 more for each pack | 137, 168 |

| A prune each night | Nights | Rewritten over stored | Contents over live | A night's requests, last over first | Its CPU |
|---|---|---|---|---|---|
| 50,000 `small`, 1% a night, 30 daily and 12 monthly; with the needless probes | 365 | 0.004 | 1.24 at night 360 | 2.0 at night 200 | 1.0 |
| 200,000 `tiny`, the same; without them | 200 | 0.006 | 1.06 | 1.4 | 1.3 |
| 20,000 `small`, 5% a night, the last 3 kept | 80 | 1.5; 1.2 in the last 30 | 1.28 | 1.3 | 1.0 |

No night read its catalog for packs. The first two rows never reach the limit, since the monthly snapshots hold most of what changes; the model's third year is the better guide.
A restore of 20,000 files takes 90 requests. Past a lost bundle it takes 140, or 164 with the wait for listings.

## Not built: a prune that reads what changed

Each prune still reads every kept catalog. A list of deaths may choose bundles, but only the full mark may justify a deletion, so all that such a list can safely do is tell prune that a mark is not worth it yet.
That would leave wholly dead bundles for weeks, which a user with a full disk does not expect. The next step is a mark for each key range of the catalog, stored, and reused while no snapshot's list for that range has come or gone.

## Counted again before 0.5.0

One run each, on a machine with four times as much work as cores, so only the counts say much.

| Benchmark | Result |
|---|---|
| `pruning --scale 0.5` | 16 objects become 4. An idle night then makes 24 reads, where it made 21. The benchmark had been failing unseen: a fifth is under the default limit, so it now gives `--max-unused 0`. |
| `ageing --scale 0.1`, 200 nights | A night makes 1.16 times the reads and 1.63 times the listings, for the same CPU. Prunes write 0.008 of what nights store. `check` reads 3.06 catalogs. |
| `rolling` | A default night reads 2.1 to 2.5 catalogs |
| `lead` | 364,578 segments, with one lead. No process passes 211 MiB. |
| `segments` | An idle night over 73,936 makes 351 reads and 176 listings, in 15 s at worst. A walker holds 32 MiB. |

Prune's own reading grew 6.2 times in those 200 nights, with the snapshots that it keeps. Reading each kept row is its proof, so that was left.
