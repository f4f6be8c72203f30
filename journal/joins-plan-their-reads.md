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
| `scanKeys()` finds its keys' blocks in the indexes, and fetches 2 MiB of them at a time, 32 requests side by side. Blocks up to 32 KiB apart share a request. It is an ordinary cursor otherwise, so a wrong plan costs only requests. | `table/read_plan.h`; every join of the catch-up, the summaries, the audit's reads of the base, the sums |
| A *scattered* lookup fetches its block alone. The fourth to miss one page fetches the page, so a dense run of lookups costs four requests a page at most. Restores and browsing keep their pages, since their next lookup is near. | `expectScatteredLookups()`, in the catch-up and a night's audit |
| Climbs fetch a level of all their ways at once. | `CatalogView::prefetchWaysUp()`: tidying, arbitration, guard |
| The guard asks tonight's rows first. A file that the night has not read holds no late bytes, and most suspects are such. | `catchup/guard.cpp` |
| Following copies the base's rows for the audit, as the refresh does. | `catchup/departures.cpp` |
| A join's task has at least 512 rows, not 8, and a night's audit 16,384. Tasks were small so that many waited for the store at once. Each further walker only fetches the night's small layers once more. | `catchup/worker.cpp`, `catalog/audit.cpp` |

## Measured

16 million tiny files in simfs, MinIO behind 20 ms and 45 MB/s, 16 walkers on 4 cores of a crowded machine. 1% changed in the day, 66 changes a second during the run, no rolling rescan. A *catalog* is 880 MB.
The nights followed each other in one repository, so each had other changes and older layers. One night each; the day's join alone varies from 0.35 to 0.53 catalogs between them. Seconds are mostly the link's. Gaps were joined up to 64 KiB.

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

**Small segments.** A segment of up to 2 MiB was one page, so each walker that met a night's seven small layers fetched 7 MB, for a few rows. That was 0.27 of the last column's 0.93 catalogs. Such a segment now is a page like
any other: blocks first, and all of it at the fourth miss. Later nights, in another repository, read 0.90 and 0.68 catalogs for 1%, and 0.26 to 0.30 for 0.1%. The draws differ by more than this gains.

**The gap.** The first guess was 64 KiB, from nights that each had another draw. That misled, since one draw of 0.1% reads 0.09 catalogs and the next 0.30. So the planner was made to count, for the same blocks, what each gap would cost:

| Catalogs; requests, of the joins alone | 0 | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|---|
| 0.1% changed | 0.10; 8,890 | 0.13; 5,698 | 0.17; 4,233 | 0.25; 2,704 | 0.35; 1,751 |
| 0.1%, another draw | 0.08; 7,458 | 0.11; 4,869 | 0.14; 3,763 | 0.20; 2,544 | 0.29; 1,667 |
| 1% changed, under churn | 0.24; 13,832 | 0.31; 6,915 | 0.37; 4,640 | 0.47; 2,711 | 0.54; 2,039 |

There is no knee, only a price. With 32 KiB that night of 1% makes about 5,900 requests in all, which leaves the rolling rescan 3,000 of the 8,900 that 0.6.0 made. It values a request at far less than the megabyte that sizes merges and pages.
That figure is what a waiting cursor loses, and a planned request waits beside 31 others. On a store that is short of requests and not of bytes, a larger gap would be better.

**A gap that follows the density.** In the floor's night the stages wait for requests: 10,800 of them fill the link for 38 s of 53. So a batch now bridges its narrowest gaps first, up to 128 KiB, for as long as they add less than four fifths to its blocks.
By the table, that leaves a night of 0.1% as it was, and saves one of 1% a quarter of its joins' requests. With 4 million files the day's objects took 787 reads for 1,064, and 0.46 catalogs for 0.41.

**With all of it,** and the rolling rescan beside the night: 8 million files, 8 walkers, the same crowded machine. A default night under churn read 1.02 catalogs with 5,881 requests, and the stages after the names took 11 s.
Four quiet nights of 0.1% followed, with 0.31, 0.20, 0.21 and 0.12 catalogs. The first still had changes of the churn to take. The judge agreed with the last snapshot.

## What failed, or was not built

- **Smaller pages for everybody,** as the first trial had it (128 KiB: 1.64 catalogs for 3.4). A restore would make four times the requests, one after another.
- **Reading ahead for long rows, at first.** It asked whether the missing block began where the last window ended. But a window ends in the middle of a block, so 3.7 MB took 94 requests. The table's test found it.
- **Holding the audit's uncopied changes in memory,** to save reading them twice. One file can have millions of rows.
- **Leaving a late mover's row unwritten** where it stands anyway. That would spare the audit a lookup in the names for each, its largest item now. But the stamp of that row tells the seal that the night has seen the name.
- **Merging the night's layers after the refresh,** so that later stages meet one. It costs a stage, and saves only what single blocks from small segments save too.

## A night that is bound by the CPU

10% of 12 million files changed, in a directory store in memory, on 32 idle cores. With the plans it took 4.48, 4.77 and 4.82 s, and the [baseline](baseline.md) 4.64, 4.86 and 5.47. Of that, 0.8 s is the wait for the guard's second,
1.8 s the objects, 0.3 s a merge of the changed names and 0.6 s their lookups. The profile is flat, at about 30 µs for each changed file, of which zstd has a fifth.

| Trial, three runs each | Result |
|---|---|
| Read scratch tables up to a depth of 128, not 48 | No gain: the changed names lie deeper still |
| Fewer captures in flight, for warmer stacks: a quarter; an eighth | The objects took 2.06 s for 1.95; 2.37 |
| Joins four times as large | No gain |
| **Capture known files in batches,** with no fiber for each | The night's user CPU fell from 7.8 and 8.2 s to 7.1 and 6.6 s (200,000 changes, a crowded machine, two runs each). Only simfs takes batches. |
| **Cut that merge into up to eight pieces** in a directory too. By its number of layers it gets only two or three. | No gain: it still took 0.3 s. So either the pieces are not its limit, or the table is too small for even those. |

With both, and with the window that had meanwhile become the default, the night took 4.68, 4.74 and 4.87 s, and the baseline 4.40, 4.46 and 4.77. User CPU had fallen from 49 to 43 s, but the kernel's had risen from 9 to 13,
and the objects took 2.06 s. The full run, which has no such batches, had slowed from 12.0 to 13.3 s too. The causes were not separated. **So this night is no faster than the baseline.**

The first profile showed `std::string::_M_data` as a function, and nearly twice the CPU. A build without `SHEAF_LTO` [links unoptimised copies](restore-speed.md) of inline functions.

## What is left

- The day's join fetches the gaps between near blocks, a third of its bytes.
- A join spawns its captures only when it ends, so on a slow link the source waits for the first seconds of the stage.
- Once older nights have been merged with tonight's rows, the audit scans those too.
