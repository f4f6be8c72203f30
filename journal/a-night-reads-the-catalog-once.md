# A night reads the catalog once

**The problem.** A night from the log read its catalog 2.3 times, however little had changed. With 100,000 changes in 100 million files, the audit read 54% of that, the refresh of objects 36%, and that of names 9%.

**The roofline.** A block holds about 150 files, and a request to S3 costs as much as a megabyte. At one change in a thousand files, exact blocks would be a seventh of the bytes in twenty times the requests. So one pass over the pages
with changes is the least, and at the 1% of a real night that is the whole catalog. The reading can follow the changes only if they are fewer than the pages.

**What was built.** The joins of the catch-up copy the base's rows of each changed object and name into two scratch tables (`catalog/base_rows.h`). They are plain rows with a marker, so the audit reads them with the same cursor
as the base. It asks the base for whatever they lack, so a stage that copies nothing only costs time. A row is known to be the base's if the run has written none with its id.

| Option | |
|---|---|
| Store what the audit makes of the rows | Smaller, but the audit lays changes over single rows, and so needs them |
| A second cursor on the base, beside the join's | A cursor that reads ahead bypasses the cache, so each page would be fetched twice |
| Keep each range on one job's disk | Not built. It would save the one pass that is left, at the price of state on the machines. |

The audit now takes the refresh's word for the base. `check` [no longer uses any audit of changes](check-in-one-pass.md), so it would find a wrong copy.

3 million files, 20,000 changes, a catalog of 110 MB, 4 walkers on MinIO. One run each:

| | Before | After |
|---|---|---|
| The audit: GETs; MB | 262; 111 | 138; 13 |
| The night: MB | 198 | 99 |
| Written, MB | 4.1 | 4.9 |

The same 100,000 changes by the log alone, on a quiet machine of 32 cores with MinIO at 20 ms (`./dev bench night`), three nights each:

| Files | Seconds | Of which serial | MB read | Catalogs | CPU s |
|---|---|---|---|---|---|
| 10 million | 5.2, 5.3, 5.6 | 2.2 | 596 to 738 | 1.75 | 11 to 13 |
| 100 million | 7.4, 7.4, 8.0 | 2.6 | 3,158 to 3,352 | 0.86 | 20 to 21 |

That is 1.4 times as long for ten times the files. The fixed seconds help that ratio: the bytes still grow fivefold. The audit still reads 150 to 430 MB, probably since each of 32 walkers fetches the small tables whole.

## The serial seconds

With each request slowed to 200 ms, a proxy's log shows a night as a chain of round trips. A stage costs about nine: three to store its plan, one to read it, three for its checkpoint, one to read that, and its own reading.
On S3 each object [takes three requests](../docs/storage.md), which is most of that.

- Three stages did nothing but merge a few hundred KB. A scratch table of up to 4 MiB is now read up to a depth of 32. That saved three stages of twelve.
- That made another fault plain. A cursor fetched each layer only when it reached that layer's first key, one after another. Small layers are now fetched together: 65 round trips became 54 in the four stages that read most.

What is left is 30 round trips of planning, 38 of concluding, and a join's own pages, which it read one after another until [joins planned their reads](joins-plan-their-reads.md).
