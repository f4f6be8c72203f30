# Three system tests that failed under load

**Found by** repeating the 102 newest system tests that use time, kills or threads, with about 130 runnable threads on 32 cores. Each of these failed once in three rounds.

## A joiner ran a backup before it had its caps

A backup of 101 files under `--max-ops 1` ended in 0.18 s. The command opened its run, and wrote the caps next. In between, a waiting `join` became the lead, and read no caps.
A lead reads them again twice a second, so production would have felt a short burst.

The caps that were given are now written before the run opens. A plain write would let a command that loses the race to open the run change the winner's caps. So it is a swap, made only if no run is open.
`OpenOrResume.ARunHasItsCapsFromTheFirstMoment` has both cases.

## Sound files were taken for hung

With 50 of 200 opens hanging, a night listed 53 errors. The three sound files were given up in the walk and stored by the next pass, and their notes stayed.
Once the patience has run out, a call hangs after 0.25 s, or four times the slowest recent answer. That clock also ran while the call's thread waited for a core, and after it had ended, until the main thread collected it. A trace showed stalls of 0.4 s.

Such a call now gets up to 5 s. That is not the whole cause. Before it, 1 of 26 runs failed, and after it 1 of 103, again with three files. Starving a single core did not bring the failure about.
The guess for the rest is a thread that sleeps behind a starved one, on FUSE's lock for the directory, or while the kernel grows the table of descriptors.

| Not taken | Why |
|---|---|
| A longer limit, or a second try | Every file on a dead server would pay it |
| Dropping the note in the seal | The audit reads these notes to excuse a surplus name, so it could pass what `check` then refuses |

No timeout can tell a slow call from a hung one, so the cure is in the report. A note said that a lookup had once failed, and not what the snapshot lacks. Now a later lookup that finds an object takes the note back, in a pass, in the catch-up or on a later night of a long rescan.
Where the failure comes last, and the name has a copy, `skipped` calls that copy `old`, where it said `none`.

**A wrong guess** had kept that from being done at first: that the note must stay for whatever had the name during the walk. But that object has moved during the run, and a listing may miss any such object, so the passes and the log find it anyway. `FailedLookups` plays that for files and directories.

The test with 50 hung opens keeps its exact count, and runs the backup in a session of its own, which Linux gives its own share of the cores.

## `strace` slowed a walker until it was replaced

A backup of 1,000 files makes 9,914 to 9,916 calls. In 6 of 24 runs it made 11,797 to 23,630, and those whose traces were read had started a further walker.
Each call waits for `strace` to get a core, so one run of entries kept a walker silent for 5 s. Sheaf did right. The traced command now has a session of its own too, with the same limits.
