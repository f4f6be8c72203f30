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
