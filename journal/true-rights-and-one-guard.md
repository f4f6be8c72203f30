# True rights, and one guard

**The problem.** A live scan reads a directory's rights and a file's bytes at different moments, so a snapshot can show a secret at an open path. Release 0.6.0 answered that by saving doubtful entries `closed`: for their owner alone, with no ACL, and sometimes as root's. The true rights were stored nowhere. Scenes on the real programs showed that this struck plain use:

| Scene | Entries with wrong rights |
|---|---|
| A job's folder moves from `running` to `done`, both 2770. The night is `complete`. | 20 of 20 |
| A gap in the log, and then a deadline | 147 to 159 of 900 |
| `abort --keep` | 900 of 900 |
| A server is down | 394 to 434 |

tar 1.34, rsync 3.5.0 and restic 0.18.1 all restore such a secret readable by others, and none of them alters a mode.

## No whole fix exists

Two busy directories above a file can be closed in turn, so that each is open whenever the backup looks. [The checked proof](limits-without-a-fix.md#private-bytes-at-an-open-path) has both histories. A rule that is safe there closes or omits every file below busy directories.

An untouched file that is held open, below a directory whose server is down, answers as one that was moved into a home and written under a slow clock. Its true bytes and mode are promised.

## The options

A census played 33,600 nights in memory, with four users whose names and rights change frantically. It counted the first three designs.

| Nights | Closing, as in 0.6.0 | No guard | One guard |
|---|---|---|---|
| With rights that an entry never had | 6,588 | 0 | **0** |
| That leak | 572 | 1,918 | 1,372 |
| That leak, of 10,400 with a log and live changes | 53 | 870 | 328 |
| That leak, of 1,600 with a lasting log and no fault | 2 | 193 | 43 |

Closing stopped 70% of the leaking nights, and spoilt five nights for each that it saved. The one guard left no untouched file out. Of its 43 leaks, those that were traced came from hard links, and from directories that were opened or removed later.

| Rejected | Why |
|---|---|
| The narrower of two readings of a directory, as the only rule | Leaks under live changes fell only from 1,865 to 1,771. |
| Holding back whatever may have been written, as 0.5.0 did | It omits untouched files. |
| Closing at restore | It keeps the mechanism and both its faults. |
| [A witness for open rights](a-witness-for-open-rights.md) | It excused the histories above, and closed entries without cause. |

**The rule: a backup never alters rights, and acts only on what it has seen.** [The manual](../docs/churn.md#rights-and-private-bytes) lists the cases.

## The guard

`backup/catchup/guard.cpp` holds back a file that was written during the run, and has gone behind a private directory.

**A time alone is no evidence on a server.** With a file clock a minute ahead, the first trial left 20 of 20 untouched files out of a `complete` night. No log records writes either. So it takes a late birth, open or close in the log, and also a time within the run by the log's clock. If the files' clock is a minute behind the log's, 298 of 300 secrets leak. If it is ahead, a file that was written that shortly before the run and is closed during it is held back.

**Private is relative.** The trial took any directory that is not open to all for private, which is most of a site. Now it must shut out somebody whom the old way lets in, so `running` to `done` holds nothing back.

**Its cost follows late writes.** The suspects have a table of their own, and without one the stage is skipped. The trial took about two lookups for each suspect, plus uncached ancestors: 607 to 2,400 for 300 files, and 6,222 for 3,000.

**Each directory is looked up once in a task.** At first each written file climbed by itself through every place that its directories had had during the run. The frantic seeds showed it: some took 4 to 5 s of CPU where most take under 0.1, and 1,000 seeds of `Churn.KeepsThePromises` took over 500 s. A job that moves many files into one new directory would have cost a call to the source for each. `Guard::passageOf` keeps what it has found.

### The first second

Times are whole seconds. If the first cut shares one with the run's start, a write after the cut looks like one before the run.

| Option | Result |
|---|---|
| No wait, and that second counts as before the run | 136 of 300 secrets leaked. |
| Always wait a second | A first backup of 14,000 files in nights of 4 s was not done after 22 nights. |
| No wait, and a file counts if it is dated in the second of its own late open | Built, and wrong. The scenes passed, but 6 of 1,000 seeds held back a file that was written just before the run, and only opened during it. |
| Take the cuts again if a suspect is dated in that second | Not built. The guard runs after arbitration, and new cuts must come before it. A log that stands still is [cut again for any late record](wake-ups-and-idle-cores.md#the-guards-second). |
| Wait unless the log has been idle, and read the day's records meanwhile | Chosen. That backup takes 11 nights. |

An idle log that knows all handles proves that nothing was written before the run, and the position that showed it serves as the first cut. To ask once more cost three of twenty calls in a test of very short nights, which then never ended. On Lustre the same question took 38 seeks where 36 is the bound, and each seek scans the log. So Lustre waits, as it did before.

## Three leaks that true rights mend

The guard alone let three earlier scenes leak. None needed invented rights, or cost an untouched file.

**Without a log, a project moves into a private home.** The plan was to hold its new files back. But no clock on a server can tell which are new, and the passes may read an untouched file for the first time after the move. So the directory is saved at its new place, which is true and loses nothing (`relist/arbitrate.cpp`). Directories otherwise stay where they were first met, since two moves can form a cycle. This one moves only if every directory above its new place has stood still, so none can.

**A directory is opened by day, and the night does not get to its entries** (`night/older_rights.cpp`). It keeps the last snapshot's rights, as do the opened directories above it. This is only for what is pending. A file that stays busy or unreadable would keep a wrong mode on an untouched directory for good, even in `complete` snapshots. The stage runs only in a night that closes and has seen some directory opened. The note is `closed` with an errno of its own, so what owes the true rights of 0.6.0's entries serves for these too.

**A directory is opened after the cuts.** If the log has a late record of it and no early one, the catalog's rights are those of the snapshot's instant, and it keeps them. That also covers a secret which is rewritten just before, a known leak of 0.6.0. A directory that no backup has seen private has no older rights to keep.

## What stays, and what went

Looking up the ways of changed objects while a [log is silent](silent-servers.md) stays: it invents nothing, and acts on a name that it sees gone. The dated lookup and the root's rights in `SourceInfo` went. They served to notice a directory that was closed between two nights of one rescan, which now counts as one backup.

**Tests.** `Guard.*` in `catchup_test`; `PrivateBytes.*` and `RightsCensus` in `backup_test`.

Three checks changed with this. `Rolling.FindsAndCountsWhatTheLogLeftOutWithinThePeriod` assumed that nights take no time, and now demands the first night's exact second. `simfs judge` accepts `still_changing` for a directory that was opened or got a new owner during the run.
The oracle held the guard to bytes from before cuts that were then taken again. In Lustre's seed 171 a file was born in a private directory, which came out just before the file died and the new cuts fell. That is no old name, so only writes after the last cuts count.
Nor is a name that a file took after the write. In the census's seed 7100226 a newborn file left a private directory, and was saved at its later place, where one user more could read it than ever had. Both are leaks of the kind that no rule here stops.
The census asks the whole oracle only where there is a log. Without one and without openable ids, 2 of 250 seeds listed a file as `vanished` that had lost a name during the run and lived on under another. The promise allows that of a changed file, and the oracle does not.
