# A catalog is four layers deep, and is folded one key range a night

**The problem.** A night reads every layer where it has changes. [Layers](merges-and-requests.md#nights) could lie eight deep, and grow as large as the catalog before one merge rewrote all of it. So an old repository's night made twice the
requests of its first, and one night in about a hundred wrote the whole catalog and its twins.

**Options.** A model of one table: 40,000 rows, of which 1% change each night, for 365 nights. It is `Fold.KeepsATableSmallAndNoNightRewritesMuchOfIt` with other settings. "Written" is over the changed bytes, and the other two over
the table's first size.

| Changes | Depth | Whole merges: written; worst night; largest table | With folds |
|---|---|---|---|
| All over | 8 | 4.1; 1.10; 2.15 | 6.2; 0.40; 1.36 |
| | 5 | 5.3; 1.10; 2.13 | 6.9; 0.32; 1.36 |
| | **4** | 7.7; 1.09; 2.12 | **7.9; 0.35; 1.36** |
| | 3 | 17.0; 1.10; 2.13 | 11.2; 0.39; 1.36 |
| In 40% of the keys | 8 | 3.3; 0.45; 1.88 | 4.7; 0.23; 1.30 |
| | **4** | 8.2; 0.45; 1.86 | **6.1; 0.24; 1.29** |
| | 3 | 23.8; 0.45; 1.85 | 9.7; 0.28; 1.29 |

At depth 4 folds cost nothing in writes, and cap both the table and the worst night. Depth 3 costs half as much again.

**The rule.** Once the upper layers exceed a quarter of the largest, and 4 MiB, the lead cuts them into 16 equal parts by their indexes. It takes the four neighbours that lie over the least of the largest layer, and merges that key range
of all layers. What an entry holds outside of the range stays in its layer. Ranges that were folded lately are thin, so the folds go round without a cursor, and keys that never change are never rewritten.

A fold comes after the audit. Before it, the audit would read the whole folded range, since that holds tonight's rows.

**Through the commands:** `./dev bench layers`, 200 nights of 1% in 2 million files on MinIO, with 8 cores. One run each. The requests leave out `seal/packs`, which follows the runs that are kept.

| | Depth 8, whole merges | Depth 4, folds |
|---|---|---|
| Requests of night 1 | 300 | 318 |
| The week to night 7; 30; 100; 200 | 390; 453; 620; 608 | 350; 415; 519; 571 |
| Night 200; the worst night | 544; 1,056 | 549; 756 |
| MB written: the mean; the worst night | 9.1; 154 | 14.9; 70 |

The builds also differ by changes to `seal/packs`. With that stage, night 200 makes 1.7 times the requests of night 1.

**The goal of 1.2 times is missed.** By stage, nights 41 to 48 against night 1: the refresh of objects 175 reads for 87, planning 40 for 21, and publishing 25 listings for 8. Nights 3 and 4 already have 126 in the refresh. A task pays at
least one request for each layer, so the floor at depth 4 is three more for each task, on the four or five that it makes. Only tasks that span more pages would lower that share, and a large catalog has those: up to 48 pages a task.
That was not measured over 200 nights.

**Tried, with no gain:** keeping the other carried tables at depth 4 too. Nights 41 to 48 made 478 requests, against 474.

**A first walk is now always flattened**, unless its objects are under 2 MiB. It used to stay at up to three equal layers, which the folds would have spent the next weeks on. The segments of one sort are one layer too.
