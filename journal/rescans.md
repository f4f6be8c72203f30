# A rescan follows the catalog, not the tree

**The problem.** A rescan compares every object with its last record. With no change it makes about half the requests of a
full run and writes nothing, so it should be the faster. The first one took more than twice the CPU.

All figures are the CPU of Sheaf's processes for 3 million `tiny` files on simfs with 16 metadata servers, one run each.
The machine (32 cores) was shared, at a load of 60 to 70, so wall times meant little.

| Way | µs a file |
|---|---|
| A full run, for comparison | 19.2 to 19.9 |
| Down the tree, one lookup for each file | 45.8 |
| Down the tree, one cursor for up to 64 entries sorted by id | 30.6 |
| **In the catalog's order** (commit d7ec499, "Rescan in the catalog's order where listings give ids") | 12.1 to 13.2 |

**Wrong guess.** We thought that a lookup would be nearly free, because a directory's records share a block. The block was
indeed shared. But each of a thousand fibers built a cursor, started further fibers to load its segments, and waited for the
same block: the profile was context switches and `malloc`, with decompression under 4%. On S3 it would also have been a few
requests for each directory.

**The sweep** cuts the id table into ranges. Each object is captured by its id. Each directory is listed only to compare
names, and an entry whose name and id match costs nothing more. No task waits for a parent, and a directory of 40 million
files is no special case for the records. The ranges are shuffled, since neighbouring ids share a metadata server.

Where requests are dear it still reads too much: 3.5 GB for a catalog of 0.35 GB, in the trial of
[audit-requests.md](audit-requests.md). Its tasks are far smaller than a page, and stealing deals them out one by one.
Two remedies made it worse. On MinIO, with 3 million files, 16 walkers and a catalog of 104 MiB, one run each:

| Way | MiB that MinIO sent |
|---|---|
| As it is: 512 ranges, each divided into small tasks | 488 and 498 |
| Ranges of a few pages, each swept from end to end (commit 0daaba7, "Try sweeping each range of the catalog from end to end") | 936 |
| Ranges of six requests, each divided by the walker that takes it | 1,404 |

We had guessed that larger ranges would keep a page on one walker. With few ranges, most walkers seem to live on stolen pieces of all of
them. Stealing runs of neighbouring tasks is the next thing to try.

The excess is mostly a fixed amount, and not a factor. With 16 walkers, a rescan read 1.04 GB for a catalog of 0.15 GB, and on MinIO 2.06 GB for one of 0.75 GB.
With pages, segments and caches cut to a 32nd, so that the small catalog stands for one of 130 million files, it read 0.19 GB. So we left it.

It needs listings that give ids, and rules that do not depend on paths. Other sources go down the tree, with the cursors.

**Finding deletions** needs a directory's whole listing in name order, and listings come in hash order. Up to 12 MiB one
task sorts it in memory. A larger one goes through a scratch table: 17 bytes an entry stored, for a directory of a million.
Comparing sums of hashes first would spare that on quiet nights, at the price of a second listing on the others. It is not built.

**What a rescan missed must be forgotten before the catch-up.** A directory that moves during the rescan may be seen
nowhere. If its old rows stayed, the catch-up would take it for known, and keep last night's contents under tonight's date.
So nameless objects are dropped first. The old id table stays at hand as a spare, and contents found there are not read again.
The same spare makes a gap during a run cheap: start again from the base, with the abandoned rows as the spare.
