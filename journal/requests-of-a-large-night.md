# The requests of a large night

**The problem.** A night at [1.2 billion files](where-the-time-goes.md) made 1.1 million reads of a store that gives 5,000 a second, however small. So each costs as much as 860 KB. The night may read at most 100 GB, and had read 107.

**The roofline.** The objects take 57 GB and the names 11. One pass and the rolling rescan's sixth are 80 GB in about 30,000 requests: 19 s. A late change outside the busy places needs a block in some stage, and those lie 500 KB apart.
To read over them would be a second pass. So within 100 GB, each such change costs at least one request, and the question is how many more.

## The shape, on one machine

40 million tiny files on 32 metadata servers, saved under churn. Then 400,000 changes, and 35,000 late ones between the night's objects and its names, with 300 a second after that. 8 walkers, and a directory store that claimed S3's cost for a request.
A temporary patch wrote each read with its stage, its table and its stack. Each run began from a copy of the same repository and filesystem.

| Reads | Objects | Following | Ranking | Files | Tidying | Audit | All; GB |
|---|---|---|---|---|---|---|---|
| Here, times 30 | 238,000 | 140,000 | 34,000 | 60,000 | 90,000 | 201,000 | 928,000; 103 |
| At full size | 364,000 | 139,000 | 47,000 | 104,000 | 73,000 | 150,000 | 1,160,000; 107 |

**The number of servers matters,** since it splits each run of changes: with 32, the gaps of the day's join are 30 to 250 KB. The scene has no outage, and too few findings to show the cost of striking them.

## What was built

Each row is read off the lookups that the change acts on.

| Change | Reads | MB |
|---|---|---|
| A stage with a key for each block of its table bridges all gaps of up to 128 KiB. | 7,260 to 2,020 | 1,469 to 1,786 |
| Following copies the base's name of what has left it. The base has passed its audit, so the backlink tells that row. | The audit's: 2,270 to 110 | 44 to 1 |
| A note of a replaced name asks tonight's rows first, and its directory's record last. | 2,070 to 400 | 215 to 25 |
| Tidying climbs from no file that may be nameless. | 2,130 to 750 | 26 to 14 |
| A file's second round of arbitration prefetches nothing. | The stage: 2,020 to 1,010–1,410 | 37 to 23 |
| A file that is tried again keeps its record, unless a later row has replaced it. | In its test, of 20 files: 22 to 1. At full size they had made 111,000. | |
| Over 262,144 findings are merged before they are struck, and their lookups fetch single blocks. | Not measured. At full size that stage had made 37,000. | |
| **The night, two runs each** | **30,900 and 31,500, to 20,600 and 20,700** | **3,430 and 3,500, to 3,560 and 3,670** |

So the reads fell by a third, where the aim was several times, and the bytes rose by 4%. The late changes differ from run to run. Three nights of 0.1% read 0.27, 0.23 and 0.26 catalogs, before and after alike, in 13,000 requests.

**The gap.** No rule within one join can serve both aims: the busy fifth of a night of 0.1% is as dense as the quiet rest of a night of 1%. So the stage's number of keys decides. The same trace, by the widest gap that is bridged:

| Gap | As it was | 64 KiB | 128 KiB | 256 KiB | 512 KiB |
|---|---|---|---|---|---|
| The day's objects: gaps left; MB added | 6,300 | 2,700; 165 | 880; 330 | 175; 450 | 12; 510 |
| Following | 3,500 | 3,370; 8 | 2,750; 66 | 1,930; 220 | 1,140; 520 |

Every column saves this store time. The bound of 100 GB is why the day stops at 128 KiB, and following has no wider gap.

## Merges

| Found | Change | Gain |
|---|---|---|
| At full size, thinning and flattening made 570,000 reads of 200 KB. A first pass is many merges of 64 layers, each of which took itself for small. | A merge of over 6 GB takes up to 1 MiB of each layer, in pieces of up to 96 MiB. | Half of the reads or fewer, by reckoning and in its test. With such pieces forced, the largest process had 272 MB. |
| [The merges between rounds](merges-that-the-run-waits-for.md) took 3.4 s for 171 reads, which is 20 ms each. A cursor fetched the first segment of every chain at once, and the others in turn. | All are fetched side by side. | In its test, 120 small segments take under 30 round trips for 113. |

**A wrong guess, twice.** That merge was again put down to rows that take no bytes, since a trace showed one busy walker. But the machine was crowded, and the table had 545,000 rows, not 6 million.

## What failed, or was not built

| Option | Why not |
|---|---|
| Plan the audit's climbs from moved directories ("Try planning the audit's climbs from moved directories") | 17 MB for 103, but 1,970 reads for 1,100. Only 235 of those places differ: every walker climbs the same upper levels. |
| One join for each level of a whole stage | It would save those repeats, about 1,500 of the 20,600, and cost a stage for each level. Most late lookups are of the first level, where no two changes share a page. |
| Hand each task its indexes | They are a seventh of the reads that are left. |
| Follow by the names, which are a sixth of the objects' size | By reckoning 1,200 reads for 3,900, but 200 MB for 110. |
| Leave alone a late mover that the night has not touched | It would save most of following, which is a quarter of what is left. But it needs a proof that the base was right about that name, under every rule that carries work over. |
| Round a first pass's pieces up | They do round down, from 16 MB to 9: its reads take 115 to 175 KB, not 256. That is worth 0.7 s of 106 with 16 million files, and was not timed. |
| Remove the scratch objects sooner or later | At full size that is 36,000 removals in 16 s, after the snapshot is saved. Anything else changes who may delete. |
