# The audit must read the catalog once

**The problem.** On separate machines, with 100 million files in MinIO, a night's audit took 15 s and its tidying 10 s, where
reading the whole catalog once takes 4. Tasks had been sized for the CPU, at a few hundred changed rows. Many then shared one
page of the catalog, and each walker fetched that page for itself.

**The trial.** A directory store, changed to claim S3's cost of a request and to log each read. 10 million `tiny` files, 32
walkers, a catalog of 352 MiB, and a night of 100,000 changes. One run each.

| Phase | Before: reads, MiB | After | Change |
|---|---|---|---|
| A night's audit | 1,973; 738 | 791; 397 | A task spans six requests' worth of the catalog. The changes are laid over one cursor on the base; before, a second cursor read the same pages as part of the new catalog. A name's directory is looked up only if the base has no entry beside it. |
| A full run's audit | 3,438; 1,129 | 678; 445 | The same size of task |
| A full run's walk, merges and linked files | 7,587; 1,881 | 3,892 to 5,166; 755 | A first walk looks up no earlier record |
| A night's tidying | 507; 219 | 503; 216 | The same size of task, with no effect at this scale |

**Wrong guess.** The first change left the full audit at 1,137 MiB. Its tasks were already a thousandth of the table each, which
we took to be large. For this catalog that is less than one page.

## Reaching every directory

The audit shows that each directory has one name in a directory that exists, which a detached cycle also satisfies. Climbing from each of 120
million directories would read the catalog at random, and going down from the root would take a stage for each level. Neither was built.

Only directories that are parents can lie on a cycle, and they are about a tenth. So the audit, which reads the directories in order anyway, writes each one's parent
to a scratch table. Stages peel off the leaves in key order until a million rows are left or the table no longer halves, and the last stage climbs in what is left.
An incremental needs no stage: a new cycle holds a moved directory, from which it climbs in the catalog, or else only new ones, which it follows in its own rows.
With 10 million files, all of a full run's seal took 1.2 s of 19.2 (12 walkers, load 43).
