# An old ledger cost an open backup all of its work

**Found by** a tester of clusters and a tester of upkeep.

**How it showed.** With the ledger of the day before, `prune` deleted all that a stopped first backup had saved, and exited with 0. `backup --make-view` brought its run back, replaced it, and never released its view. Through a ledger that `rebuild-ledger` had replaced, `abort` deleted the live run's checkpoints, and `join` published it.

**Cause.** Only snapshots made a ledger count as old. The resume points were asked by `backup`, late, and by `erase`. There were four gates, and `abort` and `join` passed half of one.

**Fix.** `admit` is the one gate. It holds the ledger against the store's note, the snapshots and the resume points. It brings a forgotten backup back rather than refusing, since that needs no operator. `prune` also keeps every run that has points, for a ledger that goes back after the gate. A lead asks whether its ledger is still the repository's before each point, and so before each deletion, and before it publishes.

The same mistake was in more places:

- An old ledger with an earlier run still open hid the points of the next, and that run's end removed them. A run's record now names the runs before it, and points go only if the record shows the end of their run. A counter could not do that, since it starts again in a new ledger.
- A lead that was about to publish did so on the ledger that had gone back, and the run stayed open beside its snapshot. Once `forget` had taken its base, it never ended (2 of about 1,500 seeds). Now an open run whose snapshot is listed is ended.
- `rebuild-ledger` gave up a run that a lead had brought back at that very moment (1 of 1,200 seeds). It now gives up none that has points. Nor does it take an open one out of the ledger for a moment, in which a tester saw its command release the view.
- Two `rebuild-ledger`s at once could leave a ledger that was refused, since the lesser note could be swapped in last.

**Cost.** A command that writes lists `resume/`, and reads the newest point of each open backup. `hold` and `copy` now refuse a ledger that lacks a snapshot.

**Tests.** `test_old_ledger.py`. `simulate old-ledger` puts any earlier ledger back at any of its writes, beside living jobs, and then gives a command: 14 of its first 60 seeds fail on 0.5.0.
