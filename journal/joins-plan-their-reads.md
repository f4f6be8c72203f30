# Joins plan their reads, and scattered lookups fetch one block

**The problem.** A night under churn read its catalog 4.5 times in 0.6.0, and 2.5 times without the rolling rescan. Only one of those passes was for the day's 160,000 changes. The rest was for about 6,000 changes *during*
the run: following, guard, tidying and audit each fetched a page of 512 KiB for each such object and its ancestors. A slower night has more late changes, so it fed itself. And 0.1% of the files changed still cost most of a pass,
since a cursor took any gap under a megabyte for a scan, and read 2 MiB ahead.

**The roofline.** A block has about 5 KB and 110 files. A join needs the blocks of its keys, and it knows all of them beforehand. So it should cost the lesser of a request for each cluster and one pass, and should wait for the store
a few times, not once for each page. A late change should cost a block in each stage that needs it.
[An earlier entry](a-night-reads-the-catalog-once.md) called one pass the least for a night of 1%. That holds only for changes that are spread evenly. Changes that come in runs leave more than half of the catalog alone.

## What was built

| Change | Where |
|---|---|
| `scanKeys()` finds its keys' blocks in the indexes, and fetches 2 MiB of them at a time, 32 requests side by side. Blocks up to 64 KiB apart share a request. It is an ordinary cursor otherwise, so a wrong plan costs only requests. | `table/read_plan.h`; every join of the catch-up, the summaries, the audit's reads of the base, the sums |
| A *scattered* lookup fetches its block alone. The fourth to miss one page fetches the page, so a dense run of lookups costs four requests a page at most. Restores and browsing keep their pages, since their next lookup is near. | `expectScatteredLookups()`, in the catch-up and a night's audit |
| Climbs fetch a level of all their ways at once. | `CatalogView::prefetchWaysUp()`: tidying, arbitration, guard |
| The guard asks tonight's rows first. A file that the night has not read holds no late bytes, and most suspects are such. | `catchup/guard.cpp` |
| Following copies the base's rows for the audit, as the refresh does. | `catchup/departures.cpp` |
| A join's task has at least 512 rows, not 8, and a night's audit 16,384. Tasks were small so that many waited for the store at once. Each further walker only fetches the night's small layers once more. | `catchup/worker.cpp`, `catalog/audit.cpp` |

## Measured

16 million tiny files in simfs, MinIO behind 20 ms and 45 MB/s, 16 walkers on 4 cores of a crowded machine. 1% changed in the day, 66 changes a second during the run, no rolling rescan. A *catalog* is 880 MB.
The nights followed each other in one repository, so each had other changes and older layers. One night each; the day's join alone varies from 0.35 to 0.53 catalogs between them. Seconds are mostly the link's.

| Catalogs; reads | Before | Plans, single blocks, larger tasks, guard | Also copies by following, and exact ranges in the audit | Also climbs by levels |
|---|---|---|---|---|
| Objects | 0.84; 1,149 | 0.45; 2,060 | 0.35; 1,913 | 0.43; 1,490 |
| Names | 0.18; 495 | 0.20; 617 | 0.17; 710 | 0.14; 522 |
| Following and ranking | 0.42; 1,074 | 0.05; 636 | 0.04; 592 | 0.08; 752 |
| Arbitration of files | 0.08; 200 | 0.012; 142 | 0.017; 179 | 0.009; 243 |
| Guard | 0.17; 349 | 0.006; 136 | 0.010; 158 | 0.001; 96 |
| Tidying | 0.04; 341 | 0.07; 544 | 0.07; 472 | 0.06; 349 |
| Audit | 0.67; 1,245 | 0.31; 1,899 | 0.19; 1,137 | 0.15; 541 |
| The night | 2.47; 5,316 | 1.21; 6,517 | 0.93; 5,680 | 0.93; 4,441 |
| Seconds | 67 | 50 | 43 | 40 |

The changes of the second column were not built one by one, but they fall on different rows: the day's joins gain by the plans alone, and arbitration by single blocks alone.
Climbing by levels gains the least, a hundredth of a catalog in each of its stages, and the audit's difference in that column is chance. simfs keeps the ids of directories together, so a real filesystem should gain more.

FRESH

**The gap.** Quiet nights with 0.1% changed, each with another draw of changes:

| Blocks share a request up to | 32 KiB | 64 KiB | 128 KiB | 256 KiB | Before |
|---|---|---|---|---|---|
| Catalogs | 0.28 | 0.24 | 0.40 | 0.64 | 1.18 |
| Reads | 4,934 | 2,893 | 2,318 | 1,803 | 1,956 |

64 KiB is the knee. It values a request at far less than the megabyte that sizes merges and pages. That figure is what a waiting cursor loses, and a planned request waits beside 31 others.

## What failed, or was not built

- **Smaller pages for everybody,** as the first trial had it (128 KiB: 1.64 catalogs for 3.4). A restore would make four times the requests, one after another.
- **Reading ahead for long rows, at first.** It asked whether the missing block began where the last window ended. But a window ends in the middle of a block, so 3.7 MB took 94 requests. The table's test found it.
- **Holding the audit's uncopied changes in memory,** to save reading them twice. One file can have millions of rows.
- **Leaving a late mover's row unwritten** where it stands anyway. That would spare the audit a lookup in the names for each, its largest item now. But the stamp of that row tells the seal that the night has seen the name.
- **Merging the night's layers after the refresh,** so that later stages meet one. It costs a stage, and saves only what single blocks from small segments save too.

LARGE

## What is left

- The day's join fetches the gaps between near blocks, about half of its bytes.
- A join spawns its captures only when it ends, so on a slow link the source waits for the first seconds of the stage.
- Once older nights have been merged with tonight's rows, the audit scans those too.
