# Judging the sweep cost a sealed night its snapshot

**Found by** a trial of the faster system at its limits, before it was released. Half of a directory of 10 million names was deleted by day, and the night's share had that directory. The seal was done after 31 to 39 s, and with `--stop-at 65s` the night ended with no snapshot, in 3 runs of 3.

**Causes.**

1. Each task of `sweep/strike` hashed all of the directory's logged names, to explain the differences in its own buckets. That is tasks times changes.
2. The sweep was given up for time only as its wait was planned. Reading the logs, merging and striking could not be cut, though they stand between the seal and the publication.

**Fix.** A stage, `sweep/hash`, hashes the logged names of large directories once, into the buckets that hold their saved and listed names. It runs only if the share has such a directory.

Once a run must close at once, every task between the wait and the last checks is given up: those under way are cancelled, and merges are not begun. Each such task is counted. A count before the striking gives up the sweep. A count in it leaves the whole share due, and keeps the findings that were confirmed. The next night then takes its share in parts, as after any cut sweep.

| | Before | After |
|---|---|---|
| `sweep/strike` reads, with 1 million names | 37 MB | 19 MB |
| With 4 million | 381 MB | 79 MB |
| From the seal to the last checks, with 10 million | 45 s | 2 s |

| Option | Why not |
|---|---|
| One task for each directory | It would hold 8 bytes for each change, and use one core. |
| Larger tasks | The cost stays quadratic. |
| Give up as soon as the wind-down begins | A sweep that is cut would never count, nor would its findings be reported. |
| Give up small stages too | In the shortest closing, 0.8 s lie between the two levels, and to drop a few rows saves no time. So up to 16,384 rows and records are judged to the end. |
| Leave only the stretches of the dropped tasks due | It saves one share, in a night that has only just missed. |

The other stages were read for both mistakes. Their joins move forward only, and the sweep's own tasks already gave way.

**Cost.** One more stage in a night whose share has a directory of over 65,536 names, and 8 bytes of scratch for each of its changes. A piece of a merge that has begun still runs to its end.

**Tests:** `Rolling.TheChangesOfALargeDirectoryAreReadOnceForAllItsFindings`, `Rolling.JudgingTheSweepGivesWayToTheDeadlineAndLeavesItsShareDue`, `Step.OnlyAnOptionalMergeIsGivenUpAndThatIsCounted`. The seeded tests that shrink the sweep shrink the bound of 16,384 with it, so their deadlines meet these stages too.
