# A catch-up whose lookups all miss the cache

**The problem.** The test site's store serves about 4,000 GETs a second, and a request costs as much as a megabyte. The catalog of 1.2
billion files has about 41 GB. So reading one of its tables costs about 10 s, and so do 20,000 point lookups, which each take an index and a
page. Whatever changes while the catch-up reads the source is *late*, and adds to its work.

## On paper

For a walk of nine minutes under 5,000 changes a second. The counts are estimates from the churn's mix and from requests counted at 12 million files.

| Work | Was | Requests | Is |
|---|---|---|---|
| Subtrees that moved behind the walk | Four lookups for each directory | over a million | A lookup only for a directory that has moved |
| Placing late movers | A climb to the root for each | about a million | Nine in ten keep their row |
| Looking for a name's object among the arrivals | An unmerged table, one segment from each report | 20,000 | Merged |
| Unpinning, and dropping dead files | Most of the objects table each | 50,000 each | Outlines |
| A rule on paths | A climb for each name of a night | millions | Only for a name that such a rule could match |
| Refreshing objects; names; the first round of following | One pass each | 15,000 to 50,000 each | The same, in about a thousand tasks |

## Late movers keep their row

The first plan was to make the climbs cheap: fetch the ancestors level by level, in key order, into a small table. It was not built, because
the climbs are mostly needless. If an object never *arrived* late at the place that the catalog holds for it, it was there at the instant between
the cuts: an earlier departure would have been looked up. All such rows were true together, so they form a tree, like the rows of what never moved
("Leave a late mover at the row that it had at the cut", d838235).

In a run of 20 million files, 130 directories and 9,144 files were left to settle, where the late movers had 42,000 places. The one task that holds
directories in memory now gets only those that were looked up after they had moved, or died unread.

## Walks that take the catalog for empty

A known object can lie in an unknown directory only if it was moved or linked there. The exact way to find those, a join for each level of the missed
subtrees, would read much of the catalog several times, and was not built. Instead a hint decides what is looked up, and a wrong hint only reads an
object again. A third of the trials with hazards have a clock that is always wrong. They found two ways in which a second listing broke the catalog: it
overwrote a row whose lookup had failed, and under another path it put a stub over a row.

**The first hint was too cautious** (4b58c0b). It looked up whatever had changed since the walk began or had two links, and all of a directory with a
recent mtime. We had reckoned with 0.2% of the files missed. In the run of 1.2 billion it was 2%, and they took about 200 s, with the store saturated. Small runs
suggest how: a subtree near the root moves during the very rounds that spread the walk. Now the table of arrivals answers for early moves, the ctime
only for late ones, and a first run looks up no small file at all (2113b44).

Nights still took the exact way in a directory that had gained entries, which is every new one. In a night of 1.2 billion files the names took 90 s. Users move
known files into new directories, and each cost a lookup. The table of arrivals now gives their types.
In the rig below, with 5 s of day churn before the night, that stage went from 701 GETs and 289 MB to 212 and 118 MB.

## Outlines

A cursor in place of the point lookups that drop dead files would not have helped: on paper it makes a third of the requests and reads twice the bytes. But the
refresh and the following have already seen those objects. They now note each one's type, links and backlinks, and later stages lay the rows that were
written since over that (baa0196).

## Measured

A hundredth of the site, at ten times the speed: 12 million files in a directory store that claims S3's cost of a request, 4 walkers with a quarter of
their caches, 400 requests or megabytes a second, and 500 changes a second. One run each, on a shared machine. GETs, and MB:

| | Before (efe9376) | After (2ea723f) |
|---|---|---|
| Full run: refreshing | 2,237; 943 | 1,912; 722 |
| following | 1,341; 492 | 664; 365 |
| settling | 3,077; 969 | 528; 196 |
| dropping | 1,267; 523 | 411; 180 |
| Seconds of all four | 35 | 16 |
| A night of 1%: refreshing | 2,268; 922 | 1,195; 621 |
| dropping | 1,469; 470 | 396; 90 |

On a real MinIO, with 20 million files (0.75 GB of catalog) and 16 walkers, such a night's refresh went from 1,706 GETs to 1,204, for 720 MB both times, and its
dropping from 1,047 GETs and 468 MB to 236 and 32 MB.

**A wrong model.** Our first rig shrank the pages to a 32nd and kept the churn in proportion. It showed the passes over tables well, and hid the point lookups,
whose cost depends on their number and not on the size of a page.

## What is left

The lookups below have since become [a block each, not a page](joins-plan-their-reads.md).

- A mover that cannot keep its row still climbs, and so does each new directory if a rule depends on the path.
- Each round of following reads a page for every scattered object that moved during the round before.
- A removed directory costs a lookup in both tables.
