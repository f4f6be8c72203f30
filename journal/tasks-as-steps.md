# Tasks are short steps, and stages talk through tables

**The problem.** Any prefix of a walker's stream must be consistent while hundreds of its tasks are in flight, and a
task must be splittable for thieves. The first plan had long tasks with progress records, split on demand.

**Option 1: long tasks.** Each kind needs `save`, `split` and `resume`, and a steal must interrupt a running task at a
safe point. Backup, catch-up, restore, check and prune have over 30 kinds between them. Not built.

**Option 2, chosen: a task is one bounded step that returns its successors.** Its rows, counters and successors are
committed together when it returns, or not at all. Large work returns its pieces at once. The engine then needs no hook
for splitting: thieves take from the queue. A task that is born and finished between two reports never reaches the
daemon, so the daemon's work follows the depth of the queues and not the number of directories.

The price is that a step keeps nothing open: each range of a big directory opens it again, and each range of a table
builds its cursors again. On a directory store that is noise. On S3 it was not: see [scale.md](scale.md).

**Stealing takes every second task, not the older half.** With pieces spawned by halving, a queue holds 1/2, 1/4, 1/8 …
of the work, oldest first. Its older half is nearly all of it, and the victim would be the next thief. Every second task
is two thirds.

**Per-file state crosses stages only as sorted tables.** The highest stamp wins, and equal stamps have a fixed winner, so
a row that is written twice falls together and a task may run twice. That one rule makes resume, takeover and the
catch-up's external sorts the same mechanism.

**Where the daemon sits.** A walker names its own packs, since a row must say where its bytes are before the daemon has
seen them. The daemon applies reports in the order of arrival. A checkpoint copies that state, and waits for every
object received before the copy. Waiting for each walker's objects apart was rejected: a stolen task ties two walkers'
streams together, and a checkpoint could hold the thief's result without the victim's hand-over.
